"""A network that settles on a local Ethereum chain (--anvil), and the episodes for it.

The ledger's host runs anvil, and a watcher that posts and serves proofs. Faults of the ledger hit
that watcher. Nodes reach anvil through larkspur-provider, which plays a provider's faults.
The player makes the blocks, reads the contract, and tells the audit what was final, and when.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections import deque
from pathlib import Path
from typing import IO, Any

from archive_episodes import ArchiveEpisodes
from cluster import SETTLEMENT_PORT, Cluster
from node import ADMIN_PORT, BASE_PORT
from system import http, now_ms, sh

CHAIN_ID, RPC_PORT, PROVIDER_PORT = 31337, BASE_PORT + 3, BASE_PORT + 4
BLOCK_SECONDS = 1
# Two epochs make a block final.
EPOCH_BLOCKS = 2
FORCE_GAS, GAS_A_BYTE = 1_000_000, 100
FORCE_PAUSE_SECONDS = 0.2
GWEI = 10**9
NO_DIGEST = "0" * 64


def word(number: int) -> str:
    return f"{number:064x}"


def post(url: str, body: object) -> bytes:
    request = urllib.request.Request(
        url, json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return bytes(response.read())


class EthereumCluster(Cluster):
    # The finalized block at which slots were last looked for.
    collected_at = ""

    def rpc(self, method: str, *parameters: Any) -> Any:
        """Waits while the node is frozen."""
        call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        # Anvil loses blocks if it mines during a reorganisation.
        with self.chain_lock:
            answer = json.loads(post(self.rpc_url, call))
        assert "error" not in answer, f"{method}: {answer}"
        return answer["result"]

    @property
    def rpc_url(self) -> str:
        return f"http://{self.ledger.ip}:{RPC_PORT}"

    @property
    def provider_url(self) -> str:
        return f"http://{self.ledger.ip}:{PROVIDER_PORT}"

    def provide(self, **faults: object) -> None:
        """Replaces the faults of everyone's provider, and so empties its pool."""
        post(f"{self.provider_url}/faults", faults)

    def choose_ledger(self, net: Path) -> None:
        """Keeps the addresses and settings of `init`, and follows docs/operate/ethereum.md."""
        self.anvil = self.ledger.spawn(
            self.args.anvil,
            *(f"--host={self.ledger.ip}", f"--port={RPC_PORT}", f"--chain-id={CHAIN_ID}"),
            *("--no-mining", f"--slots-in-an-epoch={EPOCH_BLOCKS}"),
            *("--prune-history=128", "--hardfork=osaka", "--quiet"),
        )
        while not http(self.rpc_url)[0]:
            assert self.anvil.poll() is None, "anvil did not start"
            time.sleep(0.05)
        self.chain_lock, self.is_mining = threading.RLock(), True
        threading.Thread(target=self._mine, daemon=True).start()
        listen = f"--listen={self.ledger.ip}:{PROVIDER_PORT}"
        provider = self.ledger.spawn(self.args.provider, listen, f"--chain={self.rpc_url}")
        while not http(self.provider_url)[0]:
            assert provider.poll() is None, "larkspur-provider did not start"
            time.sleep(0.05)

        def larkspur(*words: Any) -> Any:
            return json.loads(subprocess.check_output([self.args.larkspur, "--json", *words]))

        file = net / "committee.json"
        committee, node = f"--committee={file}", f"--ethereum-url={self.rpc_url}"
        homes = [net / it.name for it in self.members]
        entries = [it / "entry.json" for it in homes]
        for home, entry in zip(homes, json.loads(file.read_text())["members"], strict=True):
            settings = (home / "member.toml").read_text()
            shutil.rmtree(home)
            addresses = [f"--peer-address={entry['peer_address']}", f"--url={entry['url']}"]
            larkspur("setup", "member", f"--dir={home}", f"--name={entry['name']}", *addresses)
            (home / "member.toml").write_text(f'ethereum_url = "{self.provider_url}"\n{settings}')
        file.unlink()
        shutil.rmtree(net / "ledger")
        chain = [f"--chain-id={CHAIN_ID}", f"--round-seconds={self.args.round_seconds:g}"]
        url = f"--ledger-url=http://{self.ledger.ip}:{BASE_PORT}"
        if self.args.name_follower:
            url = f"--ledger-url=http://{self.follower.ip}:{SETTLEMENT_PORT}"
            self.log_seen("follower_is_named")
        larkspur("setup", "committee", *entries, *chain, url, f"--out={file}", *self.args.init)
        self.contract = json.loads(file.read_text())["ledger"]["contract"]

        self.poster = larkspur("ethereum", "key", net / "poster.key")["address"]
        for account in (self.poster, larkspur("ethereum", "key", net / "client.key")["address"]):
            self.rpc("anvil_setBalance", account, hex(10**22))
        larkspur("ethereum", "deploy", committee, node, f"--ethereum-key={net}/poster.key")
        for home in homes:
            flags = [f"--dir={home}", committee]
            fingerprint = larkspur("setup", "check", *flags)["fingerprint"]
            sh(self.args.larkspur, "setup", "join", *flags, f"--fingerprint={fingerprint}")

        self.selectors = {
            it.split("(")[0]: self.rpc("web3_sha3", "0x" + it.encode().hex())[:10]
            for it in ("roundDigest(uint64)", "slotOf(bytes32)", "force(bytes)")
        }
        threading.Thread(target=self._watch_rounds, daemon=True).start()

    def client_settings(self) -> list[str]:
        key = Path(self.work, "net/client.key")
        return [f"LARKSPUR_ETHEREUM_URL={self.rpc_url}", f"LARKSPUR_ETHEREUM_KEY={key}"]

    def ledger_command(self, larkspur: str, net: Path) -> list[str]:
        node = f"--ethereum-url={self.provider_url}"
        self.follower.command.append(node)
        self.ledger.url = f"http://{self.ledger.ip}:{BASE_PORT + 2}"
        retention = f"--retention-seconds={self.args.retention_seconds}"
        archiving = [retention] if self.args.name_follower else []
        if self.archive and self.archiver is self.ledger:
            archiving = [f"--archive={self.archive.path}", retention]
        return [
            *(larkspur, "watch", f"--committee={self.committee}"),
            *(node, f"--ethereum-key={net}/poster.key", f"--data={self.ledger.disks[0].data}"),
            *(f"--ledger-listen=0.0.0.0:{BASE_PORT}", f"--admin-listen=0.0.0.0:{ADMIN_PORT}"),
            f"--listen=0.0.0.0:{BASE_PORT + 2}",
            *archiving,
        ]

    def _mine(self) -> None:
        while not self.is_over:
            if self.is_mining:
                self.rpc("evm_mine")
            time.sleep(BLOCK_SECONDS - time.monotonic() % BLOCK_SECONDS)

    def _read(self, function: str, argument: str) -> str:
        call = {"to": self.contract, "data": self.selectors[function] + argument}
        return str(self.rpc("eth_call", call, "finalized")[2:])

    def _watch_rounds(self) -> None:
        number, absent_ms = 1, now_ms()
        while not self.is_over:
            asked_ms = now_ms()
            if (digest := self._read("roundDigest", word(number))) in ("", NO_DIGEST):
                absent_ms = asked_ms
                time.sleep(0.1)
            else:
                self.log_seen("finalized", absent_ms, digest=digest)
                number += 1

    def force_from(self, lines: IO[str]) -> None:
        """Acts as the recorder's wallet. It sends the newest of its transactions at each turn."""
        newest: deque[str] = deque(maxlen=1)
        threading.Thread(target=newest.extend, args=[lines], daemon=True).start()
        threading.Thread(target=self._force, args=[newest], daemon=True).start()

    def _force(self, newest: deque[str]) -> None:
        account = self.rpc("eth_accounts")[0]
        # The id of each transaction that may yet get a slot, by its serial.
        waiting: dict[int, str] = {}
        while not self.is_over:
            time.sleep(FORCE_PAUSE_SECONDS)
            if newest:
                serial, waiting_id, data = newest.pop().split()
                waiting[int(serial)] = waiting_id
                gas = hex(FORCE_GAS + GAS_A_BYTE * len(data) // 2)
                data = word(32) + word(len(data) // 2) + data + "0" * (-len(data) % 64)
                call = {"to": self.contract, "data": self.selectors["force"] + data}
                self.rpc("eth_sendTransaction", {**call, "from": account, "gas": gas})
            self._collect_slots(waiting)

    def _collect_slots(self, waiting: dict[int, str]) -> None:
        block = self.rpc("eth_getBlockByNumber", "finalized", False)
        if block["hash"] == self.collected_at:
            return
        self.collected_at = block["hash"]
        for serial, waiting_id in list(waiting.items()):
            slot = self._read("slotOf", waiting_id[16:])
            position = {"round": int(slot[:64] or "0", 16), "offset": int(slot[64:] or "0", 16)}
            if position["round"]:
                self.log_seen("slot", serial=serial, position=position)
            if position["round"] or int(waiting_id[:16], 16) < 1000 * int(block["timestamp"], 16):
                del waiting[serial]


class EthereumEpisodes(ArchiveEpisodes):
    def chain_stall(self) -> None:
        """No block is made, so nothing becomes final. Meanwhile all members lose power."""
        self.c.is_mining = False
        self._wait(2)
        self.power_members()
        self._wait()
        self.c.is_mining = True

    def chain_freeze(self) -> None:
        """Everyone's Ethereum node takes calls and answers none. Meanwhile f members restart."""
        self.c.anvil.send_signal(signal.SIGSTOP)
        self._wait()
        self.power_some()
        self._wait()
        self.c.anvil.send_signal(signal.SIGCONT)

    def chain_reorg(self) -> None:
        """Blocks that are not final give way to empty ones, while the chain goes on."""
        rpc, final = self.c.rpc, {"fromBlock": "0x0", "toBlock": "finalized"}
        for _ in range(3):
            with self.c.chain_lock:
                events = rpc("eth_getLogs", final)
                rpc("anvil_reorg", self.random.randrange(1, 2 * EPOCH_BLOCKS), [])
                assert rpc("eth_getLogs", final) == events, "anvil has changed a finalized block"
                # It has also put its clock back.
                rpc("evm_setTime", int(time.time()))
            self._wait(self.random.uniform(0.5, 1.5))

    def provider_limits(self) -> None:
        """The provider limits calls, and has a backend that lags. A member is wiped."""
        self.c.provide(
            throttles_every=7, max_search_blocks=2, refuses_searches=[5, "try later"], lag_blocks=3
        )
        self._wait()
        self.wipe()
        self._wait(2)
        self.c.provide()

    def provider_late_finality(self) -> None:
        """Finality stalls, and its state is dropped. All members and the watcher lose power."""
        number = int(self.c.rpc("eth_getBlockByNumber", "finalized", False)["number"], 16)
        self.c.provide(finalized_block=number, lacks_finalized_state=True)
        self._wait()
        self.power_members()
        self.power_ledger()
        self.c.provide()

    def provider_gas_spike(self) -> None:
        """Gas costs more than the node says. The watcher restarts, and its post is dropped."""
        base_fee, tip = self.random.choice([(50, 15), (30, 60), (200, 1)])
        self.detail = f"{base_fee} + {tip} gwei"
        pool = {"account": self.c.poster, "suggested_tip": GWEI}
        self.c.provide(pool=pool | {"base_fee": base_fee * GWEI, "going_tip": tip * GWEI})
        self._wait()
        self.power_ledger()
        self.c.provide(pool=pool | {"base_fee": GWEI})
        self.chain_reorg()
        self.c.provide()
