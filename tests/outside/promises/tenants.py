"""The customers of one provider. Each has an account, plays the wallets' scripts, and now and then tries its neighbour's records."""

import copy
import http.client
import json
import time
from collections.abc import Iterator

from network import ACCOUNTS, DONE, Client, Failed, Log, Network, basic, failed
from slots import Closers
from txs import Built, Coin, short
from wallets import Wallets
from watching import outpoint

OWN_SCRIPTS = {"rescue": 1, "payments": 1, "bumps": 1, "ladder": 1, "abandonment": 1, "bumped_sibling": 0.5, "cheat": 1, "disarm": 1}
SCRIPTS = {**OWN_SCRIPTS, "timed_close": 4, "labelled": 2, "neighbours": 3, "shared_ladder": 0.5}


class AccountClient(Client):
    def __init__(self, client: Client, account: str) -> None:
        super().__init__(client.address, client.authority)
        self.password = f"{account}:{ACCOUNTS[account]['password']}"

    def request(self, verb: str, path: str, body: str | None = None, timeout: float = 15, **_: object) -> tuple[int, bytes]:
        return super().request(verb, path, body, self.password, timeout)


class AccountLog:
    """Puts the account on each line. The refusals of an account with a small quota are no failures of its node, so they have their own kind."""

    def __init__(self, log: Log, account: str) -> None:
        self.log, self.account, self.now = log, account, log.now

    def write(self, kind: str, t: float | None = None, **fields: object) -> None:
        is_over_quota = kind == "submit" and fields["ok"] is False and fields.get("reason") == "storage-failed" and "quota_bytes" in ACCOUNTS[self.account]
        self.log.write("over-quota" if is_over_quota else kind, t, account=self.account, **fields)


class Tenant(Closers):
    def __init__(self, net: Network, log: Log, seed: int, first_coin: int, account: str, scripts: dict[str, float]) -> None:
        own = copy.copy(net)
        own.clients, own.profile = [AccountClient(client, account) for client in net.clients], {**net.profile, "scripts": scripts}
        super().__init__(own, AccountLog(log, account), seed, first_coin)
        self.operator, self.others = Wallets(net, log, seed, first_coin), []

    def node(self, direct: bool = False) -> int:
        while (n := super().node(direct)) not in self.net.hosts:
            pass
        return n

    def statuses(self, n: int, txids: list[str], close: bool = False) -> bool:
        """The operator's readings are judged as in any run, and the account's own by what is its."""
        if n in self.net.hosts:
            self.look(n, txids)
        return self.operator.statuses(n, txids, close)

    def look(self, n: int, txids: list[str]) -> None:
        t, rows = self.log.now(), []
        for txid, status in zip(txids, self.net.clients[n].batch([("getpackagestatus", txid) for txid in txids], timeout=30) if txids else (), strict=True):
            if not failed(status):
                rows.append({"id": short(txid), "state": status["state"], "label": status.get("label"), "stale": status["may_be_stale"]})
            elif status.code == -5:
                rows.append({"id": short(txid), "state": None})
        if rows:
            self.log.write("seen", t, n=n, rows=rows)

    def list_own(self, n: int, funding: Coin) -> None:
        """All that the listings show this account: of one channel, of spends, and of what is at risk."""
        t, results = self.log.now(), self.net.clients[n].batch([("listarmed", outpoint(funding)), ("listspends",), ("listatrisk",)])
        armed, spends, risks = ({} if failed(result) else result for result in results)
        records = [[short(txid) for txid in entry["txids"]] for entry in armed.get("armed", []) + risks.get("records", [])]
        self.log.write("shown", t, n=n, records=records, vouts=[spend["vout"] for spend in spends.get("spends", [])])

    def submit_labelled(self, n: int, series: str, label: str | None, *txs: Built) -> bool | None:
        self.note(*txs)
        t, result = self.log.now(), self.net.clients[n].ask("submitpackage", [tx.hex for tx in txs], 0, None, label)
        return self.outcome(n, t, "package", txs, result, series=series, label=label)["ok"]

    def intrude(self, n: int, funding: Coin, txs: list[Built]) -> None:
        """Asks to end what is another's. It has nothing of its own there, so the judges take this for no abandonment."""
        calls = [*(("abandonpackage", tx.txid) for tx in txs), ("abandonarmed", outpoint(funding)), ("unwatchoutpoints", [outpoint(funding)])]
        for call in self.rng.sample(calls, len(calls)):
            t, result = self.log.now(), self.net.clients[n].ask(*call)
            self.log.write("intrusion", t, n=n, method=call[0], code=getattr(result, "code", None))

    # Scripts

    def labelled(self) -> Iterator[float]:
        """Repeats and bumps keep the label, unless they give another."""
        n, (parent, fee, child) = self.node(), self.channel()
        for turn in range(self.rng.randint(1, 5)):
            label = f"{self.log.account} {parent.id} {turn}" if not turn or self.rng.random() < 0.3 else None
            self.submit_labelled(n, parent.id, label, parent, tx := child(fee))
            yield from self.watch(n, [tx], [self.rng.choice([0, 0.2, 2])])
            fee += self.rng.choice([0, 1000])
        yield from self.watch(n, [tx], [5, 10])

    def neighbours(self) -> Iterator[float]:
        """Another account reads, abandons, copies and outbids this one's rescue, and disarms its channel. Then the cheat comes."""
        rng, n, other, funding, (parent, fee, child) = self.rng, self.node(), self.rng.choice(self.others), self.coin(), self.channel()
        rescue, cheat = child(fee), Built([funding], rate=self.rate(), outputs=2)
        justice = Built([cheat.out()], rate=2 * self.rate())
        self.submit_labelled(n, parent.id, f"{self.log.account} {parent.id}", parent, rescue)
        self.set_watch(n, funding)
        self.arm(n, [cheat], [justice], names_funding=True)
        yield rng.choice([0, 0.2, 3])
        other.look(n, [parent.txid, rescue.txid, justice.txid])
        other.list_own(n, funding)
        other.intrude(n, funding, [rescue, justice])
        yield rng.choice([1.5, 3])
        if rng.random() < 0.7:
            theirs = rescue if rng.random() < 0.5 else child(fee + 3000)
            other.submit_labelled(n, parent.id, rng.choice([None, f"{other.log.account} {parent.id}"]), parent, theirs)
            other.look(n, [theirs.txid])
            if rng.random() < 0.6:
                other.abandon(n, theirs)
                other.look(n, [theirs.txid])
        yield from self.watch(n, [rescue, justice], [0, rng.uniform(0, 6)])
        self.list_own(n, funding)
        self.publish(cheat)
        yield from self.watch(n, [rescue, justice], [1, 6])

    def shared_ladder(self) -> Iterator[float]:
        """Two accounts leave the same ladder, and its copies must not bid against each other."""
        n, (parent, fee, child) = self.node(), self.channel(self.rate() + 2)
        rungs = [child(fee << rung) for rung in range(5)]
        for tenant in (self, self.rng.choice(self.others)):
            tenant.leave_ladder(n, parent, rungs, 100_000)
        yield from self.watch(n, rungs[:1], [0, 0.5, 1, 2])

    def hoard(self) -> Iterator[float]:
        """Arms what will never fire, and saves payments, far beyond a small quota."""
        n, parent = self.node(), Built([self.coin()], 1000)
        self.arm(n, [parent], [Built([parent.out()], 3000, pad=1000)])
        self.package(n, Built([self.coin()], rate=self.rate(), pad=1000))
        yield 0

    def follow_events(self, n: int) -> None:
        while self.net.phase.value != DONE:
            t, client = self.log.now(), self.net.clients[n]
            try:
                connection = client.connect(120)
                connection.request("GET", "/events", headers={"Authorization": basic(client.password)})
                stream = connection.getresponse()
                if stream.status == 200:
                    self.log.write("account-stream", t, n=n)
                    for event in (json.loads(line[6:]) for line in stream if line.startswith(b"data: ") and line.endswith(b"\n")):
                        records = [[short(txid) for txid in event["txids"]]] if "txids" in event and event["event"] != "spend" else []
                        self.log.write("shown", n=n, event=event["event"], records=records, vouts=[event["vout"]] if "vout" in event else [])
            except (Failed, OSError, http.client.HTTPException):
                pass
            time.sleep(0.2)
