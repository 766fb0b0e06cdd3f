"""Everything that this package raises."""

from enum import StrEnum


class LarkspurError(Exception):
    """The base of the errors below."""


class Invalid(LarkspurError):
    """Bytes that prove nothing. `code` is an error of docs/spec/formats.md, section 1."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code

    @property
    def may_need_closing_proofs(self) -> bool:
        """Whether a genuine proof fails so, if its epoch or the ledger's key is not known."""
        return self.code in ("wrong_epoch", "unknown_ledger_key")


def require(holds: bool, code: str, message: str) -> None:
    if not holds:
        raise Invalid(code, message)


class Retry(StrEnum):
    """Whether to send the same request again. No value says that a transaction is dead."""

    NEVER = "never"
    """This server finds fault with the request itself."""
    CHECK_FATE = "check_fate"
    """It is unlikely to help, but the transaction may have a position or still get one."""
    ELSEWHERE = "elsewhere"
    """Another member may well take it now."""
    LATER = "later"
    """The answer may change with time."""

    @property
    def is_final(self) -> bool:
        """Whether to stop sending, once an honest server is known to have said so."""
        return self in (Retry.NEVER, Retry.CHECK_FATE)


_CODES = {
    Retry.NEVER: """malformed oversized bad_signature wrong_network bad_plan
        void bad_certificate fork bad_data wrong_inbox bad_void token_missing
        token_expired token_invalid unknown_path wrong_method""",
    Retry.CHECK_FATE: """expired clock_ahead lifetime_too_long ledger_only committee_only
        already_sequenced""",
    Retry.ELSEWHERE: """overloaded catching_up stalled disk_full shutting_down unreachable pruned
        read_only no_seat ledger_mismatch internal""",
    Retry.LATER: "segment_full pending not_found inbox_full gap rate_limited out_of_order",
}
RETRY_BY_CODE = {code: retry for retry, codes in _CODES.items() for code in codes.split()}


class Refusal(LarkspurError):
    """A server's "not taken here", which never means "not sequenced".

    `code` is stable, and listed in docs/integrate/errors.md. `message` is for people.
    """

    def __init__(self, code: str, message: str, retry_after_ms: int = 0) -> None:
        self.code = code if code in RETRY_BY_CODE else "internal"
        self.message = message
        self.retry = RETRY_BY_CODE[self.code]
        self.retry_after_ms = retry_after_ms
        super().__init__(f"{self.code}: {message}")


class SafetyViolation(LarkspurError):
    """Two valid proofs contradict each other, so more than f members are faulty.

    Stop trusting pre-confirmations, and keep `files`: they show it to anyone.
    """

    def __init__(self, message: str, *files: bytes) -> None:
        super().__init__(message)
        self.files = files
