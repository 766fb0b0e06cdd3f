"""A member that attacks gRPC's own library. The client has its own process, since it may abort."""

import socket
import subprocess
import sys
import threading
import zlib
from contextlib import suppress

import pytest

DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY = 0, 1, 3, 4, 7
END_STREAM, ACK, END_HEADERS = 1, 1, 4

CLIENT = """
import asyncio, sys
from larkspur import Refusal
from larkspur._rpc import Server
from larkspur.v1.member_pb2 import MemberStatus, StatusRequest

async def main():
    for url in sys.argv[1:]:
        server = Server(url, "Member", None)
        try:
            await server.call("Status", StatusRequest(), MemberStatus, 60)
        except Refusal:
            pass
        await server.channel.close()

asyncio.run(main())
print(next(line.split()[1] for line in open("/proc/self/status") if line.startswith("VmHWM")))
"""


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def headers(stream, fields, flags=0):
    fields = {b":status": b"200", b"content-type": b"application/grpc"} | fields
    literals = (b"\0%c%b%c%b" % (len(k), k, len(v), v) for k, v in fields.items())
    return frame(HEADERS, END_HEADERS | flags, stream, b"".join(literals))


def answer_calls(peer, answer):
    with peer, peer.makefile("rb") as file, suppress(OSError):
        file.read(24)
        peer.sendall(frame(SETTINGS, 0, 0) + frame(SETTINGS, ACK, 0))
        while head := file.read(9):
            file.read(int.from_bytes(head[:3]))
            if head[3] == HEADERS:
                peer.sendall(answer(int.from_bytes(head[5:])))


@pytest.fixture
def peak_mib_after():
    """Calls one server for each way to answer, and returns the client's peak memory."""
    listeners = []

    def accept(listener, answer):
        with suppress(OSError):
            while True:
                peer, _ = listener.accept()
                threading.Thread(target=answer_calls, args=[peer, answer], daemon=True).start()

    def run(*answers):
        for answer in answers:
            listeners.append(socket.create_server(("127.0.0.1", 0)))
            threading.Thread(target=accept, args=[listeners[-1], answer], daemon=True).start()
        urls = [f"http://127.0.0.1:{it.getsockname()[1]}" for it in listeners]
        done = subprocess.run([sys.executable, "-c", CLIENT, *urls], capture_output=True)
        assert done.returncode == 0, done.stderr[-2000:]
        return int(done.stdout) >> 10

    yield run
    for listener in listeners:
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


ERROR_CODES = [code.to_bytes(4) for code in (*range(16), 255, 256, 2**31, 2**32 - 1)]


def test_no_goaway_ends_the_client(peak_mib_after):
    peak_mib_after(*(lambda _, c=c: frame(GOAWAY, 0, 0, bytes(4) + c) for c in ERROR_CODES))


def test_no_reset_ends_the_client(peak_mib_after):
    peak_mib_after(*(lambda stream, c=c: frame(RST_STREAM, 0, stream, c) for c in ERROR_CODES))


def test_no_status_ends_the_client(peak_mib_after):
    statuses = [{b"grpc-status": it} for it in (b"17", b"-1", b"4294967295", b"x", b"")]
    for name in (b"grpc-message", b"larkspur-code", b"larkspur-retry-after-ms", b"grpc-encoding"):
        statuses += [{b"grpc-status": b"2", name: it} for it in (b"\xff", b"%ff")]
    peak_mib_after(*(lambda stream, s=s: headers(stream, s, END_STREAM) for s in statuses))


def test_a_compressed_message_cannot_fill_the_clients_memory(peak_mib_after):
    packer = zlib.compressobj(wbits=31)
    bomb = b"".join(packer.compress(bytes(1 << 20)) for _ in range(256)) + packer.flush()
    message = b"\1" + len(bomb).to_bytes(4) + bomb

    def answer(stream):
        pieces = [message[at : at + 16384] for at in range(0, len(message), 16384)]
        data = b"".join(frame(DATA, 0, stream, piece) for piece in pieces)
        end = headers(stream, {b"grpc-status": b"0"}, END_STREAM)
        return headers(stream, {b"grpc-encoding": b"gzip"}) + data + end

    assert peak_mib_after(answer) < 200
