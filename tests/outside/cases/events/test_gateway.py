import time

from ferro import Tx, coin
from harness import happens, need, promise, wait
from members import Group, listen
from verdicts import case


def last_event_of_a_confirmed_package(has_rival):
    """A follower is cut off just before the block. Its one remaining peer may then bring it a rival."""
    with Group(relays=4) as group:
        peer, (leader, follower, late) = group.others[1], group.leader_first()
        peer.kill(), peer.start(addnode=[late], published=[]).reaches(1)
        package, events = Tx([coin(0)], 1_000), listen(group.gateway)

        def told():
            return [it["event"] for it in events if it["event"] not in ("delivered", "builder-refused")]
        group.gateway.accept(package)
        wait(lambda: peer.holds(package), "the package to spread")
        group.cut([late], group.net.nodes)
        group.block(package, at=[leader, follower])
        wait(lambda: "confirmed" in told(), "the confirmation")
        if has_rival:
            peer.accept(Tx([coin(0)], 5_000))
        time.sleep(3)
        group.cut([late], group.net.nodes, False)
        late.reaches(2), group.leader_first()
        need(all(it.getpackagestatus(package.txid)["state"] == "confirmed" for it in [*group.members, group.gateway]), "it did not confirm")
        happens(lambda: told()[-1] in ("confirmed", "missed"), 4)
        return told()


@case
def gateways_last_event_is_not_a_late_members_word():
    need(last_event_of_a_confirmed_package(False)[-1] == "confirmed", "the stream ended wrongly with no rival")
    told = last_event_of_a_confirmed_package(True)
    promise(told[-1] in ("confirmed", "missed"), f"it is confirmed at every member, and the gateway has told {told}")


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
