# group-in-doubt-leaves-a-close-without-a-child

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `close_gets_its_child_at_a_groups_sole_survivor`
- **Tests:** none

## Known issue

While a group cannot commit, Core Lightning's close gets no child.

## How it showed

With two members of three down, or with one down and `copies = 3`, the gateway still serves blocks and carries packages. But the plugin never answers the commitment's broadcast, so lightningd makes no child, and goes on counting blocks toward its deadlines. With the real one in a spike, the close was unconfirmed after 10 blocks in both layouts, and in the next block in both controls. A plain `submitpackage` at the same gateway confirmed. It breaks the promises on the plugin's closes and parked calls, and "any surviving member still sends them to the builders".

## Cause

cln/src/node.rs repeats every -20 and -28 for ever, also one with `data.committed`, `data.parked` or `data.refusal`, on which replication.md tells wallets to act without waiting. Proven with the real one. For a commitment or its child, answer lightningd on those three, and go on repeating in the background.

## Left to try

No cure has been built. The idea under Cause is untried.
