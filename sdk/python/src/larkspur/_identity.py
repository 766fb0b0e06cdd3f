"""How a wallet tells its own directory from a copy (rules 8 and 9 of docs/spec/wallet.md)."""

import ctypes
import os
import re
import secrets
import struct
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Self

from ._directory import MARK, Directory, has_checksum, with_checksum
from ._errors import DamagedWallet
from ._salts import Salts

REMOVED = "removed."
"""With an origin, it names the record that this origin began with a missing tally."""
_IDENTITY, _TALLY = "identity", "tally"
_AT_FDCWD, _STATX_BTIME = -100, 0x800
# Of Linux's `struct statx`: the mask, and the seconds and nanoseconds of the birth time.
_STATX = struct.Struct("=I76xqI164x")


@dataclass(frozen=True)
class Identity:
    directory: Path
    id: str
    """Random, and the same in every copy."""
    made_ms: int
    first_origin: str
    """The `origin` of the directory that was first given this identity."""

    @classmethod
    def read(cls, files: Directory) -> Self | None:
        # Read first, as it grows only once there is an identity.
        tally = files.path / _TALLY
        had_one = tally.exists() and tally.stat().st_size > 0
        if (saved := files.read(_IDENTITY)) is None and had_one:
            raise DamagedWallet(f"{files.path / _IDENTITY} is missing")
        return None if saved is None else cls._parse(files.path, saved)

    @classmethod
    def _parse(cls, directory: Path, saved: bytes) -> Self:
        if not (has_checksum(saved) and (match := re.match(rb"(\w+) (\d+) ([\d-]+)\n", saved))):
            raise DamagedWallet(f"{directory / _IDENTITY} is damaged")
        return cls(directory, match[1].decode(), int(match[2]), match[3].decode())

    @classmethod
    def give(cls, files: Directory, network: bytes | None) -> Self:
        """Gives a directory an identity, unless another caller just has.

        Only `create` gives no `network`. Any other directory may be a backup from before its first
        use, and gets the identity that this machine has given in that place on that network.
        """
        made_ms = min((files.path / MARK).stat().st_mtime_ns, time.time_ns()) // 1_000_000
        ours = f"{secrets.token_hex(16)} {made_ms}".encode()
        if network is not None:
            name = sha256(os.fsencode(f"{network.hex()} {files.path}")).hexdigest()
            with suppress(OSError):
                noted = Directory(_notes()).create(name, ours)
                ours = noted if re.fullmatch(rb"[0-9a-f]{32} \d+", noted) else ours
        files.create(_TALLY, b"")
        ours += f" {_origin_of(files.path / _TALLY)}\n".encode()
        return cls._parse(files.path, files.create(_IDENTITY, with_checksum(ours)))

    @property
    def salts(self) -> Salts:
        return Salts(self.id)

    def gap_name(self) -> str | None:
        """The name of this copy's `copy` file, or None if the directory lacks no payment."""
        name = f"copy.{(origin := self.origin())}"
        is_whole = origin == self.first_origin or (self.directory / f"{name}.whole").exists()
        return None if is_whole else name

    def origin(self) -> str:
        """A name that changes whenever the directory is copied, or is seen to have gone back."""
        tally, noted = self.directory / _TALLY, 0
        # Read first, as it is written last.
        with suppress(OSError):
            noted = self._note().stat().st_size
        if (is_missing := not tally.exists()) or tally.stat().st_size < noted:
            with tempfile.NamedTemporaryFile(dir=tally.parent, suffix=".tmp", delete=False) as new:
                new.truncate(noted)
            if is_missing:
                self._replace_missing_tally(Path(new.name))
            else:
                os.replace(new.name, tally)
        return _origin_of(tally)

    def _replace_missing_tally(self, new: Path) -> None:
        """The first caller decides, as a record of an origin that never searches would last."""
        record = REMOVED + _origin_of(new)
        Directory(self.directory).create(record, b"")
        try:
            os.link(new, self.directory / _TALLY)
        except FileExistsError:
            (self.directory / record).unlink()
        new.unlink()

    def count(self) -> None:
        """Counts a sending, so that every earlier state of the directory is behind the note."""
        # Otherwise counting could hide that it has gone back.
        self.origin()
        flags = os.O_WRONLY | os.O_APPEND | os.O_SYNC
        with open(os.open(self.directory / _TALLY, flags), "ab", buffering=0) as tally:
            tally.write(b"\0")
            last = tally.tell() - 1
        flags = os.O_WRONLY | os.O_CREAT
        # A machine that cannot keep the note can still pay.
        with suppress(OSError), open(os.open(self._note(), flags, 0o600), "wb") as note:
            note.seek(last)
            note.write(b"\0")

    def _note(self) -> Path:
        return _notes() / self.id


def _notes() -> Path:
    """Where this machine keeps what must not go back with a wallet's directory."""
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    if state.startswith("~"):
        raise FileNotFoundError("this user has no home directory")
    path = Path(state, "larkspur/wallets")
    path.mkdir(parents=True, exist_ok=True)
    return path


def _origin_of(tally: Path) -> str:
    """A copied file has another inode or time of birth, and a hard link is in another directory."""
    return f"{tally.parent.stat().st_ino}-{tally.stat().st_ino}-{_birth_ms(tally)}"


def _birth_ms(path: Path) -> int:
    """It is 0 if the file system keeps none. On Linux, `os.stat` never gives it."""
    if sys.platform != "linux":
        return int(getattr(path.stat(), "st_birthtime", 0) * 1000)
    answer = ctypes.create_string_buffer(_STATX.size)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, answer)
    mask, seconds, nanoseconds = _STATX.unpack(answer.raw)
    return int(seconds * 1000 + nanoseconds // 1_000_000) if mask & _STATX_BTIME else 0
