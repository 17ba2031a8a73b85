"""A gateway's last event on a package, when the one member that told it is no longer heard."""
import time

from fault_cases import Group, listen
from harness import CASES, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of the imported file


def events_after_a_lone_rival(then):
    """A follower is cut off, and its one remaining peer brings it a rival. Returns what the gateway has told in the end."""
    with Group(relays=4) as group:
        peer, late = group.others[1], group.leader_first()[2]
        peer.kill(), peer.start(addnode=[late], published=[]).reaches(1)
        package, events = Tx([coin(0)], 1_000), listen(group.gateway)

        def told():
            return [it["event"] for it in events if it["event"] not in ("delivered", "builder-refused")]
        group.gateway.accept(package)
        wait(lambda: peer.holds(package), "the package to spread")
        group.cut([late], group.net.nodes)
        peer.accept(Tx([coin(0), coin(1)], 5_000))
        need(happens(lambda: "displaced" in told(), 3), "the rival was not told")
        time.sleep(3)
        then(peer, late, package)
        need(group.gateway.getpackagestatus(package.txid)["state"] == "pooled", "the others have lost the package")
        time.sleep(4)
        return told()


@case
def gateway_passes_on_what_an_unheard_member_takes_back():
    def replace_the_rival(peer, late, package):
        peer.accept(Tx([coin(1)], 20_000))
        wait(lambda: late.holds(package), "the package to be restored")
    told = events_after_a_lone_rival(replace_the_rival)
    promise([it for it in told if it != "missed"][-1] == "restored", f"it is pooled at every member, and the gateway has told {told}")


@case
def gateway_says_missed_if_a_member_dies_with_the_last_word():
    told = events_after_a_lone_rival(lambda peer, late, package: late.kill())
    promise(told[-1] == "missed", f"it is pooled at every member that is up, and the gateway has told {told}")


if __name__ == "__main__":
    run_cases()
