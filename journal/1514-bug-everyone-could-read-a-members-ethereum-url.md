# 1514. Bug: every user could read a member's Ethereum URL

**Found by** an independent tester.

**Seen.** `setup join` wrote `member.toml` with mode 644. Its `ethereum_url` may hold a provider's key, which we keep out of every log.

**Fix.** A file with that setting gets mode 600, like the key beside it. An existing file is left as it is.

**Test.** `the_committee_file_fixes_the_contract_before_anyone_deploys_it`.

**Cost.** None.
