"""A version of Landfall that bench/gate measures: a folder, or a commit of this repository."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from comparison.paths import BENCH, ROOT, UNPACKED_COMMITS


@dataclass(frozen=True)
class Version:
    source: Path

    @property
    def build_folder(self) -> Path:
        return self.source / "build/gate"

    @property
    def programs(self) -> Path:
        return self.build_folder / "tree/bin"

    def build(self) -> None:
        """Builds only what the gate runs, with the flags of the release preset."""
        configure = ["cmake", "-S", str(BENCH / "any_version"), "-B", str(self.build_folder)]
        configure += ["-G", "Ninja", "--log-level=WARNING", f"-DTREE={self.source}"]
        configure += ["-DCMAKE_BUILD_TYPE=Release", "-DCMAKE_CXX_FLAGS_RELEASE=-O2 -g1"]
        configure += ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"]
        packages = [str(self.source / "scripts/install-packages"), "build"]
        # With relative paths, versions share the objects of the sources that they have in common.
        environment = os.environ | {"CCACHE_BASEDIR": str(self.source), "CCACHE_NOHASHDIR": "1"}
        for command in (packages, configure, ["ninja", "--quiet", "-C", str(self.build_folder)]):
            subprocess.run(command, stdout=sys.stderr, env=environment, check=True)


def find(name: str) -> Version:
    """The folder of that name or, failing that, the commit, which is unpacked once."""
    if (Path(name) / "include/landfall").is_dir():
        return Version(Path(name).resolve())
    lookup = ["git", "rev-parse", "--verify", "--short", "--end-of-options", f"{name}^{{commit}}"]
    commit = subprocess.run(lookup, cwd=ROOT, capture_output=True, text=True, check=False)
    if commit.returncode != 0:
        raise ValueError(f"'{name}' is neither a commit nor a folder with Landfall's sources")
    folder = UNPACKED_COMMITS / commit.stdout.strip()
    if not folder.exists():
        # An interrupted run must not leave half a tree under the final name.
        partial = folder.with_suffix(".partial")
        shutil.rmtree(partial, ignore_errors=True)
        partial.mkdir(parents=True)
        archive = subprocess.check_output(["git", "archive", folder.name], cwd=ROOT)
        subprocess.run(["tar", "-x", "-C", partial], input=archive, check=True)
        partial.rename(folder)
    return Version(folder)
