"""The quotes that may have been sent, kept on disk so that a crash cannot lose track of them."""

import fcntl
import os
from collections.abc import Sequence
from pathlib import Path

from larkspur import Transaction


class Outbox:
    """A file with one signed transaction a line, in hexadecimal."""

    def __init__(self, path: Path) -> None:
        """Takes it until this process ends. Raises `BlockingIOError` if another has it."""
        self.path = path
        # The lock has a file of its own, as the outbox's is removed and made anew.
        lock = os.open(f"{path}.lock", os.O_RDWR | os.O_CREAT, 0o666)
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if path.exists():
            # A last line with no end was being written at the crash, so it was never sent.
            os.truncate(path, path.read_bytes().rfind(b"\n") + 1)
            self._sync_directory()

    def add(self, transactions: Sequence[Transaction]) -> None:
        """Returns once they would survive a power loss. Send them only then."""
        is_new = not self.path.exists()
        _write(self.path, "a", transactions)
        if is_new:
            self._sync_directory()

    def keep_only(self, transactions: Sequence[Transaction]) -> None:
        """Forgets all the others. A crash leaves either the old contents or the new."""
        draft = Path(f"{self.path}.new")
        _write(draft, "w", transactions)
        draft.replace(self.path)
        self._sync_directory()

    def _sync_directory(self) -> None:
        directory = os.open(self.path.parent, os.O_RDONLY)
        os.fsync(directory)
        os.close(directory)

    def read(self) -> list[Transaction]:
        text = self.path.read_text() if self.path.exists() else ""
        return [Transaction.decode(bytes.fromhex(line)) for line in text.splitlines()]

    def clear(self) -> None:
        self.path.unlink(missing_ok=True)


def _write(path: Path, mode: str, transactions: Sequence[Transaction]) -> None:
    with path.open(mode) as file:
        file.writelines(f"{transaction.encoded.hex()}\n" for transaction in transactions)
        file.flush()
        os.fsync(file.fileno())
