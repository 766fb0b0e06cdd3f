# 2142. Bug: a leaver said that it was shutting down

**Found by** a review.

**Seen.** A member that had left the committee refused with `shutting_down`, for as long as it ran as a spare.

**Cause.** That code had the right effect on clients: they go elsewhere, and treat what the member had taken as in doubt.

**Fix.** A new code, `no_seat`, with the same HTTP and gRPC statuses and the same treatment in all three SDKs. Each SDK of 0.2.0 takes an unknown code for `internal`, which it also sends elsewhere and holds in doubt.
`read_only` would have needed no new code. But those SDKs take it for a clean refusal, and a leaver that is behind may refuse what has been sequenced. The audit no longer excuses `shutting_down` from a leaver.

The advice for `wrong_network` was to use the current committee file. No file of the same network changes that answer, so it now says to compare the URL and the file, and to sign for that network.

**Test.** `a_member_joins_a_pruned_log_and_another_leaves_once_its_last_batch_has_settled`.

**Cost.** The Rust SDK of 0.2.0 asks for a member's successors at once only on `shutting_down`. If every member that it uses leaves together, it now finds them at its next ping, within 2 s.
