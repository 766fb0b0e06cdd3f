"""examples/kms-signer, with a mock of AWS KMS on loopback, as the signer of a real network."""

import base64
import json
import os
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from conftest import ROOT, needs_founders, needs_stand_in, run_dev
from cryptography.hazmat.primitives.asymmetric.mldsa import MLDSA65PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from larkspur import Client, SenderKey

ARN = "arn:aws:kms:us-east-1:000000000000:key/test"


@contextmanager
def mock_kms():
    key = MLDSA65PrivateKey.generate()
    public = key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["content-length"])))
            answer = {"KeyId": ARN, "KeySpec": "ML_DSA_65"}
            if self.headers["x-amz-target"] == "TrentService.Sign":
                asked = (request["KeyId"], request["MessageType"], request["SigningAlgorithm"])
                assert asked == (ARN, "EXTERNAL_MU", "ML_DSA_SHAKE_256")
                signature = key.sign_mu(base64.b64decode(request["Message"]))
                answer["Signature"] = base64.b64encode(signature).decode()
            else:
                answer["PublicKey"] = base64.b64encode(public).decode()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        def log_request(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextmanager
def example(dir, endpoint):
    # With static keys and nothing else, the library looks for no credentials and no proxy.
    env = {
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }
    flags = f"--key-id alias/test --tls tls/signer --listen 127.0.0.1:0 --endpoint-url {endpoint}"
    command = [sys.executable, ROOT / "examples/kms-signer/kms_signer.py", *flags.split()]
    with subprocess.Popen(command, cwd=dir, env=env, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield f"https://127.0.0.1:{int(process.stdout.readline().split()[-1])}"
        finally:
            process.kill()


@needs_founders
@needs_stand_in
async def test_a_member_certifies_with_a_key_in_the_kms(tmp_path):
    dir = tmp_path / "larkspur-dev"

    def larkspur(arguments):
        command = [os.environ["LARKSPUR_BIN"], "--json", *arguments.split()]
        env = os.environ | {"LARKSPUR_COMMITTEE": "committee.json"}
        return json.loads(subprocess.check_output(command, cwd=dir, env=env, timeout=120))

    with run_dev(tmp_path, ["--scheme=ml-dsa-65", "--round-seconds=0.5"]) as dev, mock_kms() as kms:
        larkspur("signer certificates tls --host 127.0.0.1")
        with example(dir, kms) as url:
            signer = f"--signer {url} --signer-tls tls/client"
            larkspur(f"epoch new-keys --config member-0/member.toml {signer}")
            digest = larkspur("epoch plan --rotate next-entry.json")["digest"]
            for member in range(4):
                config = f"--config member-{member}/member.toml"
                larkspur(f"epoch sign plan.lkpl {config} --digest {digest}")
            larkspur("epoch submit plan.lkpl")
            # A quorum then needs member 0.
            os.kill(dev.pids[3], 9)
            async with Client(dev.committee) as client:
                paid = await client.submit(SenderKey.generate().sign(client.committee, b"rent"))
            certified = paid.preconfirmation.certified
            assert (certified.header.epoch, certified.signers) == (2, (0, 1, 2))
