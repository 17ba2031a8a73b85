# Restoration

## The problem

In replacement cycling an attacker displaces the victim with a transaction that also spends a coin of his
own, then replaces that by spending only his own coin. The contested output is free again and the victim
is gone. Every node must put it back, without the victim's help. The store that does so is itself a target:
it can be flooded, kept busy, or made to forget. The options below were rejected by working through an
attack on each; only the chosen ones were built. Most of the attacks are tests in
`crates/pool/tests/it/examples/restoration.rs`.

## When to try again

| Way | The attack on it |
|---|---|
| When a contested output becomes unspent | He withdraws only the *child* of his rival commitment. The output stays spent, by a parent with no fee. Siblings and full clusters share no output at all. |
| When any conflict leaves | Every bump of a loop wakes every earlier version: quadratic work. |
| That, keeping a few for each output | A few cheap bumps push the victim out. |
| When the price falls (chosen) | |

A package waits at *gates*, each with a level: the fees of an output's spender with its descendants, the
fees of a version 3 parent's child, the fullness of a cluster, or simply the tip. It is tried when a level
falls below what it could pay. A bump raises the level, and wakes nobody. When it falls, the best package
goes first, and its return raises the level over the others.

In a loop whose every version is kept, a bump cost 3.2–6.2 µs among the first 1,000 and 3.6–4.5 µs among
the next 99,000 (`cargo bench -p ferro-pool -- bump`; real CPU time, idle machine, nine runs).

We got one case wrong, and the model test found it. A package waited behind its parent's rival. The parent
then came back with a richer child, and held the gate itself, so the level never fell. A package now also
wakes when one of its own ancestors gets in.

## What to drop when the store is full

The plan was lowest feerate first. But a loop pays only for its last version, while every version has a
high feerate. Filling the store with them would cost one sat a byte, whatever they pushed out.

So each transaction remembers its *credit*: the fee that it added to the pool, beyond what it replaced. The
credits of a loop sum to the one fee that is really offered. The store drops the least credit for each
byte, so to push a package out an attacker must add fees, across the whole 32 MiB, at that package's rate.

A victim that itself got in by barely outbidding someone has little credit. We see no way to tell it from a
loop's version; its own node still holds it as a saved package.

## What is kept

Each displaced transaction that pays its way, with all its unconfirmed ancestors, so that a child can bring
back a parent that was evicted later. Keeping only whole chunks would let an attacker join the victim's chunk
and then double-spend his own part. The victim of a plain bump, which spends nothing new, is not kept:
whatever displaces the bump would displace it too. Evicted transactions are not kept either.

## It is not free relay

A package returns through ordinary admission, so its whole fee is added to the pool again, and the next
cycle must outbid it again.

## Waking in vain

Packages that wait at two gates can be moved from one to the other, all of them, by one small replacement
that frees each gate in turn. At first that cost the attacker nothing more, however full the store.

A fixed number of tries for each package would let him use up a victim's tries for a few hundred sat. So a
package may be woken in vain once for every 41 sat of its credit, which is one input's relay fee. The work
is then bounded by the fees that the stored packages brought. A loop's versions are soon gone, while wearing
out one victim costs more than its credit. A new tip wakes for free.

With that alone the model test failed (history 94): an honest package was dropped before it was due. Every
package now has eight more tries.
