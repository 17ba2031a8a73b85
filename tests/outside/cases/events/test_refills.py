import time

from common import need
from ferro import Gateway, Network, Tx, coin
from gateways import Listener, again, happens, healthy, large, leader_first, save_all, set_up
from verdicts import directly_asserting_case


@directly_asserting_case
def a_package_or_a_gap_is_told_during_a_refill():
    """docs/replication.md: `/events` tells each event, and "after `missed`, ask for the status of what you are waiting for"."""
    with Network(nodes=4, group=3) as (_, *nodes), Gateway(nodes, copies=2) as gateway:
        healthy(gateway)
        save_all(gateway, large(1_000, 440))
        listener, (leader, *_) = Listener(gateway), leader_first(nodes)
        leader.kill(), leader.wipe(), leader.start()
        for k in range(200):
            tx, heard = Tx([coin(k)], 1_000), len(listener.events)
            again(lambda: gateway.accept(tx))
            is_told = happens(lambda: any(tx.txid in txids or name == "missed" for name, txids in listener.events[heard:]), 3)
            assert is_told, "for 3 s the stream told neither of an acknowledged package nor of a gap"
        listener.close()


@directly_asserting_case
def the_last_event_is_not_taken_for_an_echo():
    """docs/replication.md: `/events` "tells each event once", and `missed` means that there may be a gap."""
    def told(pause):
        with Network(nodes=4, group=3) as (builder, *nodes), Gateway(nodes, copies=2) as gateway:
            healthy(gateway)
            tx, listener = Tx([coin(1)], 1_000), Listener(gateway)
            gateway.accept(tx)
            set_up(lambda: all(node.holds(tx) for node in nodes), "three pools")
            # Two rivals are cycled through the pools, and each passes another follower by.
            for at, absent in enumerate(leader_first(nodes)[1:]):
                rival, back = Tx([coin(1), coin(10 + at)], 5_000), Tx([coin(10 + at)], 9_000)
                present = [node for node in nodes if node is not absent]
                absent.setnetworkactive(False)
                builder.accept(rival), builder.abandonpackage(rival.txid)
                set_up(lambda: all(node.holds(rival) for node in present), "the rival")
                time.sleep(0.3)
                builder.accept(back)
                set_up(lambda: all(node.holds(tx) for node in present), "the restoration")
                absent.setnetworkactive(True)
                time.sleep(pause if at == 0 else 1.5)
                healthy(gateway)
            listener.close()
            return [name for name in listener.about(tx) if name in ("displaced", "restored", "missed")]
    need(told(11)[-1] == "restored", "control: 11 s apart, the second restoration was not told")
    events = told(1)
    assert events[-1] in ("restored", "missed"), f"it is pooled on all three nodes, and the stream told {events}"
