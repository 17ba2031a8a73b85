"""Warnings and reports are true."""
import base64
import http.client
import time
from contextlib import closing, suppress
from functools import partial

from clients import Electrum, Wallet
from common import hexes
from ferro import RpcError, Tx, coin
from goals import SMALL_BLOCK
from goals import crowd as raise_price
from groups import Group, is_success, point, state
from harness import Net, Node, happens, need, promise, spawn, wait
from operators import ACCOUNTS, ALICE, BOB, OPERATOR, WALLET, command, configure, gateway_for, is_healthy, run_gateway, start_members, tried
from providers import Client, provider, succeeds, told
from storage import metrics
from storage import state as state_or_code
from verdicts import case, reporting_case


def fees_by_member(is_away: bool) -> list[int]:
    """A justice fires and confirms. One follower may be away for that, and meets the blocks before it meets its group."""
    cheat = Tx([coin(0)], 500)
    rungs = [Tx([cheat.out(0)], 100_000 << rung) for rung in range(3)]
    with Group() as group:
        leader, follower, third = group.settled()
        need(is_success(group.gateway.armladder([], hexes(rungs), 50)), "the arming was refused")
        time.sleep(0.5)
        group.cut(follower, [leader, third, group.builder], is_away)
        for tx in cheat, rungs[1]:
            group.block(tx, at=[leader, third]), time.sleep(1)
        group.cut(follower, [group.builder], False), time.sleep(3)
        group.mend(), group.is_well(), time.sleep(3)
        need(state(follower, rungs[1]) == "confirmed", "the follower has not caught up")
        return [member.listaccounts()["accounts"][0]["fees_sat"] for member in (leader, third, follower)]


@case
def members_agree_on_what_an_account_has_paid() -> None:
    need(fees_by_member(False) == [200_000] * 3, "the control's totals are wrong")
    fees = fees_by_member(True)
    promise(fees == [200_000] * 3, f"a justice paid 200,000 sat, and the members' `fees_sat` are {fees}")


def warnings_for_a_stuck_justice(first_label: str | None) -> int:
    """A justice fires and loses to a rival that no rung beats. Then it is armed again, with a label."""
    cheat = Tx([coin(0)], 500)
    rungs = hexes([Tx([cheat.out(0)], 1_000 << rung) for rung in range(3)])
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder]).reaches(1)
        told = []

        def listen() -> None:
            with suppress(OSError, http.client.HTTPException), closing(http.client.HTTPConnection("127.0.0.1", node.rpc_port, timeout=60)) as link:
                link.request("GET", "/events", headers={"Authorization": "Basic " + base64.b64encode(b"user:password").decode()})
                told.extend(line for line in link.getresponse() if line.startswith(b"event: at-risk"))

        spawn(listen)
        node.armladder([], rungs, 50, None, None, None, first_label)
        builder.block(cheat), node.reaches(2), time.sleep(0.5)
        builder.accept(Tx([cheat.out(0)], 90_000)), time.sleep(4)
        need(is_success(node.armladder([], rungs, 50, None, None, None, "channel 7")), "the second arming was refused")
        time.sleep(5), builder.block(), time.sleep(4)
        need([it.get("label") for it in node.listatrisk()["records"]] == ["channel 7"], "it is not listed with its label")
        return len(told)


@case
def record_that_gets_its_label_while_at_risk_is_warned_of() -> None:
    need(warnings_for_a_stuck_justice("channel 7"), "the control was not warned")
    promise(warnings_for_a_stuck_justice(None), "it has been listed with a label for 9 s and a block, and no `at-risk` event has come")


def listing_of_a_cheap_justice(cheat_is_pooled_first: bool) -> list[str]:
    """A justice pays 6 sat/vB where blocks take 20, and its relay's pool is full. The cheat pays 50, and confirms."""
    cheat = Tx([coin(0)], 5_500)
    justice = Tx([cheat.out(0)], 660)
    with Net(relays=1, block_vbytes=30_000) as (builder, node):
        builder.start().reaches(0).mine()
        node.start(addnode=[builder], settings="[pool]\nmax_vbytes = 50000\n").reaches(1)
        need(is_success(node.armpackage([justice.hex], None, None, "channel 7")), "the arming was refused")
        for n in range(100):
            builder.accept(Tx([coin(10 + n)], 22_000 + n, pad=1_000))
        wait(lambda: node.getmempoolinfo()["goingprice"] * 1e5 > 15, "the price to rise")
        if cheat_is_pooled_first:
            builder.accept(cheat)
            wait(lambda: state(node, justice) != "armed", "the justice to fire")
        builder.block(cheat), node.reaches(2)
        for n in range(40):
            builder.accept(Tx([coin(200 + n)], 23_000 + n, pad=1_000))
        time.sleep(6)
        page = node.listatrisk()
        need(state(node, justice) == "waiting" and page["going_price"] > 15, f"the justice is {state(node, justice)} at a price of {page['going_price']}")
        return [it["reason"] for it in page["records"]]


@case
def justice_under_the_price_is_listed_although_its_cheat_paid_well() -> None:
    need(listing_of_a_cheap_justice(False) == ["under-price"], "the control is not listed")
    promise(listing_of_a_cheap_justice(True), "a justice of 6 sat/vB waits at a price of 20, and `listatrisk` is empty")


@reporting_case
def gateway_that_can_serve_no_account_is_not_healthy(has_wallets_password: bool) -> str | None:
    """operating.md: `/health` "is 200 when wallets can rely on the node"."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        gateway = gateway_for(members, WALLET if has_wallets_password else OPERATOR)
        replies = [tried(lambda n=n: Client(gateway, ALICE).submitpackage([Tx([coin(n)], 2_000).hex])) for n in range(3)]
        codes, (health, body), (status, _) = [getattr(it, "code", 0) for it in replies], gateway.health(), command(gateway, "status")
        if any(codes) and (health == 200 or status == 0):
            read = tried(Client(gateway, ALICE).getblockcount)
            return f"an account's submissions get {codes} and its read {read}; /health is {health} with {body['warnings']}, and status exits {status}"
        return None


@reporting_case
def accounts_own_quota_pages_nobody_for_the_disk(is_over_quota: bool) -> str | None:
    """deploy/alerts.yml: `FerroCannotSave` pages with "The disk fails" on any rise of this counter."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        (relay.dir / "accounts.toml").write_text(ACCOUNTS + "quota_bytes = 2_000\n" * is_over_quota)
        time.sleep(1.5)
        replies = [Client(relay, BOB).submitpackage([Tx([coin(n)], 2_000).hex])["package_msg"] for n in range(12)]
        need(("storage-failed" in replies) == is_over_quota, f"the replies were {replies}")
        if count := metrics(relay)['ferro_submissions_total{result="storage-failed"}']:
            return f"the alert's counter rose by {count:.0f}, while `ferro status` exits {command(relay, 'status')[0]} and names no quota"
        return None


@reporting_case
def operator_can_clear_a_removed_accounts_missed_deadline(is_named_account: bool) -> str | None:
    """operating.md: `ferro status` fails "until that package is settled or abandoned", and rpc.md: the operator may "do anything"."""
    with Net(relays=3) as (builder, *members):
        builder.start().reaches(0).mine()
        start_members(members, builder)
        gateway, late = gateway_for(members), Tx([coin(1)], 2_000)
        Client(gateway, BOB if is_named_account else WALLET).submitpackage([late.hex], deadline_height=1)
        wait(lambda: command(gateway, "status")[0] == 1, "the missed deadline")
        (gateway.dir / "accounts.toml").write_text(ACCOUNTS.partition("[bob]")[0])
        reply = tried(lambda: gateway.abandonpackage(late.txid))
        if command(gateway, "status", "--wait", "5")[0]:
            return f"the operator's abandonment got {reply or 'success'}, the record is {state_or_code(gateway, late)}, and `ferro status --wait` still fails"
        return None


@reporting_case
def private_listener_with_a_full_account_is_not_healthy(is_full: bool) -> str | None:
    """lightning.md: `/health` is 200 only if "a broadcast at the going price would be saved. `/health?private` judges that listener"."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        (relay.dir / "accounts.toml").write_text(ACCOUNTS + "quota_bytes = 2_000\n" * is_full)
        private, monitor = Node(relay.net, "private"), Node(relay.net, "monitor")
        settings = f'private={{listen="127.0.0.1:{private.port}", auth="{BOB}"}}', f"monitor.listen=127.0.0.1:{monitor.rpc_port}"
        Electrum(relay.net, relay, *(word for it in settings for word in ("--set", it))).start().reaches(1)
        time.sleep(1.5)
        with Wallet(private) as wallet:
            replies = [tried(partial(wallet.call, "blockchain.transaction.broadcast", Tx([coin(n)], 2_000).hex)) for n in range(12)]
        time.sleep(2)
        refused, (code, body) = sum(isinstance(it, RpcError) for it in replies), monitor.http("GET", "/health?private")
        need(bool(refused) == is_full, f"{refused} broadcasts were refused")
        return f"{refused} of 12 broadcasts were not saved, and /health?private is {code} with {body['warnings']}" if refused and code == 200 else None


@reporting_case
def missed_deadline_hides_no_other_risk_from_its_alert(has_missed_one: bool) -> str | None:
    """deploy/alerts.yml: `FerroAtRisk` fires while `ferro_saved_at_risk_deadline_blocks` is above 0."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        if has_missed_one:
            Client(relay, BOB).submitpackage([Tx([coin(2)], 2_000).hex], deadline_height=1)
        Client(relay, ALICE).submitpackage([Tx([coin(1)], 2_000).hex], deadline_height=20)
        builder.accept(Tx([coin(1)], 30_000))
        wait(lambda: Client(relay, ALICE).listatrisk()["at_risk"] == 1, "alice's package to be at risk")
        time.sleep(2)
        blocks = metrics(relay)["ferro_saved_at_risk_deadline_blocks"]
        return None if blocks > 0 else f"a package is outbid with 19 blocks left, and the alert's gauge is {blocks}"


@reporting_case
def gateways_check_refuses_a_password_that_it_cannot_use(is_accounts: bool) -> str | None:
    """guide.md: "`--check` tries each node's certificate and password"."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        gateway = Node(relay.net, "gateway")
        (gateway.dir / "node.toml").write_text(f'listen = "127.0.0.1:{gateway.rpc_port}"\nauth = "{OPERATOR}"\ncopies = 1\n[[nodes]]\n'
                                               f'rpc = "http://127.0.0.1:{relay.rpc_port}"\nauth = "{ALICE if is_accounts else WALLET}"\n')
        code, said = command(gateway, "gateway", "--check")
        relay.net.closers.append(gateway.kill), run_gateway(gateway)
        if code == 0 and not happens(lambda: is_healthy(gateway), 5):
            return f"`--check` says `{said.partition(': ')[2][:14]}`, and the gateway: {gateway.health()[1]['warnings'][0].partition(' ')[2]}"
        return None


@reporting_case
def an_armed_record_under_the_price_gets_its_event(is_trigger: bool) -> str | None:
    """A labelled justice can pay 9 sat/vB, and the price rises to 50. In the control its cheat is pooled, so it has fired."""
    with provider(block_vbytes=SMALL_BLOCK) as it:
        events, cheat = it.alice.events(), Tx([coin(1)], 1_000)
        rungs = [Tx([cheat.out(0)], fee) for fee in (500, 1_000)]
        succeeds(told(lambda: it.alice.armladder([], hexes(rungs), 72, point(coin(1)), label="channel 7", fee_sat=1_000)))
        if not is_trigger:
            it.builder.accept(cheat)
        raise_price(it.builder, it.server, 50, 3)
        def is_listed():
            return [record["label"] for record in it.alice.listatrisk()["records"]] == ["channel 7"]
        wait(is_listed, "the listing")
        for _ in range(2):
            time.sleep(5), it.block()
        need(is_listed(), "it has left the listing")
        names = [event["event"] for event in events]
        return None if "at-risk" in names else f"it has been in listatrisk for 10 s and two blocks, and its events are {names}"


@reporting_case
def a_ladder_that_is_labelled_while_at_risk_gets_its_event(is_trigger: bool) -> str | None:
    """A ladder is under the price and past its deadline. Its repeat brings a label. In the control the first call has that."""
    with provider(block_vbytes=SMALL_BLOCK) as it:
        events, rungs = it.alice.events(), hexes([Tx([coin(1)], fee) for fee in (500, 1_000)])
        succeeds(told(lambda: it.alice.submitladder([], rungs, 2, label=None if is_trigger else "channel 7")))
        raise_price(it.builder, it.server, 50, 3)
        time.sleep(4), it.block(), time.sleep(1)
        succeeds(told(lambda: it.alice.submitladder([], rungs, 2, label="channel 7")))
        time.sleep(4), it.block(), time.sleep(4)
        need(it.alice.listatrisk()["missed"] == 1, "it is not listed")
        names = [event["event"] for event in events]
        return None if {"at-risk", "missed-deadline"} <= set(names) else f"8 s and a block after it got its label, its events are {names}"


@reporting_case
def every_record_at_risk_has_a_feerate(is_trigger: bool) -> str | None:
    """A labelled child was saved apart. Its parent is replaced by its own wallet, or in the control by somebody else."""
    with provider() as it:
        parent = Tx([coin(1)], 1_000)
        succeeds(told(lambda: it.alice.submitpackage([parent.hex])))
        succeeds(told(lambda: it.alice.submitpackage([Tx([parent.out(0)], 1_000).hex], label="change")))
        succeeds(told(lambda: (it.alice if is_trigger else it.bob).submitpackage([Tx([coin(1)], 9_000).hex])))
        time.sleep(2)
        [listed] = [record for record in it.alice.listatrisk()["records"] if record.get("label") == "change"]
        return None if isinstance(listed["feerate"], float) else f"it is listed as {listed}"
