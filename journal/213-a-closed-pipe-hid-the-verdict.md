# A closed pipe turned any verdict into success

**How it showed.** `larkspur fate` exited with 0, which means settled, for a dead transaction if nobody read its stdout. So did every
command that prints before it fails, such as `status`.

**Cause.** Any write to a closed pipe ended the command with success. That was meant for `larkspur follow | head`.

**Fix.** Only `follow` stops there. Every other command goes on to its own exit code. It costs nothing.

**Test.** `a_verdict_is_the_exit_code_even_if_nobody_reads_stdout`.
