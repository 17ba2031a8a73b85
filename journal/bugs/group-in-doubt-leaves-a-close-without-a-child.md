# group-in-doubt-leaves-a-close-without-a-child

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `close_gets_its_child_at_a_groups_sole_survivor`
- **Tests:** `close_gets_its_child_at_a_groups_sole_survivor`

## How it showed

With two members of three down, or with one down and `copies = 3`, the gateway still serves blocks and carries packages. But the plugin never answers the commitment's broadcast, so lightningd makes no child, and goes on counting blocks toward its deadlines. With the real one in a spike, the close was unconfirmed after 10 blocks in both layouts, and in the next block in both controls. A plain `submitpackage` at the same gateway confirmed. It breaks the promises on the plugin's closes and parked calls, and "any surviving member still sends them to the builders".

## Cause

The plugin repeated every -20 and -28 for ever, also one with `data.committed`, `data.parked` or `data.refusal`, on which wallets are to act without waiting.

## Fix

For a commitment or its anchor's child, the plugin answers `lightningd` on those three. It repeats nothing in the background, since `lightningd` sends both again at each block and every minute. The cure was tried with the tests' stand-in for `lightningd`, and not with the real one.

## Cost

`lightningd` is told of a success that is only parked. `ferro-status` and the log say so.
