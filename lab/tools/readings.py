"""Keeps what is needed to trace a large run: some nodes' metrics, and profiles of their hosts. It judges nothing."""

import base64
import contextlib
import json
import lzma
import subprocess
import threading
import time
import urllib.request
from collections import defaultdict
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any

EVERY_S, PROFILE_S, PROFILE_LINES, LONGEST_S = 5, 8, 120, 3_600
FILE = "readings.jsonl"

Reading = dict[str, float]


def begin(folder: Path, records: Path, perf: str | None, profiles_at: list[int]) -> None:
    """Reads the builders and the first other node in `folder` from now on, and takes profiles at these Unix times."""
    threading.Thread(target=follow, args=(folder, records), daemon=True).start()
    if perf:
        threading.Thread(target=profile, args=(perf, records, profiles_at), daemon=True).start()


def read(node: dict[str, Any]) -> Reading:
    auth = {"Authorization": "Basic " + base64.b64encode(node["auth"].encode()).decode()}
    with urllib.request.urlopen(urllib.request.Request(f"{node['rpc']}/metrics", None, auth), timeout=EVERY_S) as page:
        lines = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[0] != "#" and "_bucket" not in line]
    return {name.removeprefix("ferro_"): round(float(value), 2) for name, value in lines}


def follow(folder: Path, records: Path) -> None:
    """Writes a line for each answer, with the series that have changed."""
    last: dict[str, Reading] = defaultdict(dict)
    for _ in range(LONGEST_S // EVERY_S):
        time.sleep(EVERY_S - time.time() % EVERY_S)
        with contextlib.suppress(OSError, ValueError, HTTPException), open(records / FILE, "a") as file:
            nodes = json.loads((folder / "nodes.json").read_text())
            for node in nodes[:1 + sum(node["builder"] for node in nodes)]:
                now, before = read(node), last[node["name"]]
                changed = {name: value for name, value in now.items() if before.get(name) != value}
                file.write("\n" + json.dumps({"node": node["name"], "at": round(time.time(), 2)} | changed))
                last[node["name"]] = now


def profile(perf: str, records: Path, moments: list[int]) -> None:
    for moment in (moment for moment in moments if moment > time.time()):
        time.sleep(max(0, moment - time.time()))
        flags = f"record --quiet --all-cpus --freq 199 --no-buildid --output {moment}.perf sleep {PROFILE_S}"
        subprocess.run([perf, *flags.split()], cwd=records, check=False)


def report_profiles(records: Path, perf: str | None) -> None:
    """Finding the symbols takes seconds, so it waits until the run is over."""
    with open(records / "profiles.log", "w") as file:
        for data in sorted(records.glob("*.perf")) if perf else []:
            for order in ("comm", "comm,symbol"):
                command = ["nice", str(perf), "report", "--stdio", "--quiet", "--sort", order, "--input", str(data)]
                lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
                print(f"# {data.stem}", *(" ".join(line.split())[:160] for line in lines[:PROFILE_LINES]), sep="\n", file=file)


def load(results: Path) -> dict[str, list[Reading]]:
    """Each node's whole readings, less any line that a power loss cut short."""
    nodes: dict[str, list[Reading]] = defaultdict(list)
    for path in results.glob(f"*/{FILE}.xz"):
        for line in lzma.decompress(path.read_bytes()).splitlines():
            with contextlib.suppress(ValueError):
                changed = json.loads(line)
                series = nodes[changed.pop("node")]
                series.append((series[-1] if series else {}) | changed)
    return nodes


def tabulate(results: Path) -> str:
    """The worst that each builder's readings show, over the whole run."""
    builders = {int(name.split("-")[1]): series for name, series in load(results).items() if name.startswith("builder-")}
    lines = ["Builder  bans  unread MB  intake MB  loop busy % (median, most)  short s  narrow s  unready s  longest silence s"]
    for number, series in sorted(builders.items()):
        steps = list(pairwise(series))
        bans = sum(max(0, now["peer_bans_total"] - then["peer_bans_total"]) for then, now in steps)
        unread, intake = (max(it[name] for it in series) / 1e6 for name in ("link_buffer_bytes", "intake_queued_bytes"))
        name = "main_loop_busy_seconds_total"
        busy = sorted(100 * max(0, now[name] - then[name]) / (now["at"] - then["at"]) for then, now in steps) or [0]
        short, narrow, ready = (EVERY_S * sum(it[name] > 0 for it in series) for name in ("builder_short", "builder_narrow_bytes", "ready"))
        silence = max((now["at"] - then["at"] for then, now in steps), default=0)
        lines.append(f"{number:7}{bans:6.0f}{unread:11.1f}{intake:11.1f}{busy[len(busy) // 2]:22.0f}{busy[-1]:6.0f}"
                     f"{short:9}{narrow:10}{EVERY_S * len(series) - ready:11}{silence:19.0f}")
    return "\n".join([*lines, f"\nEach was read every {EVERY_S} s.\n"])
