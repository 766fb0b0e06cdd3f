# 2395. Bugs: wrong arguments, waits that gave up, and a slow restart

An adopter's review found these.

**A wrong argument stalled other callers.** TypeScript's `submit(transaction.bytes)` threw inside the code that packs everyone's requests. That counted as a broken connection, so 9 to 19 of 100 good submissions took up to 30 s.
Both untyped SDKs now check each argument at the public call, before anything is queued. One test in each tries the calls with the likely wrong values: bytes for a transaction, hexadecimal for bytes, a value that went through JSON, a string for a number.
That also showed wrong answers. In TypeScript a proof in base64 read as no bytes, and was called false. In Python a sender in hexadecimal, or a payload as a string, made a true payment "another sender's". Both are now a `TypeError`.
We first refused an id of the wrong length in Python too, and undid that: the released SDK raises the refusal `malformed`, which programs may catch.

**`status --wait` and `receipt --wait` gave up if the ledger was away at their start.** Three places each had their own list of the errors that a wait outlasts. There is now one, `Error::is_transient`.

**A look-up's code depended on where its deadline fell** (2391). An open attempt made every request end as `unreachable`, which is right only if the request carries a transaction.
A question now gives its last refusal. The test's loop of five calls is gone, and a new test holds an attempt open at the deadline.

**The example market maker stayed out of the market for 126 s after a crash**, with rounds of 60 s. It waited for the ledger's verdict on all 39,347 quotes of its last run.
It now quotes at once, asks for those verdicts meanwhile, and takes confirmed quotes out of its outbox every 10 s.
