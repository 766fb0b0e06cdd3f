# 2208. A review of a mark that is made again

**The question.** Since [2184](2184-bug-a-mark-without-its-time-was-a-new-wallet.md), a mark that is made by hand where a wallet has been counts as that wallet, restored. Does that break a program of 0.2.0, and does `tools/installs/pay.sh` hide a bug by giving each SDK its own `XDG_STATE_HOME`?

**Run.** On one network, with a greatest lifetime of 10 s and one state directory, Python, TypeScript and Rust each removed the wallet, made the mark again, and paid one key. The second and third searched for 12 s, and gave the first's transaction. `create` then paid anew at once.
So the script avoids only that wait, which is five minutes by default.

**Read.** The guides of 0.2.0 remove a wallet only together with its network, and the note is named by the network. A directory of 0.2.0 that holds a payment gets its first identity, and does not search.

**What it does change.** A program that removes its wallet on a network that goes on must now call `create`, so that is an upgrade step. Two wallets that were marked by hand at one path, in containers that share a state directory, get one identity.
Each then keeps searching, and takes the other's keys for its own. Since [2201](2201-bug-in-a-restored-wallet-another-sender-paid-again.md) that holds even if their senders differ. They cannot be told from a wallet and its restored copy, so the guide says to use `create` there. An independent tester read this too, and nobody has run it.
