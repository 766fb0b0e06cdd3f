"""The follower's archive, on a disk of its own. The audit is told how far it reaches, and when."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from disk import Disk
from system import now_ms

CHUNK_BATCHES = 32
FOLDERS = ["batches", "headers"]


class Archive:
    def __init__(self, cluster: Any, disk: Disk) -> None:
        self.cluster, self.disk = cluster, disk
        self.path: Path = disk.data / "archive"
        # It has every chunk up to here.
        self.height = 0
        self.is_down = False
        self.lock = threading.Lock()

    def start(self) -> None:
        self.disk.format()
        self.disk.data.mkdir()
        subprocess.run(
            [self.cluster.args.larkspur, "archive", "mark", self.path],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.disk.sync()
        threading.Thread(target=self._watch, daemon=True).start()

    def _object(self, folder: str, chunk: int) -> Path:
        return self.path / folder / f"{chunk // 10_000:08}" / f"{chunk % 10_000:04}"

    def has(self, chunk: int) -> bool:
        return all(self._object(it, chunk).exists() for it in FOLDERS)

    def _look(self) -> None:
        began_ms = now_ms()
        while not self.is_down and self.has(self.height // CHUNK_BATCHES):
            self.height += CHUNK_BATCHES
        self.cluster.log_seen("archived", began_ms, height=self.height)

    def _watch(self) -> None:
        while not self.cluster.is_over:
            with self.lock:
                self._look()
            time.sleep(0.25)

    @contextmanager
    def outage(self, is_unmounted: bool = False) -> Iterator[None]:
        """A file stands where its parent was, so all calls fail. Or a bare mount point does."""
        since_ms, self.is_down = now_ms(), True
        self.disk.data.rename(self.disk.displaced)
        if is_unmounted:
            self.path.mkdir(parents=True)
            yield
            shutil.rmtree(self.disk.data)
        else:
            self.disk.data.touch(exist_ok=False)
            yield
            self.disk.data.unlink()
        self.disk.displaced.rename(self.disk.data)
        self.is_down = False
        self.cluster.log_seen("archive_outage", since_ms=since_ms)

    def lose(self, folder: str, chunk: int) -> None:
        with self.lock:
            self._object(folder, chunk).unlink()
            self.height = min(self.height, chunk * CHUNK_BATCHES)

    @contextmanager
    def loss_of_verified(self, chunks: list[int]) -> Iterator[None]:
        """Deletes the first one's batches and the second one's headers.

        The height stays, as a node that has verified a chunk may prune it.
        """
        since_ms = now_ms()
        for folder, chunk in zip(FOLDERS, chunks, strict=True):
            self._object(folder, chunk).unlink()
        yield
        for chunk in chunks:
            self.cluster.log_seen("archive_loss", since_ms=since_ms, chunk=chunk)

    def back_up(self) -> Path:
        """Makes a second archive, of its chunks so far."""
        copy = self.disk.snapshot
        shutil.rmtree(copy, ignore_errors=True)
        for chunk in range(self.height // CHUNK_BATCHES):
            for original in (self._object(it, chunk) for it in FOLDERS):
                link = copy / original.relative_to(self.path)
                link.parent.mkdir(parents=True, exist_ok=True)
                link.hardlink_to(original)
        return copy

    def cut_power(self) -> None:
        """No node may be running."""
        with self.lock:
            self.disk.cut_power()
            self.disk.restore_power()
            self.height = 0
            self._look()
