"""gRPC's threads do not survive a fork. This module must be imported before gRPC is."""

import os

# Otherwise gRPC tries to restart in each child, which often aborts even one that only signs.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

_first_user: int | None = None


def claim_grpc() -> None:
    """Raises in the child of a process that has used it, where a call would hang."""
    global _first_user
    _first_user = _first_user or os.getpid()
    if _first_user != os.getpid():
        raise RuntimeError("a Client does not work after a fork: start this process with `spawn`")
