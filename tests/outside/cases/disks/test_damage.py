from ferro import GENESIS, Tx, coin
from harness import Net, happens, need, promise
from verdicts import case


def flip(node, tx):
    """Flips one bit in each copy of `tx` among a stopped node's saved packages."""
    found, needle = 0, bytes.fromhex(tx.hex)[-110:-78]
    for file in (node.data / "saved").glob("*.segment"):
        data = bytearray(file.read_bytes())
        while (at := data.find(needle)) >= 0:
            data[at] ^= 1
            found += 1
        file.write_bytes(data)
    need(found, "the record was not found on disk")


@case
def unrelated_damage_revives_a_disarmed_record():
    """docs/operating.md: "A package that had ended can come back, if the record that ended it was lost." Here that is intact."""
    def play(is_damaged):
        with Net(1, 1) as (builder, relay):
            builder.start().reaches(0).mine(1), relay.start(addnode=[builder]).reaches(1)
            unrelated, parent, funding = Tx([coin(1)], 2_000), Tx([coin(2)], 2_000), {"txid": GENESIS, "vout": 2}
            claim = Tx([parent.out(0)], 5_000)
            relay.accept(unrelated)
            need(relay.armpackage([claim.hex], funding)["package_msg"] == "success", "it was not armed")
            relay.abandonarmed(funding)
            relay.accept(Tx([coin(3)], 2_000)), relay.stop()
            if is_damaged:
                flip(relay, unrelated)
            relay.again().reaches(1)
            builder.block(parent), relay.reaches(2)
            return happens(lambda: builder.holds(claim), 5)

    need(not play(False), "control: it came back with no damage")
    promise(not play(True), "the abandoned record fired, and the builder holds it")


@case
def lost_bump_makes_no_wallet_pay_twice():
    """docs/spec.md §4: "A beaten transaction is never offered again", and a damaged store "keeps what is intact"."""
    with Net(1) as (node,):
        node.start().reaches(0).mine(1)
        first, bump, instead = Tx([coin(1)], 2_000), Tx([coin(1)], 9_000), Tx([coin(3)], 2_000)
        node.accept(first), node.accept(bump), node.accept(instead)
        need(node.command("packages", "backup", str(file := node.dir / "backup.jsonl")).returncode == 0, "there is no backup")
        node.stop(), flip(node, bump)
        node.again().reaches(1)
        promise(happens(lambda: node.holds(instead), 20), "an intact record is not offered")
        promise(not happens(lambda: node.holds(first), 2), "the cancelled payment is offered beside the one that was made in its place")
        promise(node.health()[0] == 503, "the loss is not reported")
        node.command("packages", "restore", str(file))
        promise(happens(lambda: node.holds(bump), 20), "a restore does not bring the bump back")
