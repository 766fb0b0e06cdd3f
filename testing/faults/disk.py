"""An ext4 file system of its own for one data directory."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

from system import sh

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


class Disk:
    def __init__(self, image, root):
        self.image, self.root = image, Path(root)
        self.data = self.root / "data"
        self.snapshot = self.root / "snapshot"
        # The contents that were replaced last.
        self.displaced = self.root / "displaced"
        self.filler = self.root / "filler"
        self.is_kept_full = False

    def format(self):
        self.root.mkdir()
        sh("truncate", "-s", "24G", self.image)
        sh(*"mkfs.ext4 -q -m0 -N 20000 -J size=32 -E lazy_itable_init=0,lazy_journal_init=1".split(), self.image)
        self.mount()

    def mount(self):
        # Two mounts at once may pick the same loop device, also if they belong to different runs.
        sh("flock", __file__, "mount", "-o", "loop,discard", self.image, self.root)

    def unmount(self):
        for _ in range(100):
            if subprocess.run(["umount", self.root], stderr=subprocess.DEVNULL).returncode == 0:
                return True
            time.sleep(0.05)
        return False

    def sync(self):
        sh("sync", "-f", self.root)

    def cut_power(self):
        """Loses all that is only in the page cache or the open journal. `restore_power` must follow."""
        root = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(root)

    def restore_power(self):
        assert self.unmount(), f"{self.root} is still in use"
        self.mount()

    def fill(self, leave_bytes):
        self.is_kept_full = not leave_bytes
        with open(self.filler, "ab") as filler, contextlib.suppress(OSError):
            while (free := shutil.disk_usage(self.root).free - leave_bytes) > 0:
                # The last MiB goes in small steps, as the filler's own extents take room too.
                step = max(free - (1 << 20), min(free, 64 << 10))
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)

    def free(self):
        self.is_kept_full = False
        self.filler.unlink(missing_ok=True)
        self.sync()

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)

    def take_snapshot(self):
        shutil.rmtree(self.snapshot, ignore_errors=True)
        sh("cp", "-a", self.data, self.snapshot)

    def displace(self):
        """As `wipe`, but it can be undone by `restore`."""
        shutil.rmtree(self.displaced, ignore_errors=True)
        self.data.rename(self.displaced)

    def roll_back(self, keep=False):
        """With `keep`, it can be undone by `restore`."""
        if keep:
            self.displace()
        self._replace_with(self.snapshot)

    def restore(self):
        self._replace_with(self.displaced)

    def _replace_with(self, directory):
        self.wipe()
        directory.rename(self.data)
        self.sync()

    def files(self):
        """Those that are in use and not empty, by name. A running node may delete one at any time."""
        found = []
        for folder, _, names in os.walk(self.data):
            for path in (Path(folder, name) for name in names if "set-aside" not in folder):
                with contextlib.suppress(FileNotFoundError):
                    if path.stat().st_size:
                        found.append(path)
        return sorted(found)

    def evict(self):
        """Drops its files from the page cache, as other work on the machine would."""
        for path in [*self.files(), self.image]:
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
        os.fsync(file.fileno())


def damage(path, random):
    """Flips a bit of the file, zeroes a block of it, cuts it short or deletes it. Returns which it did."""
    length = max(len(path.read_bytes().rstrip(b"\0")), 1)
    offset, how = random.randrange(length), random.choice(["flipped", "flipped", "zeroed", "cut", "deleted"])
    if how == "flipped":
        flip_bit(path, offset)
    elif how == "zeroed":
        start = offset - offset % 4096
        with open(path, "r+b") as file:
            file.seek(start)
            file.write(bytes(min(4096, length - start)))
    elif how == "cut":
        os.truncate(path, offset)
    else:
        path.unlink()
    return f"{path.name} {how} at {offset}"
