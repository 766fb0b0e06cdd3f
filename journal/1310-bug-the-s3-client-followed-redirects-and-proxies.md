# 1310. Bug: the S3 client followed redirects and proxies

**Seen.** A review noted that a store, or anyone on the path to an `http://` one, could send our requests to any address. The client also obeyed the variables for proxies, which the manual does not list.

**Cause.** Those are the defaults of the client that the storage library makes for itself.

**Fix.** It is given [the one HTTP client](1308-bug-a-slow-name-of-the-ethereum-node-stopped-members-catching-up.md).

**Cost.** A node that reached S3 only through such a proxy needs a direct route, or an endpoint that it can reach.

**Test.** `an_object_store_cannot_redirect_its_client_and_no_variable_names_a_proxy`. Without the fix, two requests go elsewhere.
