# lost-bump-leaves-nothing-offered

- **State:** open
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `lost_bump_makes_no_wallet_pay_twice`
- **Tests:** `a_lost_bump_s_predecessor_stays_ended_until_its_wallet_submits_it_again`

## Known issue

One flipped bit in a bump leaves neither it nor its predecessor offered. The node is then `incomplete`, so send it again.

## Conditions

A lone node's disk damages the record of a fee bump, and the node has no copy in memory. The package that the bump replaced is intact, and stays ended. So neither is offered, and the node is `incomplete`.

## Why the predecessor must stay ended

Its record says only that something has superseded it. What that was is lost, and reviving it can make the wallet pay twice:

1. The wallet pays an invoice with A, from coin 1.
2. It cancels A with B, which sends coin 1 back to itself. Or it bumps A with B, and then abandons B when no pool holds either. The node has now promised never to offer A again.
3. It pays the invoice with C, from coin 3.
4. The disk loses B, and in the second history its abandonment too.

A and C share no coin. If the node offers A again, both confirm, and no later restore undoes that. A ladder does worse: it goes to its top rung for its deadline, and outbids the bump that the builders still hold.

The test shows that a wanted bump and an abandoned one leave the same bytes of the predecessor. So no rule can revive it in the one history and not in the other.

Leaving it ended does harm that can be mended. `/health` is 503, the bump's txid gets -28, and the builders keep the bump if they had it. A restore brings the bump back, and the wallet can submit either package again.

## What else was weighed

Writing each bump twice would outlast one flipped bit. But a bump is no likelier to be damaged than a first package, and any damage to both copies brings the same choice back. A [group](../../docs/replication.md) keeps such copies on separate disks.

The first case, `lost_bump_leaves_nothing_offered`, damaged every copy of the bump and then demanded that one of the two be offered. Only a revival could pass it, so it was replaced by a case of the history above. That case and the test show that the predecessor stays ended. They pass with or without a cure, and nothing has cured this: `is_ending` accepts no bump.

## Left to try

Only the loss of every copy is a limit. A second copy of each bump would outlast one bad sector, and has not been weighed.
The store now [keeps endings twice](../damage.md#endings-are-kept-twice), and would do that for any value that `is_ending` accepts. For bumps that means three writes of each, and twice their room, which needs measuring under a herd and charging to accounts.
