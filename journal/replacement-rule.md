# The replacement rule, and quotes

The specification fixes the rule. This is why it is right, and what we had to decide in order to keep it
exactly. Nothing here was chosen by measurement except where figures are given.

## Why wire bytes

A replacement makes every node download it. Bitcoin charges for that by virtual size, in which a witness
byte counts a quarter. A transaction that is nearly all witness then relays four bytes for each one that
it pays for, and can be bumped for ever at that discount. Charging serialized bytes closes the gap. It
costs an honest bump little: an ordinary payment of 141 vbytes pays for 222 bytes.

## Why not replace by feerate

Letting a much higher feerate win, whatever the totals, would end the pin in which an attacker attaches
a large, slow child. But the pool's fees could then fall, and an attacker could go round in a circle,
relaying without paying. The promise that each replacement adds fees rules it out. So that pin remains,
and we bound it (version 3), turn walls into prices (sibling and cluster eviction), and state the price.

## Why headroom

If a large replacement evicted in the same step, the pool's real total could fall although the rule was
met on paper. So it goes over the cap, and the next ordinary admission or block evicts.

When the headroom itself runs out, the specification drains it first, "as a step of its own". It also says
that a refusal changes nothing, that a dry run agrees, and that a quote is exact. A drain raises the floor
and may evict the replacement's own parents or conflicts, so the four pull against each other.

| Way | What breaks |
|---|---|
| Drain, then judge | A refused package has changed the pool, and the dry run can disagree |
| Judge, then drain around the package | It can enter under the new floor, and eviction is no longer worst first |
| Drain, judge, undo | Nothing, but a refused package can evict and restore a tenth of the pool, for free |
| Judge as if drained; drain only if it passes (built) | Nothing that we know of |

The last is cheap because evicting a cluster's last chunk leaves its other chunks as they were. The
drained pool is the index with its end cut off, and one key describes it.

## Quotes

A formula for the shortfall would be a second copy of the rules, and the diagram and the full pool have no
simple one. But more fee on the childless transaction never breaks a rule, and the conflicts do not depend
on fees at all. So the quote is a bisection that calls the real check. It starts at the rule on totals,
which usually decides, and then takes two checks.

No verdict depends on a budget: any cluster that it touches is first made optimal. A budget that an
attacker could use up would let him choose the verdict.

## A full cluster

"One at a time from the worst end until it fits" leaves open what happens when a removal cuts others off
from the package. We do not take those: they no longer overfill anything, and charging for them would be a
pin. Finding that out after each removal is quadratic in up to 4,000 transactions. Run backwards, best
first, it is one pass of a union-find.

After a reorganization a cluster can be too large to linearize at all. Its worst end is then found by
peeling off the childless transaction that pays least. That is not always the optimal order: a returning
child counts at its own feerate, even if it is paying for a parent.
