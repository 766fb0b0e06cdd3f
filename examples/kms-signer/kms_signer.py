#!/usr/bin/env python3
"""A remote signer for Larkspur whose ML-DSA-65 key is in AWS KMS. It holds no secret of its own."""

import argparse
import hashlib
import json
import ssl
import sys
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import boto3  # type: ignore[import-untyped]
from botocore.config import Config  # type: ignore[import-untyped]
from botocore.exceptions import BotoCoreError, ClientError  # type: ignore[import-untyped]

KEY_BYTES = 1_952
MAX_BODY_BYTES = 1 << 20
# A message begins with its tag's length, and then the tag.
APPOINTMENT = b"\x16larkspur/succession/v1"

Answer = tuple[HTTPStatus, dict[str, Any]]


class Key:
    def __init__(self, kms: Any, key_id: str, may_appoint: bool) -> None:
        found = kms.get_public_key(KeyId=key_id)
        if found["KeySpec"] != "ML_DSA_65":
            sys.exit(f"error: {key_id} is of {found['KeySpec']}, and must be of ML_DSA_65")
        # An alias could be moved to another key, so it signs by the key's own name.
        self.kms, self.id, self.arn, self.may_appoint = kms, key_id, found["KeyId"], may_appoint
        # The DER of a public key ends with the key itself.
        self.public: bytes = found["PublicKey"][-KEY_BYTES:]

    def describe(self) -> Answer:
        key = {"id": self.id, "scheme": "ml-dsa-65", "public_key": self.public.hex()}
        return HTTPStatus.OK, {"keys": [key]}

    def sign(self, body: bytes) -> Answer:
        try:
            request = json.loads(body)
            key_id, message = request["id"], bytes.fromhex(request["message"])
        except (ValueError, KeyError, TypeError):
            return HTTPStatus.BAD_REQUEST, {"error": "expected an id, and a message in hex"}
        if key_id != self.id:
            return HTTPStatus.NOT_FOUND, {"error": "it has no key with that id"}
        if not message[1:].startswith(b"larkspur/"):
            return HTTPStatus.FORBIDDEN, {"error": "that is not a message of Larkspur's"}
        if message.startswith(APPOINTMENT) and not self.may_appoint:
            return HTTPStatus.FORBIDDEN, {
                "error": "it appoints a successor only with --may-appoint"
            }
        # KMS takes at most 4 KiB, so it gets what FIPS 204 calls mu, for an empty context.
        mu = hashlib.shake_256(hashlib.shake_256(self.public).digest(64) + b"\0\0" + message)
        try:
            signed = self.kms.sign(
                KeyId=self.arn,
                Message=mu.digest(64),
                MessageType="EXTERNAL_MU",
                SigningAlgorithm="ML_DSA_SHAKE_256",
            )
        except (BotoCoreError, ClientError) as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, {"error": str(error)}
        return HTTPStatus.OK, {"signature": signed["Signature"].hex()}


def handler_for(key: Key) -> type[BaseHTTPRequestHandler]:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True
        timeout = 120

        def do_GET(self) -> None:
            self.answer(key.describe() if self.path == "/v1/keys" else None)

        def do_POST(self) -> None:
            length = self.headers.get("content-length", "")
            if self.path == "/v1/sign" and length.isdecimal() and int(length) <= MAX_BODY_BYTES:
                self.answer(key.sign(self.rfile.read(int(length))))
            else:
                self.close_connection = True
                self.answer(None)

        def answer(self, answer: Answer | None) -> None:
            status, fields = answer or (HTTPStatus.BAD_REQUEST, {"error": "there is no such call"})
            body = json.dumps(fields).encode()
            self.send_response(status)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
            """There are some 60 requests a second."""

    return Handler


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--key-id", required=True, help="the key's id, ARN or alias")
    parser.add_argument("--tls", required=True, type=Path, help="the signer's certificates")
    parser.add_argument("--listen", required=True, metavar="HOST:PORT")
    parser.add_argument("--endpoint-url", help="in place of the region's own")
    parser.add_argument("--may-appoint", action="store_true", help="let it appoint a successor")
    args = parser.parse_args()

    # A node gives up after two seconds, and asks again by itself.
    config = Config(
        connect_timeout=1, read_timeout=2, retries={"max_attempts": 0}, max_pool_connections=64
    )
    kms = boto3.client("kms", endpoint_url=args.endpoint_url, config=config)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.minimum_version, tls.verify_mode = ssl.TLSVersion.TLSv1_3, ssl.CERT_REQUIRED
    tls.load_cert_chain(args.tls / "tls.crt", args.tls / "tls.key")
    tls.load_verify_locations(args.tls / "ca.crt")

    host, _, port = args.listen.rpartition(":")
    key = Key(kms, args.key_id, args.may_appoint)
    with ThreadingHTTPServer((host, int(port)), handler_for(key)) as server:
        # Each handshake then happens on its connection's thread, and holds up no other.
        server.socket = tls.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        print(f"serving at port {server.server_port}", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
