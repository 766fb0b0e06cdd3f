"""Episodes that replace the stand-in's key as docs/operate/keys.md says. They need a spare."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

from pathlib import Path

from ethereum import EthereumEpisodes
from upgrade import CommandLine

KEY = "--key="


class KeyEpisodes(EthereumEpisodes):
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
        flags = [f"{KEY}{old}", f"--out={file}", f"--scheme={self.c.ledger_scheme}"]
        name = larkspur.must("ledger", "new-key", *flags)["key"]
        self._restart_ledger_with(old.with_name(file))
        return str(name)

    def _restart_ledger_with(self, key: Path) -> None:
        c, ledger = self.c, self.c.ledger
        c.kill([ledger], power_loss=self.random.random() < 0.5)
        ledger.command = [f"{KEY}{key}" if it.startswith(KEY) else it for it in ledger.command]
        c.restart([ledger])
        self._expect_ready([ledger], 60, f"with {key.name}")
