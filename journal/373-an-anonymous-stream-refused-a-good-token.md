# 373. A stream that began without a token refused a good one for ever

**How it showed.** An independent tester made a Python client's token function fail while members restarted. All later submissions were refused as `token_invalid`.

**Cause.** The last token was kept only for one stream, so the next began without any. A member ties a stream to its first client, and the SDK never opened another.

**Fix.** Python keeps the last token across streams. In Python and TypeScript, a stream that began without a token is ended when there is one.
The same tester found that an empty `LARKSPUR_TOKEN` was sent as a token. It now means none, as in those SDKs.

**Tests.** `test_a_token_function_that_fails_leaves_no_stream_anonymous`, "a stream that began without a token is not used with one", and a line in `a_network_closed_as_the_guide_says_takes_only_good_tokens`.

**Cost.** None.

**What another tester found.** A member that the client had not used yet had no last token, and was called without one. A token for one member must not go to another, so such a member now counts as
unreachable, as in TypeScript (`test_a_member_is_not_called_while_no_token_can_be_had_for_it`).
