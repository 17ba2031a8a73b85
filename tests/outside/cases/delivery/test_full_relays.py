"""A full relay goes on sending and showing what it has saved."""
import time

from clients import SMALL_POOL, crowd, served
from common import hexes
from ferro import Tx, coin
from harness import happens, need, wait
from providers import Client, Provider, provider, said, state_of, succeeds, told
from verdicts import reporting_case


@reporting_case
def a_full_relay_shows_a_payment_whose_child_alone_was_replaced(is_trigger: bool) -> str | None:
    """The builder holds the payment throughout. The control's relay has room."""
    with served(SMALL_POOL) as (builder, relay, _):
        if is_trigger:
            crowd(builder, [relay])
        payment = Tx([coin(0)], 1_000, outputs=2)
        child = Tx([payment.out(0), coin(1)], 1_000)
        relay.accept(payment, child)
        wait(lambda: builder.holds(child), "the package")
        need(relay.gettxout(coin(0).txid, 0) is None, "the payment was never shown")
        builder.accept(Tx([coin(1)], 4_000))
        wait(lambda: relay.getpackagestatus(child.txid)["builders"]["refusing"], "the builder's refusal")
        time.sleep(10)
        need(builder.holds(payment), "the builder lacks the payment")
        if relay.gettxout(coin(0).txid, 0):
            return (f"10 s later the relay shows the payment's coin as unspent, and `getrawtransaction` gives "
                    f"{said(lambda: relay.getrawtransaction(payment.txid))[:8]}, although it has saved it and the builder holds it")
    return None


def answer_to_a_theft(it: Provider, victim: Client, fees: list[int]) -> str | None:
    """A ladder waits at a full relay for half a minute. Then a rival that pays less than its second rung reaches the builder."""
    rungs, theft = [Tx([coin(1)], fee) for fee in fees], Tx([coin(1)], 2_000, outputs=2)
    succeeds(told(lambda: victim.submitladder([], hexes(rungs), 100)))
    wait(lambda: it.builder.holds(rungs[0]), "the first rung")
    need(state_of(victim, rungs[0]) == "waiting", "the relay has room")
    time.sleep(27)
    it.builder.accept(theft)
    if happens(lambda: it.builder.holds(rungs[1]), 30):
        return None
    risks = victim.listatrisk()["records"]
    it.mine()
    return (f"30 s after a rival of 2,000 sat came, a ladder of up to {fees[-1]:,} had not climbed, and listatrisk had {risks}. "
            f"The next block left it {state_of(victim, rungs[0])}")


@reporting_case
def an_accounts_forgeries_keep_no_other_accounts_ladder_from_climbing(is_trigger: bool) -> str | None:
    """Mallory has fired 1,000 forged transactions within her default quota. The small ones fill the gap that the large ones leave."""
    with provider(settings=SMALL_POOL) as it:
        for k, count, fee, pad in (3, 300, 90_000_000, 390_000), (4, 700, 140_000, 0):
            fuse = Tx([coin(k)], 30_000, outputs=count)
            for n in range(count * is_trigger):
                forged = Tx([fuse.out(n), coin(10_000 * k + n)], fee, witness_pad=pad, bad_signature=True)
                succeeds(told(lambda: it.mallory.armpackage([forged.hex])))  # noqa: B023
            it.block(fuse)
            time.sleep(3)
        crowd(it.builder, it.nodes)
        return answer_to_a_theft(it, it.alice, [1_000, 4_000, 16_000, 64_000])


@reporting_case
def a_strangers_doomed_pins_keep_no_wallets_ladder_from_climbing(is_trigger: bool) -> str | None:
    """A stranger has sent 1,000 rivals of her own small payment, which the builder holds and the relay lacks. She pays 5,300 sat."""
    with provider(settings=SMALL_POOL) as it:
        crowd(it.builder, it.nodes)
        it.builder.accept(Tx([coin(3)], 5_300))
        for n in range(1_000 * is_trigger):
            pin = Tx([coin(3), coin(5_000 + n)], 4_300_000 if n < 300 else 6_800, witness_pad=390_000 * (n < 300))
            wait(lambda: told(lambda: it.stranger.sendrawtransaction(pin.hex)) == pin.txid, "a pin to be saved", 5)  # noqa: B023
            need(not it.builder.holds(pin), "the builder took a pin")
        return answer_to_a_theft(it, it.operator, [1_000, 4_000])
