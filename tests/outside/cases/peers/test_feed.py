"""Two builders that cannot reach each other, and are joined only by relays that follow one or the other."""
import time
from types import SimpleNamespace

from ferro import Tx, coin
from harness import Net, free_port, happens, need, promise, spawn
from verdicts import case

NO_FEED = "[gossip]\nfeed = false\n"
FEEDS_SETTLE_S = 20
# One each second, so that no single pool sync can bring them all in time.
COUNT = 16


def late_beyond_the_relays(is_payment: bool, settings: str) -> int:
    """Each side's way to the other side's builder is broken, and every link of the line is sound."""
    with Net(builders=2, relays=4) as (near, far, first, second, third, fourth):
        sides = [(far, {near: [first], first: [near], second: [first, third]}),
                 (near, {far: [fourth], fourth: [far], third: [fourth]})]
        for other, links in sides:
            published = [SimpleNamespace(id=it.id, port=free_port()) if it is other else it for it in (near, far)]
            for node, peers in links.items():
                node.start(addnode=peers, published=published, settings=settings)
        near.is_declared_ready()
        far.is_declared_ready()
        near.mine()
        for node in first, second, third, fourth, far:
            node.reaches(1, 60)
        time.sleep(FEEDS_SETTLE_S)
        txs, in_time, watchers = [Tx([coin(n)], 1_000) for n in range(COUNT)], [], []
        for tx in txs:
            if is_payment:
                first.sendrawtransaction(tx.hex)
            else:
                near.accept(tx)
            watchers.append(spawn(lambda tx: in_time.append(happens(lambda: far.holds(tx), 10, 0.2)), tx))
            time.sleep(1)
        for watcher in watchers:
            watcher.join()
        need(all(map(near.holds, txs)), "the near builder lacks some")
        return COUNT - sum(in_time)


@case
def payments_cross_from_one_builders_feed_to_anothers() -> None:
    need((late := late_beyond_the_relays(True, NO_FEED)) == 0, f"control: {late} were late without the feed")
    promise((late := late_beyond_the_relays(True, "")) == 0, f"{late} of {COUNT} took over 10 s to the far builder")


@case
def builders_packages_cross_from_its_feed_to_anothers() -> None:
    need((late := late_beyond_the_relays(False, NO_FEED)) == 0, f"control: {late} were late without the feed")
    promise((late := late_beyond_the_relays(False, "")) == 0, f"{late} of {COUNT} took over 10 s to the far builder")
