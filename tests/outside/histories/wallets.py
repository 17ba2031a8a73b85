"""What the wallets and their rivals do."""

import random
import threading
import time

from ferro import GENESIS, Tx, coin
from network import Network
from nodes import RIVALS, outcome, spawn


class Story:
    """The coins of one wallet's channel, and all that was done with them. Its wallet's calls never overlap."""

    def __init__(self, n, home, life):
        self.n, self.home, self.life, self.coins, self.calls, self.hidden, self.rivals = n, home, life, [], [], [], []
        self.lock = threading.Lock()


class Wallets(Network):
    def fresh(self):
        return coin(next(self.coins))

    def tx(self, s, inputs, fee, **shape):
        tx = Tx(inputs, int(fee), **shape)
        tx.shape, tx.story = shape, s
        with self.lock:
            if tx.txid not in self.txs:
                self.txs[tx.txid] = tx
                self.log("tx", id=tx.txid, ins=[c[:2] for c in inputs], fee=tx.fee, vsize=tx.vsize, size=tx.size, story=s and s.n, shape=shape)
        return self.txs[tx.txid]

    def is_dead(self, txid):
        if txid == GENESIS or txid in self.confirmed:
            return False
        return any(c[:2] in self.spent or self.is_dead(c.txid) for c in self.txs[txid].inputs)

    def is_open(self, tx):
        return tx.txid not in self.confirmed and not self.is_dead(tx.txid)

    def lineage(self, txs, confirmed=None):
        """They and their unconfirmed ancestors, parents first."""
        found, confirmed = {}, self.confirmed if confirmed is None else confirmed

        def visit(txid):
            if txid != GENESIS and txid not in confirmed and txid not in found:
                [visit(c.txid) for c in self.txs[txid].inputs]
                found[txid] = self.txs[txid]

        [visit(tx.txid) for tx in txs]
        return list(found.values())

    def send(self, s, node, method, txs=(), rungs=(), **more):
        hexes, children, funding = [tx.hex for tx in txs], [tx.hex for tx in rungs], more.get("funding")
        funding = funding and dict(txid=funding[0], vout=funding[1])
        points = [dict(txid=t, vout=v) for t, v in more.get("points", ())]
        if rungs and "rung_is_goal" not in more:  # By the first rung, so that the copies of a ladder agree.
            more["rung_is_goal"] = int(rungs[0].txid[:4], 16) / 65536 < self.o["rung_is_goal"]
        option = [0, True] * bool(more.get("rung_is_goal"))
        params = dict(
            submitpackage=[hexes, 0],
            sendrawtransaction=hexes[:1] + [0],
            submitladder=[hexes, children, more.get("deadline")] + option,
            armpackage=[hexes, funding],
            armladder=[hexes, children, more.get("blocks"), funding] + option,
            abandonarmed=[funding],
            abandonpackage=[more.get("txid")],
            watchoutpoints=[points],
            unwatchoutpoints=[points],
        )[method]
        for _ in range(3):
            with self.lock:
                if node in self.closed:
                    return None
                self.in_flight[node] += 1
            t0 = self.now()
            reply = self.p[node].batch([(method, *params)], 40)[0]
            self.log(
                "call", t0=t0, node=node, method=method, txs=[tx.txid for tx in txs], rungs=[tx.txid for tx in rungs], story=s and s.n, reply=reply, **more
            )
            with self.lock:
                self.in_flight[node] -= 1
            if outcome(reply) != "doubt" or random.random() < 0.3:
                break
            time.sleep(0.3)
        call = dict(node=node, method=method, txs=list(txs), rungs=list(rungs), more=more, reply=reply)
        if s and (txs or rungs) and outcome(reply) != "no":
            self.all_calls.append(call)
            if node == s.home:
                s.calls.append(call)
        if s and node == s.home and (txs or rungs or "txid" in more):
            self.look(node, [more.get("txid") or (list(txs) + list(rungs))[-1].txid])
        return call

    def rate(self, r):
        return r.choice([r.uniform(1.5, 5), self.level * r.uniform(0.5, 0.9), self.level * r.uniform(0.6, 1.1), self.level * r.uniform(1, 3)])

    def base(self, s, r):
        """A coin to build on: a new one, or one that the story has used or made."""
        live = [c for c in s.coins[-30:] if c[:2] not in self.spent and not self.is_dead(c.txid) and c.value > 5_000_000]
        if live and r.random() < 0.6:
            return r.choice(live)
        s.coins.append(self.fresh())
        return s.coins[-1]

    def fee_coin(self, s, r, taken):
        old = [c for c in s.coins[-30:] if c.txid == GENESIS and c[:2] not in self.spent and c not in taken]
        if old and r.random() < 0.2:
            return r.choice(old)
        s.coins.append(self.fresh())
        return s.coins[-1]

    def open_call(self, s, r):
        calls = [c for c in s.calls[-8:] if any(self.is_open(tx) for tx in c["txs"] + c["rungs"])]
        return r.choice(calls) if calls else None

    def parent(self, s, r, fee=None):
        tx = self.tx(
            s,
            [self.base(s, r)],
            r.choice([0, r.randrange(100), 160 * self.rate(r)]) if fee is None else fee,
            outputs=2,
            anchor=True,
            version=r.choice([2, 2, 2, 3]),
        )
        s.coins.append(tx.out(0))
        return tx

    def rungs(self, s, r, inputs, start, **shape):
        fees = [int(start)]
        for _ in range(r.choice([3, 8, 12, 12] if self.o["step"] > 1.3 else [12, 40]) - 1):
            fees.append(int(fees[-1] * self.o["step"]) + 700)
        return [self.tx(s, inputs, fee, **shape) for fee in fees if fee < sum(c.value for c in inputs) - 10_000]

    def do_package(self, s, r):
        p = self.parent(s, r)
        v = p.shape["version"]
        txs = [p, self.tx(s, [p.anchor, self.fee_coin(s, r, p.inputs)], 310 * self.rate(r), version=v)]
        if v == 2 and r.random() < 0.4:
            txs.append(self.tx(s, [r.choice([p.out(1), txs[1].out(0)])], 110 * self.rate(r)))
        s.coins.append(txs[-1].out(0))
        if r.random() < 0.2:
            [self.send(s, s.home, "sendrawtransaction", [tx]) for tx in txs]
        else:
            self.send(s, s.home, "submitpackage", r.sample(txs, len(txs)))

    def do_payment(self, s, r):
        tx = self.tx(s, [self.base(s, r)], 141 * self.rate(r), outputs=2)
        s.coins.append(tx.out(1))
        self.send(s, s.home, "sendrawtransaction", [tx])

    def do_chain(self, s, r):
        if call := self.open_call(s, r):
            tx = r.choice(call["txs"] + call["rungs"][:1])
            for _ in range(r.choice([1, 1, 2, 4])):
                if tx.out(0).value > 1_000_000:
                    tx = self.tx(s, [tx.out(0)], 110 * self.rate(r), version=tx.shape.get("version", 2))
                    self.send(s, s.home, r.choice(["sendrawtransaction", "submitpackage"]), [tx])

    def pay_quote(self, s, r, node, method, others, make, fee):
        for _ in range(2):
            tx = make(fee)
            call = self.send(s, node, method, others + [tx])
            reply = call["reply"] if call else {}
            refusal = reply["result"].get("refusal") if isinstance(reply.get("result"), dict) else reply.get("error", {}).get("data")
            if not (refusal or {}).get("shortfall_sat") or fee + refusal["shortfall_sat"] > 400_000:
                break
            fee += refusal["shortfall_sat"] + r.choice([0, 0, 500])
        return tx

    def do_bump(self, s, r):
        if call := self.open_call(s, r):
            old = r.choice([tx for tx in call["txs"] + call["rungs"][:1] if self.is_open(tx)] or call["txs"] + call["rungs"])
            inputs = r.choice(
                [old.inputs] * 3 + [old.inputs + [self.fee_coin(s, r, old.inputs)], old.inputs[:1] + [self.fee_coin(s, r, old.inputs)], old.inputs[-1:]]
            )
            if sum(c.value for c in inputs) < old.fee + 1_000_000:
                return
            others = self.lineage([self.txs[c.txid] for c in inputs if c.txid != GENESIS])
            others = [tx for tx in others if tx in call["txs"]] * (r.random() < 0.7)
            fee = old.fee + r.randrange(400, 2500)
            if r.random() < 0.2 and "ladder" not in self.o["without"]:
                self.send(s, s.home, "submitladder", others, self.rungs(s, r, inputs, fee, **old.shape), deadline=self.height + r.choice([5, 9, 500]))
            else:
                method = "sendrawtransaction" if not others and r.random() < 0.5 else "submitpackage"
                self.pay_quote(s, r, s.home, method, others, lambda fee: self.tx(s, inputs, fee, **old.shape), fee)

    def do_ladder(self, s, r):
        p = self.parent(s, r, r.randrange(50))
        rungs = self.rungs(s, r, [p.anchor, self.fee_coin(s, r, p.inputs)], r.randrange(320, 900), version=p.shape["version"])
        deadline = self.height + r.choice([4, 6, 9, 15, 500, 500])
        self.send(s, s.home, "submitladder", [p], rungs, deadline=deadline)
        if r.random() < 0.15:
            self.send(s, r.choice(self.homes), "submitladder", [p], rungs, deadline=deadline)

    def do_arm(self, s, r):
        cheat = self.parent(s, r, 160 * self.level * r.uniform(0.7, 4))
        funding = r.choice([cheat.inputs[0][:2]] * 3 + [None])
        shape = r.choice([{}, {}, {}, dict(sequence=r.randint(1, 4)), dict(locktime=self.height + r.randint(1, 8))])
        shape["version"] = cheat.shape["version"]
        inputs = [cheat.out(1)] + [self.fee_coin(s, r, cheat.inputs)] * (r.random() < 0.3)
        if r.random() < 0.7:
            self.send(s, s.home, "watchoutpoints", points=[cheat.inputs[0][:2], cheat.out(1)[:2]])
        if r.random() < 0.5:
            self.send(s, s.home, "armladder", [], self.rungs(s, r, inputs, r.randrange(200, 700), **shape), blocks=r.choice([6, 10, 300]), funding=funding)
        else:
            txs = [self.tx(s, inputs, 150 * self.rate(r), **shape)]
            txs += [self.tx(s, [txs[0].out(0)], 110 * self.rate(r))] if shape["version"] == 2 and r.random() < 0.3 else []
            self.send(s, s.home, "armpackage", txs, funding=funding)
        s.hidden.append(cheat)
        s.life += 2

    def do_tall(self, s, r):
        """A ladder for two parents at once, or one whose upper rungs add a coin."""
        ps = [self.parent(s, r, r.randrange(50))]
        v = ps[0].shape["version"]
        if v == 2 and r.random() < 0.4:
            s.coins.append(self.fresh())
            ps.append(self.tx(s, s.coins[-1:], r.randrange(50), outputs=2, anchor=True, version=2))
        inputs = [p.anchor for p in ps] + [self.fee_coin(s, r, [c for p in ps for c in p.inputs])]
        rungs = self.rungs(s, r, inputs, r.randrange(520, 900), version=v)
        if r.random() < 0.7:
            k, more = r.randrange(1, len(rungs)), self.fee_coin(s, r, inputs + [c for p in ps for c in p.inputs])
            rungs[k:] = [self.tx(s, inputs + [more], tx.fee, version=v) for tx in rungs[k:]]
        self.send(s, s.home, "submitladder", ps, rungs, deadline=self.height + r.choice([4, 6, 9, 15, 500]))

    def do_channel(self, s, r):
        """Several revoked states of one channel, each with a justice for each of its outputs."""
        s.coins.append(funding := self.fresh())
        v = r.choice([2, 2, 3])
        self.send(s, s.home, "watchoutpoints", points=[funding[:2]])
        for k in range(r.choice([1, 2, 3])):
            cheat = self.tx(s, [funding], 160 * self.level * r.uniform(0.3, 1.5) * 3**k, outputs=2, anchor=True, version=v)
            for out in range(r.choice([1, 2])):
                shape = dict(r.choice([{}, {}, dict(sequence=1)]), version=v)
                self.send(
                    s,
                    s.home,
                    "armladder",
                    [],
                    self.rungs(s, r, [cheat.out(out)], r.randrange(200, 700), **shape),
                    blocks=r.choice([4, 6, 10, 300]),
                    funding=funding[:2],
                )
            s.hidden.append(cheat)
            s.life += 2

    def do_redate(self, s, r):
        """The same ladder with another deadline, or with another budget."""
        calls = [c for c in s.calls[-8:] if c["rungs"] and any(self.is_open(tx) for tx in c["rungs"])]
        if calls:
            c = r.choice(calls)
            more = dict(c["more"])
            more.update(dict(deadline=self.height + r.choice([4, 9, 500])) if "deadline" in more else dict(blocks=r.choice([4, 10, 300])))
            more["rung_is_goal"] = r.random() < self.o["rung_is_goal"] / 2
            self.send(s, s.home, c["method"], c["txs"], c["rungs"], **more)

    def do_online(self, s, r):
        """A wallet comes back, and sends its own justice, or an armed one's first rung."""
        calls = [c for c in s.calls[-8:] if c["method"] == "armladder" and self.is_open(c["rungs"][0])]
        if calls:
            old = r.choice(calls)["rungs"][0]
            others = self.lineage([old])[:-1] * (r.random() < 0.5)
            self.pay_quote(s, r, s.home, "submitpackage", others, lambda fee: self.tx(s, old.inputs, fee, **old.shape), old.fee + r.choice([0, 900, 5000]))

    def do_web(self, s, r):
        """A package of any shape."""
        txs, free = [], []
        for k in range(r.randint(3, 7)):
            ins = [free.pop(r.randrange(len(free))) for _ in range(min(len(free), r.choice([1, 1, 2])))]
            if not ins or r.random() < 0.5:
                s.coins.append(self.fresh()), ins.append(s.coins[-1])
            txs.append(self.tx(s, ins, r.choice([0, 200 * self.rate(r), 400 * self.rate(r)]) + 500 * (k > 1), outputs=3))
            free += [txs[-1].out(1), txs[-1].out(2)]
        s.coins.append(txs[-1].out(0))
        self.send(s, s.home, "submitpackage", r.sample(txs, len(txs)))

    def do_stage(self, s, r):
        """A ladder with a parent and a grandparent, armed or not."""
        s.coins.append(funding := self.fresh())
        top = self.tx(s, [funding], 160 * self.level * r.uniform(0.1, 3), outputs=2, anchor=True, version=2)
        mid = self.tx(s, [top.out(1)], r.randrange(50), outputs=2, anchor=True, version=2)
        rungs = self.rungs(s, r, [mid.anchor, self.fee_coin(s, r, [funding])], r.randrange(520, 900), version=2)
        if r.random() < 0.6:
            self.send(s, s.home, "armladder", [mid], rungs, blocks=r.choice([6, 10, 300]), funding=funding[:2])
            s.hidden.append(top)
            s.life += 2
        else:
            self.send(s, s.home, "submitladder", [top, mid], rungs, deadline=self.height + r.choice([4, 6, 9, 15, 500]))

    def do_side(self, s, r):
        """A ladder with a side member, which has a coin of its own."""
        s.coins += [self.fresh(), self.fresh(), self.fresh()]
        p = self.tx(s, s.coins[-3:-2], r.randrange(50), outputs=2, anchor=True, version=2)
        side = self.tx(s, [p.out(1), s.coins[-2]], 180 * r.choice([2, self.rate(r)]))
        rungs = self.rungs(s, r, [p.anchor, s.coins[-1]], r.randrange(520, 900), version=2)
        self.send(s, s.home, "submitladder", [p, side], rungs, deadline=self.height + r.choice([4, 6, 9, 15, 500]))

    def do_shared(self, s, r):
        """Three ladders on one parent, and then a rival of that parent."""
        s.coins.append(funding := self.fresh())
        p = self.tx(s, [funding], r.randrange(50), outputs=2, anchor=True, version=2)
        for output in p.out(0), p.out(1), p.anchor:
            rungs = self.rungs(s, r, [output, self.fresh()], r.randrange(520, 900), version=2)
            self.send(s, s.home, "submitladder", [p], rungs, deadline=self.height + r.choice([15, 500, 500]))
        own, builder = self.fresh(), r.choice(RIVALS)
        rival = self.pay_quote(s, r, builder, "submitpackage", [], lambda fee: self.tx(s, [funding, own], fee, pad=2500), int(1350 * self.level))
        self.send(s, builder, "abandonpackage", txid=rival.txid)

    def publish(self, s, r, txs):
        builder = r.choice(RIVALS)
        if r.random() < 0.04:
            return self.mine(builder, txs)
        if txs and self.send(s, builder, "submitpackage", txs):
            self.send(s, builder, "abandonpackage", txid=txs[-1].txid)

    def do_cheat(self, s, r):
        if s.hidden:
            self.publish(s, r, self.lineage([s.hidden.pop(r.randrange(len(s.hidden)))]))

    def do_rival(self, s, r):
        """A double spend, with a coin of the rival's own through which it can be withdrawn."""
        if call := self.open_call(s, r):
            victim, own, builder = r.choice(call["txs"] + call["rungs"][:1]), self.fresh(), r.choice(RIVALS)
            target = r.choice(victim.inputs)
            others = self.lineage([self.txs[target.txid]]) if target.txid != GENESIS else []
            shape = dict(version=others[-1].shape.get("version", 2) if others else 2, pad=r.choice([0, 700, 700] + [2500] * (not others)))
            fee = (200 + shape["pad"]) * self.level * r.uniform(0.5, 0.9)
            if r.random() < 0.04:
                return self.mine(builder, others + [self.tx(s, [target, own], fee, **shape)])
            rival = self.pay_quote(s, r, builder, "submitpackage", others, lambda fee: self.tx(s, [target, own], fee, **shape), int(fee))
            self.send(s, builder, "abandonpackage", txid=rival.txid)
            s.rivals.append(rival)
            s.life += 1

    def do_cycle(self, s, r):
        if s.rivals and self.is_open(rival := s.rivals.pop()):
            self.publish(s, r, [self.tx(s, rival.inputs[1:], rival.fee + 3_000)])

    def do_pin(self, s, r):
        """A partner hangs a sibling, or a whole cluster, on a parent."""
        if (call := self.open_call(s, r)) and (parents := [tx for tx in call["txs"] if tx.shape.get("anchor")]):
            p, builder = r.choice(parents), r.choice(RIVALS)
            if p.shape["version"] == 3:
                pin = self.pay_quote(
                    s, r, builder, "submitpackage", [p], lambda fee: self.tx(s, [p.out(1), coin(10**6 + fee)], fee, version=3, pad=700), int(600 * self.level)
                )
                s.rivals.append(pin)
                return self.send(s, builder, "abandonpackage", txid=pin.txid)
            txs = [self.tx(s, [p.out(1), self.fresh()], 300 * self.level)]
            for _ in range(r.choice([61, 62])):
                txs.append(self.tx(s, [txs[-1].out(0)], 110 * self.level * 0.6))
            s.rivals.append(txs[0]), self.publish(s, r, [p] + txs)

    def do_sweep(self, s, r):
        """A locked spend of something that has just confirmed, which a reorganization makes too early."""
        if coins := [c for c in s.coins[-30:] if c.txid in self.confirmed and c[:2] not in self.spent and c.value > 5_000_000]:
            tx = self.tx(s, coins[-1:], 110 * self.rate(r), **r.choice([dict(sequence=1), dict(locktime=self.height), dict(version=3), {}]))
            self.send(s, s.home, r.choice(["submitpackage", "sendrawtransaction", "armpackage"]), [tx])

    def do_elsewhere(self, s, r):
        if call := self.open_call(s, r):
            self.send(s, r.choice(self.homes), call["method"], call["txs"], call["rungs"], **call["more"])

    def do_abandon(self, s, r):
        if call := self.open_call(s, r) or (s.calls and r.choice(s.calls[-5:])):
            if call["more"].get("funding") and r.random() < 0.6:
                self.send(s, s.home, "abandonarmed", funding=call["more"]["funding"])
            else:
                self.send(s, s.home, "abandonpackage", txid=r.choice(call["txs"] + r.sample(call["rungs"], len(call["rungs"][:1]))).txid)

    def do_repeat(self, s, r):
        if s.calls:
            call = r.choice(s.calls[-5:])
            method = call["method"]
            if len(call["txs"]) == 1 and method in ("sendrawtransaction", "submitpackage"):
                method = r.choice([method, "sendrawtransaction", "submitpackage"])
            self.send(s, s.home, method, call["txs"], call["rungs"], **call["more"])

    def do_watch(self, s, r):
        if s.coins:
            self.send(s, s.home, r.choice(["watchoutpoints"] * 4 + ["unwatchoutpoints"]), points=[r.choice(s.coins[-10:])[:2]])

    def wallet(self, r):
        first = dict(package=4, payment=2, ladder=3, arm=3)
        later = dict(package=1, payment=1, ladder=0.5, arm=0.5, chain=2, bump=4, rival=3, abandon=2, repeat=2, watch=1, pin=0.6, sweep=1, elsewhere=0.5)
        if self.o["wide"]:
            first.update(tall=2, channel=2, web=7, stage=7), later.update(web=0.7, stage=0.7, tall=0.7, channel=0.5, redate=1.5, online=1)
            first.update(side=3, shared=2)
        while self.loaded:
            time.sleep(r.expovariate(1 / self.o["think"]))
            with self.lock:
                self.active = [s for s in self.active if s.life > 0]
                if r.random() < self.o["hot"]:
                    s = r.choice(self.stories[: len(self.homes)])
                elif len(self.active) < 10:
                    s = Story(len(self.stories), r.choice(self.homes), r.choice([1, 1, 2, 3, 4, 6]))
                    self.stories.append(s), self.active.append(s)
                else:
                    s = r.choice(self.active)
            if s.lock.acquire(False):
                weights = {**later, "cheat": 10 * bool(s.hidden), "cycle": 8 * bool(s.rivals)} if s.calls else first
                weights = {k: w for k, w in weights.items() if k not in self.o["without"].split(",") and k in (self.o["only"] or k).split(",")}
                s.life -= 1
                self.threads.append(spawn(self.step, s, random.Random(r.random()), weights))

    def step(self, s, r, weights):
        try:
            if sum(weights.values()):
                getattr(self, "do_" + r.choices(list(weights), list(weights.values()))[0])(s, r)
        finally:
            s.lock.release()

    def filler(self, r):
        def send(builder, txs):
            self.p[builder].batch([call for tx in txs for call in (("submitpackage", [tx.hex], 0), ("abandonpackage", tx.txid))], 30)

        while self.loaded and self.o["filler"]:
            self.level = min(40, max(6, self.level * r.uniform(0.96, 1.043)))
            size = self.o["block"] * self.o["filler"] * 0.5 / self.o["gap"] / 5
            txs = [self.tx(None, [self.fresh()], size * self.level * r.uniform(0.8, 1.6), pad=int(size) - 110) for _ in range(5)]
            self.threads.append(spawn(send, r.choice(RIVALS), txs))
            time.sleep(0.5)
