"""gRPC calls, with every failure turned into a `Refusal`."""

import asyncio
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, TypeVar
from urllib.parse import urlsplit

import grpc
from google.protobuf.message import DecodeError, Message

from ._errors import Invalid, Refusal, require

Response = TypeVar("Response", bound=Message)

MAX_MESSAGE_BYTES = 17 << 20
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    # gRPC's own back-off grows to two minutes, during which a restarted member would go unused.
    ("grpc.max_reconnect_backoff_ms", 2_000),
    # Pings keep a quiet connection open, and end one whose server has vanished. A NAT may
    # forget all connections at once, so that must take much less than a submission's deadline.
    ("grpc.keepalive_time_ms", 5_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    # That one ends only a connection whose packets go unacknowledged, which a proxy hides.
    ("grpc.http2.ping_timeout_ms", 8_000),
    ("grpc.http2.max_pings_without_data", 0),
]
# Otherwise gRPC shares a connection among all channels to one address, until the last is closed.
_UNSHARED = ("grpc.use_local_subchannel_pool", 1)


class Server:
    """A connection to a member or the ledger. Calls carry bytes, which the caller parses."""

    def __init__(self, url: str, service: str, root_certificates: bytes | None) -> None:
        self.url = url
        self._service = service
        self._root_certificates = root_certificates
        self.channel: grpc.aio.Channel = self._open(grpc.aio, _CHANNEL_OPTIONS)

    def _open(self, flavour: Any, options: list[tuple[str, int]]) -> Any:
        parts = urlsplit(self.url)
        if parts.scheme == "https":
            credentials = grpc.ssl_channel_credentials(self._root_certificates)
            return flavour.secure_channel(parts.netloc, credentials, options)
        if parts.scheme == "http":
            target = parts.netloc if parts.port is not None else f"{parts.netloc}:80"
            return flavour.insecure_channel(target, options)
        raise ValueError(f"{self.url!r} is neither an http nor an https URL")

    def path(self, method: str) -> str:
        """`method` may name another service before its slash."""
        return "/larkspur.v1." + (method if "/" in method else f"{self._service}/{method}")

    async def call(
        self, method: str, request: Message, response: type[Response], timeout_s: float
    ) -> Response:
        with as_refusal():
            unary: Any = self.channel.unary_unary(self.path(method))
            answer = await unary(request.SerializeToString(), timeout=timeout_s)
            require(answer is not None, "malformed", "the call ended without a message")
            return response.FromString(answer)

    async def call_once(
        self, method: str, request: Message, response: type[Response], timeout_s: float
    ) -> Response:
        """The same on a connection of its own, which is then closed.

        A channel of `grpc.aio` would keep it until the garbage collector next runs.
        """
        ended: Future[Any] = Future()
        # gRPC's thread completes it even if this task is cancelled.
        ended.set_running_or_notify_cancel()
        with as_refusal(), self._open(grpc, [*_CHANNEL_OPTIONS, _UNSHARED]) as channel:
            unary = channel.unary_unary(self.path(method))
            call = unary.future(request.SerializeToString(), timeout=timeout_s)
            call.add_done_callback(ended.set_result)
            await asyncio.wrap_future(ended)
            if call.exception():
                code = dict(call.trailing_metadata() or ()).get("larkspur-code", "unreachable")
                raise Refusal(str(code), call.details() or "the call failed")
            answer = call.result()
            require(answer is not None, "malformed", "the call ended without a message")
            return response.FromString(answer)


@contextmanager
def as_refusal() -> Iterator[None]:
    """A server that fails, times out or sends a false proof has only failed to answer."""
    try:
        yield
    except grpc.aio.AioRpcError as error:
        trailers = dict(tuple(error.trailing_metadata() or ()))
        code = str(trailers.get("larkspur-code", "unreachable"))
        wait = str(trailers.get("larkspur-retry-after-ms", ""))
        wait_ms = int(wait) if wait.isdecimal() and len(wait) <= 10 else 0
        raise Refusal(code, error.details() or "the call failed", wait_ms) from None
    except TimeoutError:
        raise Refusal("unreachable", "the server fell silent") from None
    except (Invalid, DecodeError) as error:
        raise Refusal("internal", f"the server's answer does not verify: {error}") from None
