# A fresh install of the TypeScript SDK crashed at import

**How it showed.** Installed as its guide says, it died of SIGSEGV on Node 20, with no message.

**Cause.** `^5.2.0` had come to mean `sodium-native` 5.3.0, which crashes Node 20. Every test used the lock file.

**Fix.** That dependency, the only native one, is pinned to 5.2.0. The cost is that its updates need a release of ours.

**Tests.** `sdk/typescript/test/install.sh` installs the tarball without the lock file, and uses it on Node 20.19.0.
`sdk/python/tests/install.sh` installs the wheel with the oldest dependencies that it allows, and the other Python tests use the newest.
Each SDK's `test.sh` runs its own. `just fresh-install` does the same for Rust. It takes a minute and depends on hundreds of
crates' releases, so the hosted workflow runs it weekly.
