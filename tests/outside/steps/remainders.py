"""Saved packages and rungs on a lone node."""
from ferro import Tx
from harness import need, wait


def ready(node):
    wait(lambda: node.height() is not None, f"{node.name} to be ready", 40)
    return node


def restart(node):
    node.stop()
    ready(node.again())


def saved(result):
    need(result["package_msg"] == "success", f"refused: {result}")


def rungs_on(parent, first_sat, count=12):
    return [Tx([parent.out(0)], first_sat << n) for n in range(count)]


def shown_sat(node, rungs):
    return next((rung.fee for rung in rungs if node.holds(rung)), None)
