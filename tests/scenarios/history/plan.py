"""What a seed stands for: the job's size, its load, each rank's options and the kinds of fault."""

import random
from dataclasses import dataclass

from scenarios.harness.system import MIB

_SHORT = ["pause", "cut", "one_way_cut", "reset", "corrupt"]
_LONG = ["long pause", "long cut", "long one_way_cut"]
_MIDDLING = ["middling pause", "middling cut"]

# The last word of each fault is a method of `Injector`.
PROFILES = {
    "calm": [],
    "hiccups": [*_SHORT, "pause_all", "slow"],
    "noise": ["reset", "corrupt", "reset_connection"],
    "kills": ["kill", "kill", "kill_two", "close", "evict", "twins", "kill_many"],
    "closes": ["close"],
    "long": [*_LONG, "long kill", "evict", *_MIDDLING],
    "partial": ["drop_connection", "drop_dials", "drop_large_packets"],
    # These come three at a time.
    "overlap": [*_SHORT, "kill", "kill", "close", "close", "close", "evict", *_LONG, *_MIDDLING],
    "all": [*_SHORT, "kill", "close", "evict", *_LONG, *_MIDDLING, "slow"],
}
_WEIGHTS = {"calm": 1, "hiccups": 2, "noise": 2, "kills": 2, "closes": 1, "long": 2, "all": 2}

_LOADS = {
    "FLOWS": [2, 4, 8, 16],
    "BURST": [300, 3000, 3000, 10000],
    "LARGEST": [3 * MIB, 3 * MIB, 16 * MIB, 40 * MIB],
    "CANCELLED_SHARE": [0, 10, 10, 60],
    "WILDCARD_SHARE": [0, 25, 25, 80],
    "HANDLER_SHARE": [0, 25, 25, 70],
    "COMMON_TAG_SHARE": [10, 50, 90],
    "REAP_MS": [14000, 14000, 1500],
}
_SCHEDULERS = {
    "WORKERS": [1, 2, 4],
    "POSTERS": [1, 2, 4],
    "COOPERATE": [0, 0, 1],
    "BACKLOG": [0, 0, 0, 8],
    "DELAYED_JOB_SHARE": [0, 0, 0, 5],
    "WATCH": [0, 0, 1],
    "REPORT_WORKERS": [0, 1],
}
_OPTIONS = {
    "LANDFALL_EARLY_BUDGET": [0, 0, 700, 5000, 100000, MIB, 4 * MIB],
    "LANDFALL_EAGER_BYTES": [0, 1, 100, 4096, 8192, 20000, 65536],
    "LANDFALL_COPY_BUDGET": [0, 4096, 300000],
    "LANDFALL_MAX_SOCKETS": [32, 32, 40],
    "LANDFALL_PROGRESS_THREADS": [2, 3, 8, 16],
}
_LANES = {"LANDFALL_SHARDS": [1, 2, 3, 4], "DECLARES_URGENT": [1, 1, 1, 1, 0]}


@dataclass
class Plan:
    """The seed decides whatever is left empty here."""

    seed: int
    seconds: float
    profile: str = ""
    ranks: int = 0
    default_options: bool = False
    faults: str = ""  # With commas, in place of the profile's.
    timeout_ms: int = 6000
    has_lanes: bool = False  # Shards, and an urgent channel.

    def __post_init__(self) -> None:
        self.dice = random.Random(self.seed)
        # Each is drawn even if it is given, so that the later draws stay the same.
        profile = self.dice.choice([name for name, count in _WEIGHTS.items() for _ in range(count)])
        ranks = self.dice.choice([2, 3, 3, 4, 4, 5, 6, 12])
        self.default_options |= self.dice.random() < 0.3
        self.profile, self.ranks = self.profile or profile, self.ranks or ranks
        self.kinds = self.faults.split(",") if self.faults else PROFILES[self.profile]
        self.load: dict[str, object] = {
            **{name: self.dice.choice(values) for name, values in _LOADS.items()},
            "SEED": self.seed,
            "URGENT_SHARE": 60 * self.has_lanes,
            "MOST_HELD": 1200 * MIB // max(self.ranks, 4),
            "LANDFALL_PEER_TIMEOUT": f"{self.timeout_ms}ms",
        }
        self._common_options = self._draw_options() if self.dice.random() < 0.5 else None

    def options_of_a_process(self) -> dict[str, int]:
        return self._common_options or self._draw_options()

    def _draw_options(self) -> dict[str, int]:
        options = {name: self.dice.choice(values) for name, values in _SCHEDULERS.items()}
        for name, values in _OPTIONS.items():
            if not self.default_options and self.dice.random() < 0.5:
                options[name] = self.dice.choice(values)
        if self.has_lanes:
            options |= {name: self.dice.choice(values) for name, values in _LANES.items()}
        return options
