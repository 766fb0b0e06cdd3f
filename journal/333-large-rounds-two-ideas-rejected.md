# 333. Two known issues of large rounds stay

Leaders that ignore large rounds let the log fall behind, and rounds that only the leader holds are proposed back to back. We worked through three fixes on paper, and built none.

- **Hold 16 rounds, not 8.** The log would absorb 32 a minute, which is enough. But a leader could then be 16 rounds ahead of its voters when the ledger dies, which doubles the worse of the two faults.
- **Wait anew after each round that not everyone holds.** One silent member would then limit the log to four rounds a minute. Waiting only while at most f members hold it avoids that, but each such round still stalls the log while voters fetch it.
- **Fetch announced rounds from peers in the background.** This is the fix. But it must start only when the ledger is down, or it brings back the double download of [263](263-leaders-wait-for-large-rounds.md). The protocol has no such input yet.
