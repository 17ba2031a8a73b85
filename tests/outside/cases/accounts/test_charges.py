"""An account is charged for all that it stores."""
import ctypes
import json
import os
import subprocess
import time
from contextlib import suppress
from functools import partial

from closes import arm_channel, builder_and_relay, channel_state, packages, state_that_confirms
from common import hexes
from ferro import RpcError, Tx, coin
from groups import point, state
from harness import Net, happens, need, spawn, wait
from operators import BOB, WALLET, configure, timed_close, tried
from providers import SMALL_ACCOUNTS, SMALL_NODE, Client, padded_ladder, provider, said, state_of, succeeds, told, with_accounts
from storage import point as genesis_point
from verdicts import reporting_case

UNWATCH = json.dumps({"id": 1, "method": "unwatchoutpoints", "params": [[{"txid": "NNNN" + "0" * 60, "vout": n} for n in range(100_000)]]})


def unwatch(account: Client, number: int) -> None:
    """100,000 outputs that nobody has watched."""
    need(not account.post(UNWATCH.replace("NNNN", f"{number + 1:04x}")).get("error"), "a call was refused")


def succeeds_if_small(answer: str, is_small: bool) -> None:
    """A large call may be refused instead, but only for its own account's quota."""
    if is_small or not answer.startswith("storage-failed: this account's"):
        succeeds(answer)


@reporting_case
def an_accounts_removals_stay_within_a_bound(is_trigger: bool) -> str | None:
    """The same 96 calls, on one connection with pauses in the control, and on 16 at once in the trigger. It needs 1 GB of disk."""
    with builder_and_relay() as (_, node):
        mallory, = with_accounts(node, "mallory")
        if is_trigger:
            for thread in [spawn(lambda k=k: [unwatch(mallory, 6 * k + n) for n in range(6)]) for k in range(16)]:
                thread.join()
        else:
            [(unwatch(mallory, n), time.sleep(0.4)) for n in range(96)]
        kept = node.listpackages({"snapshot": True, "brief": True, "limit": 1})["total"] * 1_000
        disk_mb = sum(it.stat().st_size for it in (node.data / "saved").iterdir()) // 10**6
        own = mallory.listaccounts()["accounts"][0]
        if kept > 3 << 20:
            return (f"the node keeps about {kept:,} tombstones, has peaked at {node.peak_mb()} MB, and `saved` takes {disk_mb} MB. "
                    f"The account's use is {own['watched']} watches and {own['open_bytes'] + own['armed_bytes']} bytes")
    return None


@reporting_case
def an_account_cannot_erase_anothers_tombstones(is_trigger: bool) -> str | None:
    """Alice has revoked state 1, and then disarmed her channel. An old backup is merged afterwards."""
    with builder_and_relay() as (builder, node):
        alice, mallory = with_accounts(node, "alice", "mallory")
        succeeds(arm_channel(alice, 1))
        packages(node, "backup", file := node.dir / "backup.jsonl")
        succeeds(arm_channel(alice, 2))
        alice.abandonarmed(point(coin(0)))
        [unwatch(mallory, n) for n in range(11 if is_trigger else 1)]
        time.sleep(2)
        packages(node, "restore", "--merge", file)
        merged, late = state(alice, channel_state(1)[1]), arm_channel(alice, 1)
        if state_that_confirms(builder):
            return f"after the merge the revoked state is {merged}, a late call to arm it gets {late}, and it has confirmed"
    return None


@reporting_case
def armings_in_slots_leave_the_reserve_to_bumps(has_slots: bool) -> str | None:
    """operating.md: the reserve lets "a lone node save at least 256 KiB of wallets' fee bumps and abandonments"."""
    need(ctypes.CDLL(None).unshare(0x20000) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Net(relays=1) as (builder, relay):
        relay.data.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", relay.data], check=True)
        relay.net.closers.append(lambda: (relay.kill(), subprocess.run(["umount", relay.data], check=False)))
        builder.start().reaches(0).mine()
        configure(relay, builder).reaches(1)
        wallet, other = Client(relay, WALLET), Client(relay, BOB)
        relay.accept(Tx([coin(1)], 2_000)), relay.accept(unwanted := Tx([coin(2)], 2_000))
        with open(relay.data / "filler", "wb", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(4_096))
        wait(lambda: wallet.submitpackage([Tx([coin(10_000 + int.from_bytes(os.urandom(2)))], 2_000).hex])["package_msg"] != "success", "a full disk")
        armed = 0
        for channel in range(100, 2_100):
            close = timed_close(channel, 1, 500)
            slot = {"slot": f"channel-{channel}", "sequence": 1} if has_slots else {}
            if isinstance(tried(partial(other.armpackage, hexes(close), genesis_point(channel), **slot)), RpcError):
                break
            armed += 1
        bumps = [wallet.submitpackage([Tx([coin(1)], 3_000 + 1_000 * n).hex])["package_msg"] for n in range(10)]
        ended = tried(lambda: wallet.abandonpackage(unwanted.txid))
        if bumps != ["success"] * 10 or ended is not None:
            return (f"after {armed} first armings of new slots, {bumps.count('success')} of 10 bumps were saved, "
                    f"and an abandonment got {getattr(ended, 'code', ended)}")
        return None


@reporting_case
def an_accounts_resent_firings_leave_room_for_anothers_rescue(is_trigger: bool) -> str | None:
    """Mallory arms 30 ladders of 780 kB, one at a time, and each fires at once. With the trigger she submits each once it has fired."""
    with provider(settings=SMALL_NODE, quotas=SMALL_ACCOUNTS) as it:
        for k in range(100, 130):
            rungs = padded_ladder(coin(k), 3)
            if happens(lambda: said(it.mallory.armladder, [], hexes(rungs), 1_000) == "success", 3 * is_trigger, 0.2):  # noqa: B023
                happens(lambda: it.builder.holds(rungs[0]), 2)  # noqa: B023
                if is_trigger:
                    said(it.mallory.submitladder, [], hexes(rungs), 1_000)
            elif k > 105:
                break
        close = Tx([coin(1)], 0, anchor=True)
        answer = said(it.alice.submitpackage, hexes([close, Tx([close.anchor, coin(2)], 5_000)]))
        if answer != "success":
            used = it.mallory.listaccounts()["accounts"][0]["open_bytes"]
            return f"Mallory has {used:,} open bytes with quotas of 1,000,000, and Alice's first rescue got {answer}"
    return None


def totals(client: Client) -> dict:
    return client.listaccounts()["accounts"][0]


@reporting_case
def an_accounts_repeats_leave_room_for_anothers_arming(is_trigger: bool) -> str | None:
    """Mallory arms small children of a parent that never comes, and arms each again with a padded witness."""
    with provider(settings=SMALL_NODE, quotas=SMALL_ACCOUNTS) as it:
        never = Tx([coin(1)], 1_000, outputs=50)
        for pad in 0, 390_000 * is_trigger:
            for n in range(50):
                succeeds_if_small(told(lambda: it.mallory.armpackage([Tx([never.out(n)], 1_000, witness_pad=pad).hex])), pad == 0)  # noqa: B023
        used = totals(it.mallory)["armed_bytes"]
        it.server.kill()
        it.server.again().reaches(1)
        justice = Tx([Tx([coin(2)], 1_000).out(0)], 5_000)
        answer = told(lambda: it.alice.armpackage([justice.hex], point(coin(2))))
        if answer != "success":
            return (f"Mallory has {used:,} armed bytes with a quota of 1,000,000, and {totals(it.mallory)['armed_bytes']:,} after a restart. "
                    f"Alice's first arming got {answer}. /health is {it.server.health()}")
    return None


@reporting_case
def an_accounts_ended_records_leave_room_for_anothers_payment(is_trigger: bool) -> str | None:
    """Mallory submits a ladder and abandons it, 70 times. She never has more open than her quota allows."""
    with provider(settings=SMALL_NODE, quotas=SMALL_ACCOUNTS) as it:
        for k in range(100, 170):
            rungs = padded_ladder(coin(k), 3 if is_trigger else 1)
            succeeds(told(lambda: it.mallory.submitladder([], hexes(rungs), 10_000)))  # noqa: B023
            it.mallory.abandonpackage(rungs[0].txid)
        [it.mine() for _ in range(3)]
        payment = Tx([coin(1)], 5_000)
        if not happens(lambda: told(lambda: it.alice.sendrawtransaction(payment.hex)) == payment.txid, 70, 5):
            return (f"Mallory has {totals(it.mallory)['open_bytes']} open bytes. 70 s and three blocks later, Alice's first payment gets "
                    f"{told(lambda: it.alice.sendrawtransaction(payment.hex))}. /health is {it.server.health()}")
    return None


@reporting_case
def an_accounts_bumps_leave_room_for_anothers_rescue(is_trigger: bool) -> str | None:
    """Mallory bumps three small payments, each by a ladder whose unshown rungs are large."""
    with provider(settings=SMALL_NODE, quotas=SMALL_ACCOUNTS) as it:
        for k in range(100, 103):
            succeeds(told(lambda: it.mallory.submitpackage([Tx([coin(k)], 300).hex])))  # noqa: B023
        for k in range(100, 103):
            rungs = padded_ladder(coin(k), 20 if is_trigger else 1)
            succeeds_if_small(told(lambda: it.mallory.submitladder([], hexes(rungs), 10_000)), not is_trigger)  # noqa: B023
        close = Tx([coin(1)], 0, anchor=True)
        answer = told(lambda: it.alice.submitpackage([close.hex, Tx([close.anchor, coin(2)], 5_000).hex]))
        if answer != "success":
            return f"Mallory has {totals(it.mallory)['open_bytes']:,} open bytes with a quota of 1,000,000. Alice's first rescue got {answer}"
    return None


@reporting_case
def an_account_cannot_make_anothers_slot_forget_its_sequence(is_trigger: bool) -> str | None:
    """Alice disarms state 5. Mallory, who watches nothing, unwatches 1,100,000 outpoints. Then an old call for state 4 is sent again."""
    with provider() as it:
        closes = {n: Tx([coin(1)], n, outputs=2, anchor=True) for n in (4, 5)}
        def arm(n):
            return told(lambda: it.alice.armpackage(
                    [closes[n].hex, Tx([closes[n].anchor, coin(2)], 2_000, locktime=2).hex], point(coin(1)), slot="channel", sequence=n))
        succeeds(arm(4)), succeeds(arm(5))
        it.alice.abandonarmed(point(coin(1)))
        began = time.monotonic()
        for call in range(11 if is_trigger else 1):
            it.mallory.unwatchoutpoints([{"txid": f"{call + 1:064x}", "vout": n} for n in range(100_000)])
        took = time.monotonic() - began
        time.sleep(3)
        answer = arm(4)
        if answer == "success":
            it.block(), it.mine()
            return f"after Mallory's 11 calls in {took:.0f} s, sequence 4 was armed after sequence 5, and is {state_of(it.alice, closes[4])}"
        need("old state" in answer, f"the arming got {answer}")
    return None


@reporting_case
def an_account_cannot_fill_the_disk_with_settled_records(is_trigger: bool) -> str | None:
    """Mallory's ladders begin with somebody's confirmed payment, and go on with forgeries. In the control they are her own, and open."""
    with provider() as it:
        it.block(*(payments := [Tx([coin(n)], 1_000) for n in range(60)]))
        for n, paid in enumerate(payments):
            forged = [Tx(paid.inputs, 2_000 + k, witness_pad=390_000, bad_signature=True) for k in range(19)]
            if is_trigger:
                answer = told(lambda: it.mallory.submitladder([], hexes([paid, *forged]), 100))  # noqa: B023
            else:
                answer = told(lambda: it.mallory.submitladder([], hexes(padded_ladder(coin(100 + n), 20)), 100))  # noqa: B023
            if answer != "success":
                need("quota_bytes" in answer, f"the call got {answer}")
                return None
        it.mine(), it.mine(), time.sleep(3)
        used = sum(file.stat().st_size for file in (it.server.data / "saved").rglob("*") if file.is_file())
        return f"60 calls in a row succeeded, and saved/ has {used // 10**6} MB. Her totals are {totals(it.mallory)}"
