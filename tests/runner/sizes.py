"""How many cores each test gets, and how long it is expected to take."""

ALL_CORES = 1 << 20
USUAL_CORES = 2


class Sizes:
    def __init__(self) -> None:
        self.rows: dict[tuple[str, str], tuple[int, float]] = {}

    def of(self, step: str, name: str) -> tuple[int, float]:
        return self.rows.get((step, name), (USUAL_CORES, 15 if step == "faults" else 0.3))
