# 376. An error quoted a key, and three commands replaced files

**How it showed.** An independent tester gave `member.key` as `--config`, and the error showed its secret. `load`, `check` and `bench` replaced a history, a tally or a report without being asked.

**Cause.** The parser's error quotes the line. Those commands never looked.

**Fix.** The error gives the line's number. The commands refuse a file that exists, before they do anything. The files of a contradiction are synced, and replace nothing:
they were named after the process's id, which is always the same in a container. That last change has no test of its own.

**Tests.** `a_key_file_that_is_given_by_mistake_is_not_quoted`, and five cases in `shares_of_a_load_are_checked_apart_and_added_up_and_a_mutated_one_fails`.

**Cost.** A script that reuses the name of a report must remove it first.
