"""Episodes that replace keys as docs/operate/keys.md and signer.md say. They need a spare."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import socket
import tempfile
import time
from pathlib import Path

from ethereum import EthereumEpisodes
from node import BASE_PORT, Node
from system import http
from upgrade import CommandLine

KEY = "--key="


class Signer:
    """A remote signer with one new key, at its node's address. It survives that node's faults."""

    def __init__(self, larkspur: CommandLine, node: Node, scheme: str, port: int) -> None:
        self.node, self.port, home = node, port, larkspur.directory
        larkspur.must("signer", "new-key", "next.key", f"--scheme={scheme}")
        larkspur.must("signer", "certificates", "tls", f"--host={node.ip}")
        self.command = [larkspur.binary, "signer", f"--key={home}/next.key", "--may-appoint"]
        self.command += [f"--tls={home}/tls/signer", f"--listen={node.ip}:{port}"]
        self.flags = [f"--signer=https://{node.ip}:{port}", f"--signer-tls={home}/tls/client"]
        self.start()

    def start(self) -> None:
        self.process = self.node.spawn(*self.command)
        while True:
            assert self.process.poll() is None, f"{self.node.name}'s signer did not start"
            with socket.socket() as probe:
                if probe.connect_ex((self.node.ip, self.port)) == 0:
                    return
            time.sleep(0.05)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class KeyEpisodes(EthereumEpisodes):
    # Oldest first. Once there are any, every new key is made at one.
    signers: list[Signer] | None = None

    def move_to_signers(self) -> None:
        self.signers = self.signers or []
        self.epoch_rotate_all()
        self.ledger_replace_key()

    def signers_down(self) -> None:
        """Those of f members, then of all, and then the ledger's. Each node recovers by itself."""
        c, newest = self.c, {it.node: it for it in self.signers or []}
        for nodes in (self._some(), c.members, [c.ledger]):
            c.play("kill_signer", nodes, lambda node: newest[node].kill(), fault="signer")
            self._wait()
            for node in nodes:
                if "signer" not in (said := http(f"{node.admin}/readyz")[1].strip()):
                    self.failures.append(f"{node.name} says {said} without its signer")
                newest[node].start()
                node.faults.discard("signer")
            self._expect_ready(nodes, 20, "once its signer was back")

    def _key_flags(self, node: Node, scheme: str) -> list[str]:
        if self.signers is None:
            return super()._key_flags(node, scheme)
        home = Path(tempfile.mkdtemp(prefix="signer", dir=self.c.work))
        port = BASE_PORT + 400 + len(self.signers)
        self.signers.append(
            Signer(CommandLine(self.c, self.args.larkspur, home), node, scheme, port)
        )
        return self.signers[-1].flags

    def ledger_replace_key(self) -> None:
        """A fault comes between the ledger's restart and the change that retires its old key."""
        c, ledger = self.c, self.c.ledger
        [old] = [Path(it.removeprefix(KEY)) for it in ledger.command if it.startswith(KEY)]
        # There is no way back.
        c.ledger_scheme = self.random.choice([c.ledger_scheme, "ml-dsa-65"])
        if self.random.random() < 0.5:
            self.detail += "after a key that is lost, "
            self._appoint(old, f"lost-{self.epoch}.key")
            self._wait()
            self._restart_ledger_with(old)
        name = self._appoint(old, f"ledger-{self.epoch}.key")
        faults = ["calm", "wipe", "power_all", "power_ledger"]
        can_restore = self.args.prune_by_archive and not c.archive.is_down
        fault = self.random.choice(faults + ["ledger_restore_from_a_backup"] * can_restore)
        self.detail += f"{c.ledger_scheme}, {fault}, "
        getattr(self, fault)()
        self._expect_ready([*c.members, ledger], 90, f"after {fault}")

        self._change(c.members, f"--ledger-key={name}", faults=self._faults_but_the_ledgers())
        old.unlink()

    def _appoint(self, old: Path, file: str) -> str:
        """Steps 1 and 2. Returns the new key's name."""
        larkspur = CommandLine(self.c, self.args.larkspur, old.parent)
        flags = [
            f"{KEY}{old}",
            f"--out={file}",
            *self._key_flags(self.c.ledger, self.c.ledger_scheme),
        ]
        name = larkspur.must("ledger", "new-key", *flags)["key"]
        self._restart_ledger_with(old.with_name(file))
        return str(name)

    def _restart_ledger_with(self, key: Path) -> None:
        c, ledger = self.c, self.c.ledger
        c.kill([ledger], power_loss=self.random.random() < 0.5)
        ledger.command = [f"{KEY}{key}" if it.startswith(KEY) else it for it in ledger.command]
        c.restart([ledger])
        self._expect_ready([ledger], 60, f"with {key.name}")
