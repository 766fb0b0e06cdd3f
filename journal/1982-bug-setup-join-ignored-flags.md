# 1982. Bug: `setup join` ignored flags if `member.toml` existed

**Found by** an independent tester, from reading. With `--standby` or `--ethereum-url` it spent the permit and reported success, though the file had neither setting. The three `--*-listen` flags were ignored too.

**Cause.** The file is kept, and only `--data` and `--mirror` were compared with it.

**Fix.** All seven flags are compared, before the permit is spent. The error names the flag and the key, but no value, as a URL may hold a provider's key.

**Test.** `joining_refuses_each_flag_that_an_existing_configuration_contradicts`.

**Cost.** A script that passes a flag which its own file contradicts now fails.
