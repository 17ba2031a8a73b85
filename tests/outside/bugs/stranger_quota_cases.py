"""A payment at the going price is never refused for the strangers' quota."""
from contextlib import contextmanager

from connectors_cases import SMALL_POOL, Electrum, Wallet, code, outcome, start_group
from goal_cases import SMALL_BLOCK, crowd, step
from harness import CASES, Net, Tx, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of the imported files


@contextmanager
def served(quota_bytes, members=0):
    """A builder of small blocks, a relay or a group's gateway, and a server in front of that."""
    net = Net(1, members or 1, block_vbytes=SMALL_BLOCK)
    settings = f"{SMALL_POOL}[saved]\nstranger_quota_bytes = {quota_bytes}\n"
    with net as (builder, *relays):
        builder.start(settings=SMALL_POOL).reaches(0)
        front = start_group(builder, relays, settings) if members else relays[0].start(addnode=[builder], settings=settings).reaches(0)
        yield builder, front, Electrum(net, front).start().reaches(0)


@case
def stuck_cheap_payments_do_not_shut_out_a_justice():
    with served(1 << 20) as (builder, relay, server), Wallet(server) as public:
        first, second = Tx([coin(1)], 55_000), Tx([coin(2)], 55_000)
        need(outcome(public.broadcast, first) == first.txid, "control: a justice was refused with room in the quota")
        step(builder, relay)
        taken = 0
        for at in range(100, 6_100, 500):
            public.send([public.request("blockchain.transaction.broadcast", Tx([coin(at + n)], 220).hex) for n in range(500)])
            taken += sum("result" in reply for reply in public.reply(120))
        need(taken > 1_000, f"only {taken} payments were taken")
        crowd(builder, relay, 50, 5.2)
        step(builder, relay)
        wait(lambda: relay.getstatus()["node"]["records"]["waiting"] > 1_000, "the payments to be evicted")
        with Wallet(server, "127.0.0.2") as victim:
            said = outcome(victim.broadcast, second)
        promise(said == second.txid,
                f"behind {taken} evicted payments of 2 sat/vB, a justice of 500 sat/vB got {said!s:.120}, and /health is {relay.health()[0]}")


@case
def a_justice_beyond_the_quota_is_sent_and_said_to_be_unsaved():
    for members in 0, 3:
        with served(8_000, members) as (builder, front, server), Wallet(server) as public:
            said = [outcome(public.broadcast, Tx([coin(100 + n)], 5_000)) for n in range(60)]
            need(isinstance(said[0], str) and not isinstance(said[-1], str), "the quota was not filled")
            said = outcome(public.broadcast, justice := Tx([coin(1)], 55_000))
            promise(happens(lambda: builder.holds(justice), 10), f"a justice of 500 sat/vB was not delivered, and got {said}")
            promise(code(said) == -20 and "not saved" in str(said), f"it is beyond the quota, and got {said}")
            promise(code(outcome(front.getpackagestatus, justice.txid)) == -5, "it was saved after all")


if __name__ == "__main__":
    run_cases()
