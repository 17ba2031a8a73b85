"""Wallets that leave a timed close with their node, and replace it with each new state of the channel."""

import itertools
from collections.abc import Iterator

from network import failed
from txs import Built, Coin, short
from watching import Watchers, outpoint


class Closers(Watchers):
    def __init__(self, *args: object, series: str = "a") -> None:
        """Wallets of different accounts may share a `series`, and so the names of their slots."""
        super().__init__(*args)
        self.slots = map(f"{series} {{}}".format, itertools.count())

    def state(self, funding: Coin, funds: Coin, sequence: int, lock: int) -> list[Built]:
        """A commitment, which may pay for itself, and one or three rungs that are locked until that height."""
        commitment = Built([funding], self.rng.choice([0, 1000]), outputs=2, version=3, anchor=True, pad=sequence)
        fee = int(2 * self.rate() * 330)
        return [commitment, *(Built([commitment.anchor, funds], fee << rung, version=3, locktime=lock) for rung in range(self.rng.choice([1, 1, 3])))]

    def arm_state(self, n: int, slot: str, sequence: int, txs: list[Built]) -> bool | None:
        self.note(*txs)
        t, (commitment, *rungs), funding = self.log.now(), [tx.hex for tx in txs], outpoint(txs[0].coins[0])
        if rungs[1:]:
            result = self.net.clients[n].ask("armladder", [commitment], rungs, 30, funding, None, None, None, None, slot, sequence)
        else:
            result = self.net.clients[n].ask("armpackage", [commitment, *rungs], funding, None, None, None, None, slot, sequence)
        code = getattr(result, "code", None)
        if failed(result):
            ok, detail = False if code in (-8, "down") or (code == -28 and n == self.net.gateway) else None, result.message
        else:
            ok, detail = result["package_msg"] == "success", result["package_msg"]
        if ok:
            self.net.acknowledged(n)
        self.log.write("slot", t, n=n, slot=slot, sequence=sequence, txs=[tx.id for tx in txs], ok=ok, code=code, detail=detail[:200])
        return ok

    def list_slot(self, n: int, slot: str, funding: Coin) -> None:
        t, listed = self.log.now(), self.net.clients[n].ask("listarmed", outpoint(funding))
        if not failed(listed):
            rows = [[entry.get("sequence"), short(entry["txids"][0])] for entry in listed["armed"] if entry.get("slot") == slot]
            self.log.write("slot-listing", t, n=n, slot=slot, rows=rows)

    def timed_close(self) -> Iterator[float]:
        """New states race the old one's lock. Now and then an old one is sent again. The channel's justice has no slot, and must stay."""
        rng, n, funding, funds, slot = self.rng, self.node(), self.coin(), self.coin(), next(self.slots)
        revoked, first, states = Built([funding], 700, outputs=3), rng.randrange(1, 30), {}
        justice = Built([revoked.out()], rate=self.rate())
        self.arm(n, [revoked], [justice], names_funding=True)
        for sequence in range(first, first + rng.randint(2, 7)):
            if (height := self.height(n)) is not None:
                states[sequence] = self.state(funding, funds, sequence, height + rng.choice([1, 2, 2, 4, 8]))
                if self.arm_state(n, slot, sequence, states[sequence]) is None and rng.random() < 0.5:
                    self.arm_state(n, slot, sequence, states[sequence])
            yield rng.choice([0, 0.1, 1, 3, 6])
            if states and rng.random() < 0.4:
                self.arm_state(n, slot, *rng.choice(list(states.items())))
            self.list_slot(n, slot, funding)
        yield from self.watch(n, [justice], [0, 5])
