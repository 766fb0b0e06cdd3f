# A short stall made clients give up on a proof that was about to come

**How it showed.** We ran the SDKs' tests while freezing all members for 2.5 s now and then, to find what can fail on a busy machine. In 3 runs of 8, the TypeScript client ended submissions
as `unknown` well before its deadline. One gave the reason: "The transaction has a position, but this server cannot supply the proof."

**Cause.** A member that took no transactions said `already_sequenced` of one that was sequenced and lacked only its certificate ([084](084-say-that-a-position-exists.md)). That code is final, and
every SDK gives up when f+1 members say it. After a stall all members are in that state together, and hedged copies reach them just then. The answer was true, but the proof came a moment later.

**Fix.** The member says `pending`, as it does when its disk is slow ([243](243-a-slow-read-ended-a-resubmission.md)). On a stream that also means that there is a position, and the independent checker
judges both codes alike. No SDK calls it refused, and each sends the transaction again. `already_sequenced` is left for a proof that will not come, because its batch is pruned or unreadable.

**Test.** `a_member_that_takes_nothing_still_says_what_awaits_only_its_certificate` now expects a code that is not final.

**Cost.** If the committee stays down, a client ends with an unknown outcome at its deadline instead of at once.
