from ferro import P2WPKH, coin
from harness import need, promise
from validity import NO_POINT, POINT, Raw, network, p2sh, p2wsh, twins_of
from verdicts import case


def dry_run(builder, tx):
    return builder.testmempoolaccept([tx.hex], 0)[0].get("reject-details")


@case
def any_script_that_hashes_to_a_p2wsh_program_spends_it():
    """spec.md 2: P2WSH needs "A last witness item that hashes to the program". Rule 1 bars long keys only from P2WPKH."""
    with network(0) as (builder,):
        builder.block(funding := Raw([coin(0)], [(10**6, p2wsh(NO_POINT)), (10**6, p2wsh(POINT))]))
        need(not dry_run(builder, twins_of(funding.out(0), NO_POINT)[1]), "an ordinary script was refused")
        promise(not (said := dry_run(builder, twins_of(funding.out(1), POINT)[1])), said)


@case
def a_small_number_is_not_an_empty_push():
    """spec.md 2: P2SH needs "A last push that hashes to the output". OP_1 pushes the byte 1."""
    with network(0) as (builder,):
        builder.block(funding := Raw([coin(0)], [(10**6, p2sh(b""))]))
        zero, one = (Raw([funding.out(0)], [(990_000, P2WPKH)], script_sigs={0: push}) for push in (b"\x00", b"\x51"))
        need(not dry_run(builder, zero), "OP_0 did not spend the empty script")
        promise(dry_run(builder, one), "OP_1 spends P2SH of the empty script")
