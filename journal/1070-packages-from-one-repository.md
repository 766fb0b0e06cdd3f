# Packages from one repository

**The problem.** Every package said 0.1.0, and none had been installed from outside the checkout. The Rust SDK's path dependencies had no versions, and it included its guide from `docs/`, which no package would contain.

**The Rust SDK.** The guide is now a symbolic link inside the crate, which `cargo package` copies as a file, so there is still one text.
We guessed that `publish = false` only stops publishing. It also keeps a crate out of the temporary registry against which Cargo resolves its siblings: `no matching package named larkspur-proof found`. So the SDK's three crates no longer have it.

**npm.** We tried two ways to install from a git URL.

| option | result with npm 11.19 |
|---|---|
| `git+file://...#COMMIT::path:sdk/typescript` | Fails: npm looks for `package.json` at the clone's root. |
| A second manifest at the root, whose `prepare` builds the SDK | Works, in 28 to 41 s on three busy cores. |

The second repeats the version and the dependencies, so `tools/check-versions` compares them. The SDK's own manifest is packed too, as Node resolves `#primitives` by the nearest one.

**The check.** `cargo install` in the checkout's target directory would replace the binary that other checks are running. So the check has its own, and shares only Cargo's build directory, as the planted bugs do.
The program that uses the Rust SDK has other features and another profile, and builds its dependencies afresh. With the tests' profile the installs took 18 core-minutes, and 26 beside the other checks, which also waited for the build directory.
With our own crates unoptimised they take 8, and the binary 65 s on three cores. The four payments take about 15 s.
