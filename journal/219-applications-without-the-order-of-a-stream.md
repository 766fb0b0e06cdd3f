# The guides let an application rely on the order of a stream

**How it showed.** One Byzantine member reorders any stream, by copying its transactions into its own lane. The SDKs' guides named
only refusals and failovers as causes, the guide to applications was silent, and nothing read the market maker's quote numbers.

**Cause.** A transaction's signature says nothing of what must come before it.

**Fix.** The market maker keeps a book in which each sender's highest number stands. [The guide](../docs/integrate/application.md#a-senders-order)
shows how to put an order in the payload. This does not stop the reordering. It makes it harmless to those who follow the guide.

**Test.** `test_the_newest_quote_stands_in_whatever_order_the_log_has_them`.
