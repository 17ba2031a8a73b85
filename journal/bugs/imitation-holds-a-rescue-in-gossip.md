# imitation-holds-a-rescue-in-gossip

- **State:** limit
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `strangers_at_two_relays_in_a_row_cannot_hold_it_for_ten_seconds`

## Conditions

This is a [physical limit](../../docs/limits.md). Its test still shows it.

An attacker with many links to two nodes in a row, on every path to the builders, can hold a rescue in gossip for 20 s or more with junk that imitates it. It must fill the second node's link, or keep its signature checks busy. A [carrier](../carriers.md) with a courier goes round those nodes. Without any, carriers take it through them in under a second (`junk_that_imitates_a_heavy_rescue_at_relays_in_a_row_does_not_hold_it`), unless the strangers use up their allowance in the same way.

## Cause

Gossip [goes by feerate and age](../slow-gossip.md). Sharing among the links that brought the packages is no cure: at the second node the rescue and the first one's junk come by one link, and nothing tells them apart.
[crowds.md](../crowds.md) has the orders that were tried.

## Why no fix is possible

Let each of 100 strangers at the first node offer a valid package of the rescue's shape and feerate, when the rescue's link does. Let each of 100 strangers at the second do all that the first node does,
with packages of its own. Identities are free, and a stranger can stay linked, and relay honest traffic, for as long as any honest peer. So the second node sees 101 links with 101 packages each, and
the histories in which any one of those is the rescue look alike to it, whatever messages the protocol has. Only the builders know that the others are double spent.

Whatever its rule, one of them is last, and half are in the later half. 10,201 packages of 25 kB take 20 s on a link of 100 Mbit/s, and as many of 30 signatures take 19 s at 16,000 checks a second.
A third node multiplies that by 101, which is enough for the smallest payment. Taking fewer strangers, or serving them last, does the same to the honest link, which is a stranger's too.

Another order could shorten the wait in one test, as an earlier one did (10.5 s), but the attacker then imitates what that order prefers. Only a path around those nodes helps, and that is the courier.

We checked that argument for evidence which an attacker cannot imitate, and found none.

- **The builders' signed refusals** name each piece of junk only after it has crossed the link. A new identity with a new coin has no record.
- **Fees that a link has brought, or its age,** can be bought once and then used for one attack. The honest link may be new and have brought nothing.
- **Sending names before packages** would cut the bytes by a hundred or so. A third node undoes that, and the junk need not be refused at all: the same flood works if the builders take it, at the price of its fees.

[Searches](../searches.md) do not change it, since they too come by one link at the second node.
