"""A cut that the network reports. It needs `nft`, and a network namespace of its own."""
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from ferro import Tx, coin
from groups import Group, fee_at, ladder_that_all_have
from harness import happens, need, wait
from verdicts import reporting_case


@contextmanager
def cutting(ports: list[int], verdict: str) -> Iterator[None]:
    links = json.loads(subprocess.run(["ip", "-j", "link"], capture_output=True, check=True).stdout)
    need(all(it["ifname"] == "lo" or "UP" not in it["flags"] for it in links), "it needs a network namespace of its own")
    commands = ["nft add table ip unroutable", "nft add chain ip unroutable in { type filter hook input priority 0 ; }"]
    commands += [f"nft add rule ip unroutable in tcp dport {port} {verdict}" for port in ports]
    [subprocess.run(it.split(), check=True) for it in commands]
    try:
        yield
    finally:
        subprocess.run("nft delete table ip unroutable".split(), check=True)


@reporting_case
def a_member_outbids_no_bump_when_its_gateway_has_no_route_to_the_others(is_trigger: bool) -> str | None:
    """A gateway is cut off with one member. Its packets to the others get "No route to host", and in the control no answer."""
    with Group() as group:
        *others, away = group.settled()
        rungs = ladder_that_all_have(group, deadline=50)
        group.cut(away, others)
        with cutting([it.port for it in group.between(group.gateway, others)], "reject with icmp type host-unreachable" if is_trigger else "drop"):
            time.sleep(11)
            group.leader_first(others)[0].accept(bump := Tx([coin(1)], 2_500, outputs=2))
            wait(lambda: group.builder.holds(bump), "the bump")
            if happens(lambda: fee_at(group.builder, rungs), 10):
                return f"the wallet's committed bump of 2,500 sat was replaced by a rung of {fee_at(group.builder, rungs):,} of the ladder that it ended"
    return None
