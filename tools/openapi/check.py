"""Runs Schemathesis against a member and the ledger of a local network.

Generated requests never hold a signed transaction, so they reach only the error responses. Real
transactions are therefore sent as well, and every operation must succeed with a body that its
schema accepts.
"""

import base64
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import jsonschema
import requests
import schemathesis

BINARY = os.environ["LARKSPUR_BIN"]
CONFIG = Path(__file__).resolve().parent / "schemathesis.toml"


def until(what, attempt):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        try:
            if found := attempt():
                return found
        except requests.ConnectionError:
            pass
        time.sleep(0.2)
    raise AssertionError(f"this never happened: {what}")


class Api:
    def __init__(self, url):
        self.url, self.document_url = url, f"{url}/v1/openapi.json"
        self.document = until(f"{url} serves", lambda: requests.get(self.document_url).json())
        self.schema = schemathesis.openapi.from_url(self.document_url)
        self.unchecked = set(self.document["paths"])

    def succeed(self, method, path, **request):
        """Calls until the answer is 200, validating every answer, and returns the body."""

        def attempt():
            response = self.schema[path][method].Case(**request).call_and_validate()
            return response.status_code == 200 and response.json()

        self.unchecked.discard(path)
        return until(f"{method} {path} succeeds", attempt)

    def look_up(self, answer):
        self.succeed("GET", "/v1/transactions/{id}", path_parameters={"id": answer["id"]})
        position = {"position": answer["position"]}
        self.succeed("GET", "/v1/positions/{position}", path_parameters=position)
        self.succeed("GET", "/v1/status")
        self.succeed("GET", "/v1/epochs")

    def follow(self):
        schema = {"$ref": "#/components/schemas/FeedLine", "components": self.document["components"]}
        missing = {"batch", "round"}
        with requests.get(f"{self.url}/v1/feed?height=1", stream=True, timeout=120) as feed:
            for line in map(json.loads, feed.iter_lines()):
                jsonschema.validate(line, schema)
                missing.discard(line["type"])
                if not missing:
                    self.unchecked.discard("/v1/feed")
                    return

    def fuzz(self):
        assert not self.unchecked, f"no real request was sent to {self.unchecked}"
        subprocess.run(["schemathesis", "--config-file", CONFIG, "run", self.document_url], check=True)


def signed(payload, *options):
    command = [BINARY, "submit", "--sign-only", payload, "--out", f"{payload}.lktx", *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return {"transaction": base64.b64encode(Path(f"{payload}.lktx").read_bytes()).decode()}


def check(ledger, member):
    member.look_up(member.succeed("POST", "/v1/transactions", body=signed("submitted")))
    many = {"transactions": [signed("listed")["transaction"], ""]}
    member.succeed("POST", "/v1/submissions", body=many)
    member.succeed("GET", "/v1/committee")
    ledger.look_up(ledger.succeed("POST", "/v1/forced", body=signed("forced")))
    ledger.succeed("GET", "/v1/rounds/{round}", path_parameters={"round": 1})
    ledger.succeed("GET", "/v1/settlements", query={"heights": "1,2"})
    ledger.succeed("POST", "/v1/absences", body=signed("unsent", "--lifetime=1"))
    for api in (member, ledger):
        api.follow()
        api.fuzz()


def main():
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["LARKSPUR_COMMITTEE"] = "network/committee.json"
        command = [BINARY, "dev", "--dir", "network", "--json", "--base-port=0", "--round-seconds=1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as network:
            try:
                # It prints this line once every member is ready.
                started = json.loads(network.stdout.readline())
                check(Api(started["ledger"]), Api(started["members"][0]))
            finally:
                network.terminate()


if __name__ == "__main__":
    main()
