"""The events of a record that the chain has settled before it is saved."""
from courier_cases import events
from harness import CASES, Net, Tx, case, coin, need, promise, run_cases, wait

CASES.clear()  # those of courier_cases


@case
def ladder_that_is_armed_again_after_its_block_names_the_rung_that_confirmed():
    with Net(1) as (builder,):
        heard = events(builder.start().reaches(0))
        for rung, check in enumerate([need, promise]):
            cheat, marker = Tx([coin(rung)], 1_000), Tx([coin(10 + rung)], 1_000)
            rungs = [Tx([cheat.out(0)], fee) for fee in (1_000, 5_000)]
            builder.block(cheat, rungs[rung])
            for _ in range(2):
                builder.armladder([], [it.hex for it in rungs], 300)
                wait(lambda tx=rungs[rung]: builder.getpackagestatus(tx.txid)["state"] == "confirmed", "the ladder to fire")
                builder.abandonpackage(rungs[rung].txid)
            builder.accept(marker)
            wait(lambda tx=marker: any(it["txids"] == [tx.txid] for it in heard), "a later event")
            told = [(it["event"], it["txids"]) for it in heard if rungs[0].txid in it.get("children", []) and it["event"] not in ("saved", "ended")]
            check(told and all(it == ("confirmed", [rungs[rung].txid]) for it in told), f"rung {rung} confirmed, and the events were {told}")


if __name__ == "__main__":
    run_cases()
