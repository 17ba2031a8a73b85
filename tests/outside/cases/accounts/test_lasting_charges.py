"""What has ended, or can never confirm, takes nobody's room for good."""
import time

from clients import SMALL_POOL, crowd
from common import hexes
from ferro import Tx, coin
from groups import point
from harness import happens, need, wait
from providers import provider, said, state_of, told
from verdicts import reporting_case


@reporting_case
def an_account_that_has_disarmed_every_channel_can_arm_a_justice(has_slots: bool) -> str | None:
    """4,100 channels are armed and disarmed, a hundred at a time."""
    with provider(quotas="armed_quota_bytes = 262144") as it:
        def arming(channel: int) -> tuple[str, dict]:
            close = Tx([coin(channel)], 300, locktime=500)
            slot = {"slot": f"channel-{channel}", "sequence": 1} if has_slots else {}
            return "armpackage", {"args": [hexes([close]), point(coin(channel))], **slot}
        for first in range(100, 4_200, 100):
            channels = range(first, first + 100)
            answers = it.alice.batch([arming(n) for n in channels])
            need(first > 100 or answers[-1]["result"]["package_msg"] == "success", "the first channels were refused")
            it.alice.batch([("abandonarmed", [point(coin(n))]) for n in channels])
        answer = said(it.alice.armpackage, [Tx([Tx([coin(5)], 500).out(0)], 5_000).hex], point(coin(5)))
        if answer != "success":
            own = it.alice.listaccounts()["accounts"][0]
            return f"she has {own['armed']} armed and {own['settled']} settled records, and a justice gets {answer}"
    return None


@reporting_case
def a_strangers_claim_is_offered_beside_a_burst_of_doomed_pins(has_pins: bool) -> str | None:
    """A stranger's claim waits at a full relay. Another sends 40 MB of rivals of her own payments, which only the builder holds."""
    with provider(settings=SMALL_POOL) as it:
        pads = [390_000] * 100 + [200_000 >> n // 2 for n in range(16)] + [0] * 10
        pins = [Tx([coin(6_000 + n), coin(5_000 + n)], 6_800 + 11 * pad, witness_pad=pad) for n, pad in enumerate(pads)]
        crowd(it.builder, it.nodes)
        [it.builder.accept(Tx(pin.inputs[:1], 5_300)) for pin in pins]
        it.stranger.sendrawtransaction((claim := Tx([coin(1)], 1_000)).hex)
        wait(lambda: it.builder.holds(claim), "the claim")
        need(state_of(it.operator, claim) == "waiting", "the relay has room")
        time.sleep(13)
        for pin in pins * has_pins:
            wait(lambda: told(lambda: it.stranger.sendrawtransaction(pin.hex)) == pin.txid, "a pin to be saved", 5)  # noqa: B023
        time.sleep(15)
        need(not any(it.builder.holds(pin) for pin in pins), "the builder took a pin")
        it.builder.kill(), it.builder.again().reaches(1)
        if not happens(lambda: it.builder.holds(claim), 15):
            builders = it.operator.getpackagestatus(claim.txid)["builders"]
            return f"15 s after the builder's restart it lacks the claim, whose status has {builders}"
    return None
