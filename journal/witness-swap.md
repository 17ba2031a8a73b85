# Witness swap

## The problem

A co-signer can relay the shared parent with a swollen witness. It has the same txid, so the honest version
looks like a duplicate, and the rescue's child must pay for up to 100,000 vbytes that it never asked for.
Simply preferring the lighter witness would add no fee, and a signer could then relay one transaction again
and again, a byte lighter each time. So the swap needs a new transaction to pay for its bytes.

## Decisions

- **A swap is a replacement**, even with no conflicts: it has a fee gain and bytes, counts in the totals, and
  does not evict. The entry keeps its place and its descendants, and gets a new key so that gossip treats it
  as new.
- **Each way is staged whole**: with the swap, and with the twin. Size changes which members a full cluster
  must lose, so the two can have different conflicts. The first that passes wins and the quote is the least
  over all. Paying more can therefore never turn an acceptance into a refusal.
- **A lighter witness that is invalid is ignored**, and the package is judged with the twin. It is verified even
  when the caller says that a dry run checked the signatures, since that dry run may have passed by ignoring it.

## Several twins, and a wrong guess

With several lighter members the gain may cover only some. Trying every subset is out of the question, so we
try the *k* smallest for each *k*. We guessed that 64 ways would cost about 20 ms at worst. Then we built the
worst case: 63 lighter parents, and a child that pays for conflicts in 100 hard clusters but fails on the
diagram. It is refused, so it can be sent again for nothing.

`cargo bench -p ferro-pool -- costly`: real CPU time on a busy shared machine, three seeds, one after the other.

| | Refusal | With a quote |
|---|--:|--:|
| Every way | 339–362 ms | 779–802 ms |
| All, none, and those between only while under 1,000 transactions have been staged (chosen) | 7–11 ms | 18–27 ms |

This is a limit that an attacker can use up, which we otherwise avoid. What he gains is bounded: swapping all
is always tried, and costs at most the package's own bytes more than swapping some. It departs from the letter
of rule 9 only for a package with many lighter members or a large neighbourhood, whose gain covers some of them
but not all.
