# Any web page could stall the ledger

**How it showed.** One `POST /stall` to the admin port, which any page in the operator's browser may send, stopped all rounds. `/readyz` went on saying ready.
`deploy/compose.yaml` bound that port to every address.

**Cause.** A control for tests was always served, and readiness meant only that the writer was alive.

**Fix.** `/stall` and `/resume` exist only with `--test-controls`, which `bench`, `host` and the tests pass, and `dev` does not. Even then they refuse a request with an `Origin` header.
`/readyz` and gRPC's health check fail during a stall, and once no round has closed for two rounds' time and 5 s, whatever the reason.
In `compose.yaml` the port listens only on an internal network that it shares with Prometheus. As before, nobody has run Compose itself.

**Cost.** An operator can no longer pause rounds, except by stopping the ledger.

**Tests.** `the_ledger_can_be_stalled_only_if_it_was_started_for_tests`, `no_web_page_can_stall_the_ledger` and `the_ledger_is_not_ready_while_its_rounds_do_not_close`.
