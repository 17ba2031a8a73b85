"""What only accounts promise. Their records are also held to all that any wallet's are."""

from collections import defaultdict

from history import Call, History, Report
from judge_pools import PROMPTLY
from network import ACCOUNTS


class Accounts:
    def __init__(self, history: History, report: Report) -> None:
        self.history, self.report, self.world = history, report, history.world
        self.series: dict[tuple[str, str], list[dict]] = defaultdict(list)
        for line in history.of["submit"]:
            if "series" in line:
                self.series[line["account"], line["series"]].append(line)
        self.sent = {(call.account, call.n, txid) for call in history.calls if call.account for txid in call.held}
        self.sent |= {(line.get("account"), line["n"], txid) for line in history.of["slot"] for txid in line["txs"]}
        self.watched = {(line.get("account"), line["n"], line["vout"]) for line in history.of["watchoutpoints"]}

    def run(self) -> None:
        for line in self.history.of["seen"]:
            for row in line["rows"]:
                self.status(line, row)
        for line in self.history.of["shown"]:
            self.shown(line)
        for line in self.history.of["rekey"]:
            text = f"2 s after its accounts' file was {line['how']}, node {line['n']} takes the wrong passwords"
            self.report.judge("account-file", line["ok"], line["how"], text, line)
        self.events()
        self.quotas()

    def status(self, line: dict, row: dict) -> None:
        history, report, n, account, txid = self.history, self.report, line["n"], line["account"], row["id"]
        everyones = [call for call in history.holding.get(txid, ()) if call.n == n and call.t < line["u"]]
        own = [call for call in everyones if call.account == account]
        if everyones and not own:
            report.judge("account-private", not row["state"], "status", f"node {n} shows {account} another's record of {txid}", everyones[0].line, line)
        for call in (call for call in own if call.u < line["t"] and history.owed(call, line["u"])):
            report.judge("account-kept", row["state"], "lost", f"{call}: at {line['t']:.2f} s {account} has no record of it", call.line, line, once=call)
        if not own or row.get("stale"):
            return
        for ending in history.abandons.get(txid, ()):
            is_last = ending["ok"] and ending["u"] < line["t"] and all(call.u < ending["t"] for call in own)
            if is_last and (ending.get("account"), ending["n"]) == (account, n) and self.has_kept(ending, line["u"]):
                report.judge("account-ended", not row["state"], "came back", f"{account} abandoned {txid}, and node {n} shows it", ending, line, once=txid)
        if row["state"] and "series" in own[-1].line:
            self.label(line, row, own[-1])

    def has_kept(self, line: dict, end: float) -> bool:
        history, home = self.history, self.history.group(line["n"])[0]
        return (history.is_group and home in history.backends) or not history.disk_lost(home, line, end)

    def label(self, line: dict, row: dict, call: Call) -> None:
        """The newest record of a series has the last label that was given. A call in doubt may have given one."""
        calls = [other for other in self.series[call.account, call.line["series"]] if other["ok"] is not False and other["t"] < line["u"]]
        if calls[-1] is call.line and all(other["ok"] and other["u"] < line["t"] and self.has_kept(other, line["u"]) for other in calls):
            owed = next((other["label"] for other in reversed(calls) if other["label"]), None)
            text = f"{call}: its label is {row['label']!r}, and should be {owed!r}"
            self.report.judge("label-kept", row["label"] == owed, "another" if row["label"] else "lost", text, *calls, line, once=call)

    def shown(self, line: dict) -> None:
        n, account, kind = line["n"], line["account"], "event" if "event" in line else "listing"
        foreign = [txids for txids in line["records"] if txids and not any((account, n, txid) in self.sent for txid in txids)]
        foreign += [vout for vout in line["vouts"] if (account, n, vout) not in self.watched]
        self.report.judge("account-private", not foreign, kind, lambda: f"node {n} shows {account} what is not its: {foreign[:3]}", line, once=(n, kind))

    def events(self) -> None:
        """An account's stream tells of each of its saves, while nothing breaks."""
        history, opened = self.history, defaultdict(list)
        told = {(line["account"], line["n"], txid) for line in history.of["shown"] if line.get("event") == "saved" for txid in line["records"][0]}
        for line in history.of["account-stream"]:
            opened[line["account"], line["n"]].append(line)
        for call in history.acked:
            end = call.u + PROMPTLY
            streams = [line for line in opened.get((call.account, call.n), ()) if line["t"] < end]
            since = streams[-1]["u"] if streams else end
            is_calm = since < call.t and history.steady(call.n, since, end) and all(history.steady(n, call.t - PROMPTLY, end) for n in history.group(call.n))
            if call.method == "package" and is_calm:
                is_told = any((call.account, call.n, txid) in told for txid in call.members)
                self.report.judge("account-told", is_told, "saved", f"{call}: no event says so to {call.account}", call.line, once=(call.n, int(call.t / 5)))

    def quotas(self) -> None:
        """An account's armed bytes stay within its quota, and no other account is refused for that."""
        history, hoards = self.history, defaultdict(list)
        for call in history.acked:
            if call.method == "arm" and (quota := ACCOUNTS.get(call.account, {}).get("armed_quota_bytes")):
                hoards[call.account, call.n].append(call)
                size = sum(self.world.txs[txid].size for other in hoards[call.account, call.n] if history.owed(other, call.u) for txid in other.held)
                text = f"{call}: {call.account} has armed {size} bytes, with a quota of {quota}"
                self.report.judge("account-quota", size <= quota, "over", text, call.line, once=call.n)
        first_full = {line["n"]: line for line in reversed(history.of["over-quota"])}
        for line in history.of["submit"]:
            full, group = first_full.get(line["n"]), history.group(line["n"])
            if full and full["u"] < line["t"] and line.get("account") != full["account"]:
                lacks_room = any(history.timeline.ever("full", n, line["t"] - PROMPTLY, line["u"]) or history.setting(n, "saved.quota_bytes", 0) for n in group)
                text = f"node {line['n']} refused a save, with only {full['account']}'s quota full: {line.get('detail')}"
                self.report.judge("account-quota", line.get("reason") != "storage-failed" or lacks_room, "shared", text, full, line, once=line["n"])
