"""Wallets that have a node watch their funding outputs, leave their justice transactions with it, and are then cheated."""

import time

from network import AUDIT, failed
from observe import spend_row
from txs import ADDRESS, Built, short
from wallets import Wallets

PAGE = 200


def outpoint(coin):
    return {"txid": coin.txid, "vout": coin.vout}


class Watchers(Wallets):
    def __init__(self, *args):
        super().__init__(*args)
        self.cheated = []

    def set_watch(self, n, coin, method="watchoutpoints"):
        t = self.log.now()
        result = self.net.clients[n].ask(method, [outpoint(coin)])
        if not failed(result):
            self.net.acknowledged(n)
        self.log.write(method, t, n=n, vout=coin.vout, ok=not failed(result) or None, code=getattr(result, "code", None))

    def arm(self, n, awaited, txs, rungs=(), names_funding=False):
        self.note(*awaited, *txs, *rungs)
        t, client, hexes, more = self.log.now(), self.net.clients[n], [tx.hex for tx in txs], {"awaited": [tx.id for tx in awaited]}
        funding = [outpoint(tx.coins[0]) for tx in awaited if names_funding or self.rng.random() < 0.5]
        if rungs:
            more.update(rungs=[rung.wid for rung in rungs], blocks=self.rng.choice([3, 4, 30]))
            return self.outcome(n, t, "arm", txs, client.ask("armladder", hexes, [rung.hex for rung in rungs], more["blocks"], *funding), **more)
        return self.outcome(n, t, "arm", txs, client.ask("armpackage", hexes, *funding), **more)

    def arm_against(self, n, cheat):
        """Arms a claim, a claim that must wait some blocks, or a ladder. Returns what to ask about."""
        kind = self.rng.random()
        if kind < 0.7:
            claim = Built([cheat.out()], rate=2 * self.rate(), **({"sequence": self.rng.randint(1, 3)} if kind < 0.25 else {}))
            self.arm(n, [cheat], [claim])
            return claim
        parent, funds, fee = Built([cheat.out()], 0, anchor=True), self.coin(), int(self.rate() * 700)
        rungs = [Built([parent.anchor, funds], fee << rung) for rung in range(4)]
        self.arm(n, [cheat], [parent], rungs)
        return rungs[0]

    def publish(self, cheat):
        """Through some node's pool, or now and then straight into a block."""
        self.cheated.append(cheat)
        if self.rng.random() < 0.97:
            self.package(self.node(True), cheat)
        else:
            t, builder = self.log.now(), self.rng.choice(self.net.builders)
            self.note(cheat)
            result = self.net.clients[builder].ask("generateblock", ADDRESS, [cheat.hex])
            self.log.write("mine", t, n=builder, block=None if failed(result) else short(result["hash"]), txs=[cheat.wid], error=None)

    # Scripts

    def cheat(self):
        """A channel has two revoked states, and an honest close. One or two of those are published, before or after the wallet's calls."""
        rng, n, funding = self.rng, self.node(), self.coin()
        fee = int(self.rate() * 200)
        states = [Built([funding], fee * factor, outputs=2) for factor in rng.sample([1, 4, 40], 3)]
        if is_late := rng.random() < 0.2:
            self.publish(states[0])
            yield rng.uniform(0, 8)
        self.set_watch(n, funding)
        claims = [self.arm_against(n, state) for state in states[:2]]
        yield from self.watch(n, claims, [0, rng.uniform(0, 8)])
        if rng.random() < 0.1:
            self.set_watch(n, funding, "unwatchoutpoints")
            self.abandon(n, claims[0])
        for state in rng.sample(states, 0 if is_late else rng.choice([0, 1, 1, 1, 2])):
            self.publish(state)
            yield rng.choice([0, 1])
        yield from self.watch(n, claims, [0.5, 2, 6, 6])

    def disarm(self):
        """A channel's claims are listed and abandoned by its funding output. One that had fired must go on, and no other may fire."""
        n, funding = self.node(), self.coin()
        states = [Built([funding], fee, outputs=2) for fee in (2000, 3000)]
        claims, client = [Built([state.out()], rate=self.rate()) for state in states], self.net.clients[n]
        for state, claim in zip(states, claims, strict=True):
            self.arm(n, [state], [claim], names_funding=True)
        yield self.rng.uniform(0, 8)
        t, listed = self.log.now(), client.ask("listarmed", outpoint(funding))
        if not failed(listed):
            self.log.write("armed", t, n=n, claims=[claim.id for claim in claims], listed=[short(entry["txids"][0]) for entry in listed["armed"]])
        ending, is_early = claims, self.rng.random() < 0.5
        if is_early:
            self.publish(states[0])
            yield self.rng.choice([0.05, 0.3, 1])
            status = client.ask("getpackagestatus", claims[0].txid)
            ending = claims if failed(status) or status["state"] == "armed" or status["may_be_stale"] else claims[1:]
        for _ in range(3):
            t, result = self.log.now(), client.ask("abandonarmed", outpoint(funding))
            is_done = not failed(result) or (result.data or {}).get("committed")
            for claim in ending:
                may_have_fired = is_early and claim is claims[0]
                self.log.write("abandon", t, n=n, id=claim.id, ok=(is_done and not may_have_fired) or None, code=getattr(result, "code", None))
            if is_done:
                break
        if not is_early:
            self.publish(states[0])
        yield from self.watch(n, claims, [0.5, 6])

    def sweep(self):
        """A transaction that is armed before its lock time."""
        n = self.node()
        if (height := self.height(n)) is not None:
            self.arm(n, [], [tx := Built([self.coin()], rate=2 * self.rate(), locktime=height + self.rng.choice([1, 2, 4, 10_000]))])
            yield from self.watch(n, [tx])

    # Following

    def follow(self, n):
        """Keeps one cursor, and takes it from member to member. Now and then it stays away, or starts afresh."""
        cursor, name = None, f"{n}/{next(self.counter)}"
        servers = [n] + self.net.backends * (n == self.net.gateway)
        while self.net.phase.value < AUDIT:
            time.sleep(self.rng.choice([0.3] * 20 + [10]))
            cursor = self.read_spends(self.rng.choice(servers), name, cursor if self.rng.random() < 0.98 else None)
        self.read_spends(n, name, cursor)
        for server in servers:
            self.read_spends(server, name, None)

    def read_spends(self, n, name, cursor):
        """`gettxspendingprevout` also shows a saved spend that is not pooled yet, as after a start. So each cheat's entry is read too."""
        cheats = self.cheated[-40:]
        frame = [("getbestblockhash",), ("gettxspendingprevout", [outpoint(coin) for coin in [cheat.coins[0] for cheat in cheats] or [self.coin()]])]
        while True:
            t = self.log.now()
            calls = [*(("getmempoolentry", cheat.txid) for cheat in cheats), *frame, ("listspends", cursor, {"limit": PAGE}), *frame]
            results = self.net.clients[n].batch(calls)
            entries, results = results[: len(cheats)], results[len(cheats) :]
            unpooled = [None, *(cheat.txid for cheat, entry in zip(cheats, entries, strict=True) if getattr(entry, "code", None) == -5)]
            if failed(page := results[2]):
                self.log.write("no-spends", t, n=n, code=page.code, detail=page.message)
                return cursor
            is_still = not failed(*results) and results[0] == results[3]
            pooled = [spend_row(spend) for spend in results[1] if spend.get("spendingtxid") not in unpooled and spend in results[4]] if is_still else []
            self.log.write(
                "spends",
                t,
                n=n,
                follower=name,
                afresh=cursor is None,
                tip=short(results[0]) if is_still else None,
                pooled=pooled,
                rows=[spend_row(spend) for spend in page["spends"]],
                more=page["more"],
                undone_above=page.get("undone_above"),
            )
            cursor = page["cursor"]
            if not page["more"]:
                return cursor
