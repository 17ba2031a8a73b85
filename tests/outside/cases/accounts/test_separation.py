"""Accounts meet only in the pool and the chain."""
import time

from clients import SMALL_POOL, crowd
from common import hexes
from ferro import Tx, coin
from groups import point
from harness import Net, happens, need, promise, spawn, wait
from operators import ACCOUNTS, ALICE, BOB, WALLET, arm_state, command, configure, timed_close, tried
from providers import Client, call_as, provider, state_of, succeeds, told, with_accounts
from storage import point as genesis_point
from storage import state as state_or_code
from verdicts import case, reporting_case


def listing_on_a_new_disk(neighbour_watches: bool) -> object:
    """Bob's funding is spent while the node gets a new disk. He then asks with his old cursor. None is an error."""
    with Net(relays=1) as (builder, node):
        builder.start().reaches(0).mine()
        with_accounts(node.start(addnode=[builder]).reaches(builder.height()), "alice", "bob")
        call_as(node, "bob", "watchoutpoints", [point(coin(0))]), time.sleep(0.3)
        cursor = call_as(node, "bob", "listspends")["cursor"]
        node.replace_disk()
        builder.block(Tx([coin(0)], 500))
        node.again().reaches(2)
        if neighbour_watches:
            need(call_as(node, "alice", "watchoutpoints", [point(coin(9))]), "alice could not watch")
        time.sleep(1)
        return call_as(node, "bob", "listspends", cursor)


@case
def old_cursor_gets_no_listing_until_its_own_account_watches_again() -> None:
    need(listing_on_a_new_disk(False) is None, "the control got a listing")
    page = listing_on_a_new_disk(True)
    promise(page is None or page["spends"],
            f"bob's funding is spent, and once alice has watched a coin he is told {page and page['spends']}, with may_be_stale false")


@reporting_case
def emptied_node_refuses_every_accounts_old_cursor(has_other_watched: bool) -> str | None:
    """lightning.md: "A new or wiped node gives [error -28] until you watch your outpoints there"."""
    with Net(relays=2) as (builder, old, new):
        builder.start().reaches(0).mine()
        configure(old, builder).reaches(1)
        Client(old, ALICE).watchoutpoints([genesis_point(1)]), Client(old, BOB).watchoutpoints([genesis_point(2)])
        cursor = Client(old, BOB).listspends()["cursor"]
        old.kill()
        configure(new, builder).reaches(1)
        builder.block(Tx([coin(2)], 1_000)), new.reaches(2)
        if has_other_watched:
            Client(new, ALICE).watchoutpoints([genesis_point(1)])
        time.sleep(1)
        reply = tried(lambda: Client(new, BOB).listspends(cursor))
        if isinstance(reply, dict) and not reply["spends"]:
            return f"bob's channel is spent, and he gets no spends and a new cursor, with may_be_stale {reply['may_be_stale']}"
        return None


@reporting_case
def account_with_the_wallets_password_takes_nothing_from_it(is_same_password: bool) -> str | None:
    """operating.md: "`wallet_auth` is account 0", and "A faulty file is logged and shown in `ferro status`"."""
    with Net(relays=1) as (builder, relay):
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        wallet, revoked, latest = Client(relay, WALLET), timed_close(1, 41, 5), timed_close(1, 42, 500)
        need(arm_state(wallet, 1, 41, revoked) == "success", "state 41 was not armed")
        name, password = WALLET.split(":")
        (relay.dir / "accounts.toml").write_text(f'{ACCOUNTS}[{name}]\nid = 3\npassword = "{password if is_same_password else "fourth"}"\n')
        time.sleep(1.5)
        codes = command(relay, "node", "--check")[0], command(relay, "status")[0]
        seen = state_or_code(wallet, revoked[1])
        need(arm_state(wallet, 1, 42, latest) == "success", "state 42 was not armed")
        [builder.block() for _ in range(5)]
        if happens(lambda: builder.holds(revoked[0]), 4):
            return f"`--check` and `ferro status` exit {codes}, the wallet's own record is {seen}, and the builder holds revoked state 41"
        return None


@reporting_case
def an_account_cannot_have_anothers_child_refused(is_trigger: bool) -> str | None:
    """Mallory's revoked commitment is pooled. She has the node remember it with a forged witness of 500 kB."""
    with provider() as it:
        cheat = Tx([coin(1)], 1_000, outputs=2)
        it.builder.accept(cheat)
        wait(lambda: it.server.holds(cheat), "the cheat")
        if is_trigger:
            it.mallory.rememberparent(Tx([coin(1)], 1_000, outputs=2, witness_pad=500_000, bad_signature=True).hex)
        justices = [Tx([cheat.out(0)], 2_000 << n) for n in range(5)]
        answers = {
            "submitpackage": told(lambda: it.alice.submitpackage([justices[0].hex])),
            "sendrawtransaction": told(lambda: it.alice.sendrawtransaction(justices[1].hex)),
            "submitladder": told(lambda: it.alice.submitladder([], hexes(justices[2:4]), 100)),
            "the operator's submitpackage": told(lambda: it.operator.submitpackage([justices[4].hex])),
        }
        refused = {call: answer for call, answer in answers.items() if answer not in ("success", justices[1].txid)}
        return f"a justice of {justices[0].vsize} vbytes was refused: {refused}" if refused else None


@reporting_case
def an_account_cannot_have_anothers_child_refused_at_a_gateway(is_trigger: bool) -> str | None:
    """A gateway has no `rememberparent`, so Mallory first sends a padded twin that is refused for its fee."""
    with provider(is_group=True) as it:
        cheat = Tx([coin(1)], 1_000, outputs=20)
        if is_trigger:
            padded = Tx([coin(1)], 1_000, outputs=20, witness_pad=397_000)
            need("min relay fee" in told(lambda: it.mallory.sendrawtransaction(padded.hex)), "the padded twin was not refused for its fee")
        it.builder.accept(cheat)
        wait(lambda: all(node.holds(cheat) for node in it.nodes), "the cheat")
        justice = Tx([cheat.out(n) for n in range(20)], 50_000)
        answer = told(lambda: it.alice.submitpackage([justice.hex]))
        return None if answer == "success" else f"a justice of {justice.vsize} vbytes got {answer}"


@reporting_case
def an_account_cannot_publish_anothers_refused_transaction(is_trigger: bool) -> str | None:
    """Alice's commitment is refused for its fee, so she keeps the channel and revokes that state. Mallory knows only its txid."""
    for is_group in False, True:
        with provider(is_group) as it:
            old, new = (Tx([coin(1)], fee, outputs=2, anchor=True) for fee in (0, 1))
            def arm(close, n):
                return told(lambda: it.alice.armpackage(  # noqa: B023
                            [close.hex, Tx([close.anchor, coin(2)], 2_000, locktime=500).hex], point(coin(1)), slot="channel", sequence=n))
            succeeds(arm(old, 1))
            if is_trigger:
                need("min relay fee" in told(lambda: it.alice.sendrawtransaction(old.hex)), "the commitment was not refused")  # noqa: B023
            succeeds(arm(new, 2))
            answer = told(lambda: it.mallory.submitpackage([Tx([old.anchor, coin(3)], 5_000).hex]))  # noqa: B023
            it.mine()
            shown = told(lambda: it.mallory.getrawtransaction(old.txid, 1))  # noqa: B023
            if isinstance(shown, dict):
                return (f"at {'a gateway' if is_group else 'a lone node'}, Mallory's child alone got {answer}, and Alice's refused and revoked "
                        f"commitment has {shown['confirmations']} confirmation. Alice's status of it is {state_of(it.alice, old)}")
            need("error -5" in shown, f"the commitment is {shown}")
    return None


@reporting_case
def an_accounts_doomed_pins_raise_no_other_accounts_ladder(is_trigger: bool) -> str | None:
    """At a full relay, 80 ms from its builder, Mallory sends one pin after another that the builder refuses. In the control she is a stranger."""
    with provider(settings=SMALL_POOL, delay=0.04) as it:
        crowd(it.builder, it.nodes)
        it.builder.accept(Tx([coin(1)], 2_200))
        contested, pins, is_over = [coin(10 + n) for n in range(10)], [], []

        def pin_all() -> None:
            for n in range(5_000):
                pin = Tx([coin(1), *contested], 200_000, pad=20_000 + n)
                if is_over:
                    return
                if told(lambda: (it.mallory if is_trigger else it.stranger).submitpackage([pin.hex])) == "success":  # noqa: B023
                    pins.append(pin)
                time.sleep(0.005)
        pinner, refusals = spawn(pin_all), []
        wait(lambda: len(pins) > 3, "some pins")
        for spent in contested:
            refusals.append(it.alice.testmempoolaccept([Tx([spent], 1_000).hex])[0].get("refusal", {}).get("shortfall_sat"))
            time.sleep(0.13)
        rungs = [Tx([contested[0]], fee) for fee in (1_000, 10_000, 250_000)]
        succeeds(told(lambda: it.alice.submitladder([], hexes(rungs), 100)))
        is_over.append(True), pinner.join()
        need(not any(map(it.builder.holds, pins)), "the builder took a pin")
        it.mine()
        paid = [tx.fee for tx in rungs if isinstance(told(lambda: it.builder.getrawtransaction(tx.txid, 1)), dict)]  # noqa: B023
        if paid != [1_000] or any(refusals):
            return (f"no pool ever had one of {len(pins)} pins. Alice's ladder paid {paid} sat where 1,000 would do, "
                    f"and {sum(map(bool, refusals))} of her 10 dry runs were refused, as {max(it or 0 for it in refusals):,} sat short")
    return None


@reporting_case
def a_new_node_refuses_an_accounts_old_cursor_whatever_others_watch(is_trigger: bool) -> str | None:
    """The provider's disk is replaced. Bob is the first to watch his channel again, and Alice's is closed meanwhile."""
    with provider() as it:
        it.alice.watchoutpoints([point(coin(1))]), it.bob.watchoutpoints([point(coin(2))])
        cursor = it.alice.listspends()["cursor"]
        it.server.replace_disk()
        it.server.again().reaches(1)
        if is_trigger:
            it.bob.watchoutpoints([point(coin(2))])
        it.block(Tx([coin(1)], 1_000))
        time.sleep(1)
        answer = told(lambda: it.alice.listspends(cursor))
        if isinstance(answer, dict):
            return f"Alice's funding is spent in block 2, and her old cursor gets {answer['spends']} with may_be_stale {answer['may_be_stale']}"
        need("-28" in answer, f"the listing got {answer}")
    return None


@reporting_case
def an_account_cannot_hide_a_rival_from_another(is_trigger: bool) -> str | None:
    """Alice's claim waits. Mallory bumps her own 70 times with fresh coins, at the provider or at the builder. A last rival has a preimage."""
    with provider() as it:
        events, claim = it.alice.events(), Tx([coin(1)], 1_000)
        succeeds(told(lambda: it.alice.submitpackage([claim.hex])))
        for n in range(70):
            bump = Tx([coin(1), coin(100 + n)], 3_000 + 500 * n)
            succeeds(told(lambda: (it.mallory if is_trigger else it.builder).submitpackage([bump.hex])))  # noqa: B023
        it.builder.accept(last := Tx([coin(1), coin(99)], 100_000))
        wait(lambda: it.server.holds(last), "the last rival")
        is_told = happens(lambda: any(last.hex in event.get("by", []) for event in events), 5)
        return None if is_told else f"Alice has one record, and was told of {sum(len(it.get('by', [])) for it in events)} rivals but not the last"


@reporting_case
def an_accounts_forgery_does_not_take_the_place_of_anothers_refused_parent(is_trigger: bool) -> str | None:
    """While Alice's commitment is pooled, Mallory plants a lighter forgery of it and sends a cheap child. Then it is cycled out of the pools."""
    with provider() as it:
        close = Tx([coin(1)], 0, outputs=2, anchor=True)
        it.builder.accept(close, carrier := Tx([close.out(1), coin(3)], 2_000))
        wait(lambda: it.server.holds(carrier), "the commitment")
        if is_trigger:
            it.mallory.rememberparent(Tx([coin(1)], 0, outputs=2, anchor=True, witness_pad=-30, bad_signature=True).hex)
            need("fee not met" in told(lambda: it.mallory.sendrawtransaction(Tx([close.out(0)], 0).hex)), "the child was not refused for its fee")
        for rival in Tx([coin(1), coin(3)], 9_000), Tx([coin(3)], 19_000):
            it.builder.accept(rival)
            wait(lambda: it.server.holds(rival), "a rival")  # noqa: B023
        it.block(), time.sleep(1)
        need("fee not met" in told(lambda: it.alice.sendrawtransaction(close.hex)), "the commitment was not refused for its fee")
        child = Tx([close.anchor, coin(2)], 5_000)
        answer = told(lambda: it.alice.sendrawtransaction(child.hex))
        return None if answer == child.txid else f"Alice sent a valid commitment and then a valid child, which got {answer}"
