# Save a transaction before sending it

## The problem

`larkspur submit` saved the signed transaction only when it had failed. A review of `99910d6` froze two members of four,
and pressed Ctrl-C while a deposit was waiting. The command printed nothing and left no file, and the deposit was executed
when the members woke. Its sender could only sign it again. The checkout's wallet and the market maker saved nothing at all, and two
of the guides advised saving in a sentence that their own code did not follow.

The tests missed it because every one let the command run to its end.

## Options

| option | why not |
|---|---|
| Save in a handler of SIGINT | It misses SIGKILL, a crash and a power loss. |
| Print the id first | An id cannot be sent again, and [cannot be proved dead](148-only-a-transaction-can-be-dead.md). |
| Name the file after `--out` | Running the command again with `--overwrite` would destroy the only copy of a payment in doubt. |
| Never remove the file | We built this first. Every confirmed payment then left two files, and a test that looks for what is left behind failed. |
| Save inside the SDKs | Only the application knows which order a transaction pays, and a browser has no files. |
| **Sync a file named after the transaction, and then send** | Chosen. If the file cannot be written, nothing is sent. |

`submit` and `force` now get their transaction only as a `Saved`. `submit` removes the file once a synced pre-confirmation holds the
same bytes. `force` keeps it, since a receipt does not. The wallet resends what it finds at its start. The market maker
appends many quotes with one sync, and asks for their fates after a crash.

## What we saw

On four members on loopback, at 5,000 transactions a second, we killed 300 runs of `submit` and `force` with SIGKILL, each within
80 ms of its start. One member was killed on the way, and another was frozen for a while. 272 runs left the transaction on disk, and 247
transactions were executed. Each of those had its file, and `fate` called it settled. It called the other 25 dead, and none was in the log.

At 1,000 quotes a second, the market maker's median latency was 48, 48 and 49 ms without the sync, and 47, 46 and 48 ms with it.
That was a debug build on a busy machine, so it shows only that the sync is small there. A slow disk adds its time to every quote.

## What it costs

Each run syncs one more small file, and needs a directory that it can write to.
