"""Results as text: the summary for a terminal, and tables for the documents."""

import re
import statistics
from pathlib import Path
from typing import Any

from comparison.plan import LANDFALL, PLAIN_MPI, Scenario
from comparison.results import QUIET_UP_TO_CORES, Comparison, Trials
from comparison.runner import OTHERS_CORES


def number(value: Any) -> str:
    """Three significant digits, without an exponent. A missing figure is a dash."""
    if value is None:
        return "-"
    return f"{float(f'{value:.3g}'):,.0f}" if abs(value) >= 100 else f"{value:#.3g}".rstrip(".")


def median(runs: list[float] | None) -> str:
    return number(statistics.median(runs) if runs else None)


def case_lines(comparison: Comparison) -> list[str]:
    better = "higher" if comparison.higher_is_better else "lower"
    lines = [
        f"{comparison.scenario}: median {comparison.metric}, {better} is better",
        f"{'case':<21}{'landfall':>9}{PLAIN_MPI:>10}{'best peer':>10}{'advantage':>10}",
    ]
    for case, result in comparison.cases.items():
        best = comparison.best_peer(case) or ""
        failed = f" (failed: {', '.join(result.errors)})" if result.errors else ""
        lines.append(
            f"{case:<21}{median(result.runs[LANDFALL]):>9}{median(result.runs.get(PLAIN_MPI)):>10}"
            f"{median(result.runs.get(best)):>10}{number(comparison.advantage(case)):>10}"
            f"  {best}{failed}".rstrip()
        )
    return lines


def noise(comparison: Comparison) -> str:
    figures = [each for result in comparison.cases.values() for each in result.figures.values()]
    cores = statistics.mean(each.get(OTHERS_CORES, 0) for each in figures)
    return f"; other programs used {cores:.0f} cores" if cores > QUIET_UP_TO_CORES else ""


def scenario_line(comparison: Comparison) -> str:
    advantages = [a for case in comparison.cases if (a := comparison.advantage(case))]
    failed = "; Landfall failed a run" if comparison.landfall_failed() else ""
    remarks = failed + noise(comparison)
    if not advantages:
        return f"{comparison.scenario}: no peer gave a figure{remarks}"
    return (
        f"{comparison.scenario}: ahead in {sum(a > 1 for a in advantages)} of {len(advantages)} "
        f"cases; advantage {number(min(advantages))} to {number(max(advantages))}{remarks}"
    )


def summary(comparisons: list[Comparison]) -> str:
    comparisons = [comparison for comparison in comparisons if comparison.cases]
    lines = [line for comparison in comparisons for line in [*case_lines(comparison), ""]]
    return "\n".join(lines + [scenario_line(comparison) for comparison in comparisons])


def table(heads: list[str], rows: list[list[str]]) -> str:
    lines = [heads, ["---"] * len(heads), *rows]
    return "\n".join(f"|{'|'.join(cells)}|" for cells in lines)


def trial_table(scenario: Scenario, trials: dict[str, Trials]) -> str:
    def cell(runs: list[float] | None) -> str:
        return "" if runs is None else median(runs) if runs else "none"

    rows = [
        [setup, f"`{options}`", *(cell(each.figures.get(setup)) for each in trials.values())]
        for setup, options in scenario.setups.items()
    ]
    rows.append(["Cores used by others", "", *(number(t.others_cores) for t in trials.values())])
    return table([scenario.label, "Options", *trials], rows)


def replace_section(page: Path, name: str, content: str) -> None:
    """Rewrites what stands between <!-- NAME --> and <!-- /NAME -->."""
    opening, closing = f"<!-- {name} -->", f"<!-- /{name} -->"
    rewritten, found = re.subn(
        f"{opening}.*?{closing}",
        lambda _: f"{opening}\n{content}\n{closing}",
        page.read_text(),
        flags=re.DOTALL,
    )
    if not found:
        raise ValueError(f"{page} has no section marked {opening}")
    page.write_text(rewritten)
