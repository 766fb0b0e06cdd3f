"""A wallet's files, in a directory that processes may share without a lock."""

import os
import tempfile
from contextlib import suppress
from hashlib import sha256
from itertools import takewhile
from pathlib import Path

MARK = "larkspur-wallet"
"""This file, whatever it holds, tells a wallet from an empty mount point."""
_CHECKSUM_BYTES = 64


class Directory:
    @classmethod
    def make(cls, path: str | os.PathLike[str]) -> None:
        Path(path).mkdir(parents=True, exist_ok=True)
        Path(path, MARK).touch(exist_ok=False)
        _sync(Path(path, MARK))
        _sync(cls(path).path)

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        if not self.path.exists():
            raise self.no_wallet()
        # An earlier process may have made any directory whose parent is writable, and then crashed.
        for parent in takewhile(lambda it: os.access(it, os.R_OK | os.W_OK), self.path.parents):
            _sync(parent)

    def no_wallet(self) -> FileNotFoundError:
        return FileNotFoundError(
            f"{self.path} holds no wallet. If it has never held one, create the file `{MARK}` in "
            "it. Otherwise find that wallet, as a new one would pay its keys again"
        )

    def names(self) -> list[str]:
        return os.listdir(self.path)

    def read(self, name: str) -> bytes | None:
        with suppress(FileNotFoundError):
            return (self.path / name).read_bytes()
        return None

    def create(self, name: str, data: bytes) -> bytes:
        """Stores `data` unless the name is taken. Returns what it holds, once that is durable."""
        if self.read(name) is None:
            with tempfile.NamedTemporaryFile(dir=self.path, suffix=".tmp") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
                # The name appears with the whole file, and never replaces another.
                with suppress(FileExistsError):
                    os.link(file.name, self.path / name)
        # Whoever made the file may not have got this far.
        _sync(self.path)
        return (self.path / name).read_bytes()


def with_checksum(lines: bytes) -> bytes:
    return lines + sha256(lines).hexdigest().encode()


def has_checksum(saved: bytes) -> bool:
    return saved == with_checksum(saved[:-_CHECKSUM_BYTES])


def _sync(path: Path) -> None:
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
