"""A full relay shows one child of a version 3 parent, as any pool does."""
from connectors_cases import SMALL_POOL, Pay, Wallet, crowd, script, served
from harness import CASES, case, coin, happens, need, promise, run_cases, wait

CASES.clear()  # those of connectors_cases


@case
def an_evicted_sibling_leaves_a_full_relays_histories():
    def is_gone(is_full):
        with served(SMALL_POOL) as (builder, relay, server), Wallet(server) as wallet:
            if is_full:
                crowd(builder, [relay])
            parent = Pay([coin(0)], 1_000, [script(1), script(2)], version=3)
            first, second = (Pay([parent.out(n)], 1_000 + 2_000 * n, [script(3 + n)], version=3) for n in range(2))
            for tx in parent, first, second:
                wallet.broadcast(tx)
            wait(lambda: builder.holds(second) and not builder.holds(first), "the eviction")
            return happens(lambda: not wallet.history(script(3)), 15)
    need(is_gone(False), "the control failed")
    promise(is_gone(True), "15 s after the builder evicted a child, its payee's history still has it")


if __name__ == "__main__":
    run_cases()
