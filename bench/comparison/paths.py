"""Where things are in the checkout."""

from pathlib import Path

BENCH = Path(__file__).resolve().parents[1]
ROOT = BENCH.parent
PROGRAMS = ROOT / "build/release/bin"
PLAN = BENCH / "setups.toml"
RESULTS = BENCH / "results"
FIGURES_PLAN = BENCH / "figures.toml"
FIGURES = RESULTS / "figures.txt"
EARLIER_BUILDS = ROOT / "build/earlier"
RELEASE_PROGRAMS = EARLIER_BUILDS / "release"
GATE_PLAN = BENCH / "gate.toml"
UNPACKED_COMMITS = ROOT / "build/commits"
README = ROOT / "README.md"
PERFORMANCE_PAGE = ROOT / "docs/performance.md"
PLOTS = ROOT / "docs/plots"
ALL_FIGURES = ROOT / "journal/all-figures.md"
JOURNAL = ROOT / "journal/comparison.md"
