"""Restarts a node, perhaps with a wrong clock."""
import os
import shutil
from pathlib import Path

from harness import need
from storage import gateway_for, mark_complete, start_with


def with_clock(ahead_s):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is not installed")
    return {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": f"{ahead_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def restart(nodes, ahead_s, lost=None):
    [it.stop() for it in nodes]
    for it in nodes:
        if lost:
            shutil.rmtree(it.data / lost)
        start_with(it, with_clock(ahead_s))
    [it.reaches(1) for it in nodes]
    if lost and len(nodes) > 1:
        mark_complete(*nodes)
    return gateway_for(nodes) if len(nodes) > 1 else nodes[0]
