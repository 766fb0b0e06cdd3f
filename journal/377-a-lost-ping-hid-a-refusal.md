# 377. A lost ping hid the refusal of a false token

**How it showed.** `a_network_closed_as_the_guide_says_takes_only_good_tokens` failed once on a busy machine: a false token gave `unreachable`. On two busy cores, 1 submission of 400 ended unknown, also before the latest fixes.

**Cause.** A member drains the connection of a false token. A ping that crossed that notice failed, and the Rust SDK then ended the stream before its refusal had come.

**Fix.** A ping that fails is sent once more. A member that is down fails that one too.

**Test.** `one_lost_ping_does_not_end_a_stream`.

**Cost.** One more call before a member is left.
