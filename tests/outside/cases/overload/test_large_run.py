"""What only a run on many machines has shown. LARGE_REPORTS names the folder that `lab/tools/large-report` wrote."""
import os
import re
from pathlib import Path

from harness import need, promise
from verdicts import case


def report(part: str) -> str:
    need("LARGE_REPORTS" in os.environ, "LARGE_REPORTS is not set")
    return Path(os.environ["LARGE_REPORTS"], f"{part}.txt").read_text()


@case
def no_package_is_late_in_a_large_runs_storm() -> None:
    verdict = re.search(r"^(\w+) +storm +no package is late +(.*)", report("goals"), re.MULTILINE)
    promise(verdict[1] == "met", f"late: {verdict[2]}")


@case
def no_node_dies_in_a_large_runs_cut() -> None:
    deaths = re.search(r"\d+ nodes died", report("cut"))
    promise(deaths is None, deaths and deaths[0])
