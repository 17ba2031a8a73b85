"""Makes a test of each case, chooses those that CI runs, and expects the cases of open bugs to fail."""
import os
import sys
from collections import defaultdict

import pytest

sys.dont_write_bytecode = True
from isolation import Isolation
from pages import Bug, case_files, read_bugs
from verdicts import PLAY

CORES = sorted(os.sched_getaffinity(0))
FILES = case_files()
IS_IN_CI = pytest.StashKey[bool]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--ci", action="store_true", help="only open bugs' cases, those that a page lists under Tests, and those marked @in_ci")


def pytest_configure() -> None:
    os.environ["FERRO"] = os.path.abspath(os.environ.get("FERRO", "target/release/ferro"))


def pytest_xdist_auto_num_workers() -> int:
    return max(1, len(CORES) // 2)


@pytest.fixture(scope="session")
def isolation() -> Isolation:
    return Isolation()


@pytest.fixture(scope="session")
def own_cores() -> list[str]:
    """A command's prefix, which keeps it on this worker's share of the cores."""
    worker, workers = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:]), int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    return ["taskset", "-c", ",".join(map(str, CORES[worker % min(workers, len(CORES))::workers]))]


def pytest_pycollect_makeitem(collector: pytest.Collector, name: str, obj: object) -> pytest.Function | None:
    if not (callable(obj) and "play" in getattr(obj, "__dict__", {})):
        return None
    assert FILES[name] == collector.path.resolve(), f"{FILES[name]} has a {name} too"

    def play_alone(isolation: Isolation, own_cores: list[str]) -> None:
        verdict = isolation.verdict([*own_cores, *isolation.prefix, *PLAY], name)
        if not verdict.startswith("ok"):
            pytest.fail(verdict, pytrace=False)

    item = pytest.Function.from_parent(collector, name=name, callobj=play_alone)
    item.stash[IS_IN_CI] = hasattr(obj, "is_in_ci")
    return item


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    bugs: dict[str, list[Bug]] = defaultdict(list)
    for bug in read_bugs():
        for name in bug.tests if config.option.ci and not bug.is_open else bug.cases + bug.tests:
            bugs[name].append(bug)
    for item in items:
        its = bugs[item.name]
        item.extra_keyword_matches.update(bug.name for bug in its)  # for -k
        if its and all(bug.is_open for bug in its):
            item.add_marker(pytest.mark.xfail(reason=f"known bug {its[0].name}", strict=False))
        elif not its and item.name.startswith("limit_"):
            item.add_marker(pytest.mark.xfail(reason="a limit of the design", strict=False))
    if config.option.ci:
        left_out = [item for item in items if not (bugs[item.name] or item.stash[IS_IN_CI])]
        config.hook.pytest_deselected(items=left_out)
        items[:] = [item for item in items if item not in left_out]


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(call: pytest.CallInfo[None]):
    """An expected failure says what it saw, so that `UNPROVEN` is not taken for the bug."""
    report = yield
    if call.excinfo and hasattr(report, "wasxfail"):
        report.wasxfail += f": {str(call.excinfo.value)[:300]}"
    return report
