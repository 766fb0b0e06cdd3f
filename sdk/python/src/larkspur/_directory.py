"""A wallet's files, in a directory that processes may share without a lock."""

import os
import tempfile
from contextlib import suppress
from itertools import takewhile
from pathlib import Path


class Directory:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        self.path.mkdir(parents=True, exist_ok=True)
        # An earlier process may have made any directory whose parent is writable, and then crashed.
        for parent in takewhile(lambda it: os.access(it, os.R_OK | os.W_OK), self.path.parents):
            _sync(parent)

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


def _sync(path: Path) -> None:
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
