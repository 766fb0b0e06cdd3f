"""gRPC's threads do not survive a fork."""

import os
import sys

# Otherwise gRPC tries to restart in each child, which often aborts even one that only signs.
if "GRPC_ENABLE_FORK_SUPPORT" not in os.environ:
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    # gRPC caches its environment when it is imported, but acts on this only at its first channel.
    if _core := sys.modules.get("grpc._cython.cygrpc"):
        _core.reset_grpc_config_vars()

_first_user: int | None = None


def claim_grpc() -> None:
    """Raises in the child of a process that has used it, where a call would hang."""
    global _first_user
    _first_user = _first_user or os.getpid()
    if _first_user != os.getpid():
        raise RuntimeError("a Client does not work after a fork: start this process with `spawn`")
