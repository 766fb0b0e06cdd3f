"""A copy of the workspace to plant bugs in. It shares the original's third-party builds."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()


class Copy:
    def __init__(self, name: str) -> None:
        """Copies the sources with their times, so that a second run rebuilds only what it must."""
        self._work = TARGET / name
        self.tree = self._work / "tree"
        shutil.rmtree(self.tree, ignore_errors=True)
        # Only what Git would keep, as other checks are writing the rest.
        listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
        for file in subprocess.check_output(listing, cwd=ROOT, text=True).split("\0"):
            if (ROOT / file).is_file():
                (self.tree / file).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(ROOT / file, self.tree / file)
        # Cargo keeps the workspace's own crates apart for each wrapper's path, so no planted bug
        # can reach the original's builds. The wrapper itself does nothing.
        self._wrapper = self._work / "env"
        self._wrapper.unlink(missing_ok=True)
        self._wrapper.symlink_to("/usr/bin/env")

    def build(self, *arguments: str) -> dict[tuple[str, str], Path]:
        """Runs Cargo. Gives each executable that it built, by its package's folder and its name."""
        settings = {
            "RUSTC_WORKSPACE_WRAPPER": str(self._wrapper),
            "CARGO_BUILD_BUILD_DIR": str(TARGET),
            "CARGO_TARGET_DIR": str(self._work / "target"),
        }
        # Fewer packages would turn on fewer features, and third-party crates would be built again.
        command = ["cargo", *arguments, "--locked", "--workspace"]
        command += [
            f"--manifest-path={self.tree}/Cargo.toml",
            "--message-format=json-render-diagnostics",
        ]
        env = os.environ | settings
        built = subprocess.run(command, cwd=ROOT, env=env, capture_output=True, text=True)
        if built.returncode:
            sys.exit(built.stderr)
        return {
            (Path(it["manifest_path"]).parent.name, it["target"]["name"]): Path(it["executable"])
            for it in map(json.loads, built.stdout.splitlines())
            if it.get("executable")
        }
