# Core Lightning

## The problem

ferro delivered what it was given, but no stock Lightning node gave it an armed justice. Core Lightning can: its chain backend is a plugin, and its `commitment_revocation` hook hands over each signed penalty.
Its stock backend runs `bitcoin-cli`, and never calls `submitpackage`.

An earlier trial drove version 26.12.1 through a sketch of 105 lines of Python. A *spike* was a small pool kept full at 50 sat/vB.

| Trial | Result |
|---|---|
| A force-close in a spike, with every refusal passed on | 7 refusals, no child, and unconfirmed after 8 blocks |
| The same, with the commitment's refusal called a success | It was in the next block. |
| A cheat while the victim was dead | The penalty was in the next block. |
| The same in a spike, armed at 1 sat/vB | It missed all 20 blocks. |
| Blocks of 165,000 transactions | Each took a lightly optimized `lightningd` 16 to 17 s on three busy cores, and at most 590 MiB. |

We had guessed that "send the parent, then the child" would serve it, as it does ldk-node. But it hears the outcome of its commitment's broadcast only once. After a success it makes a child for that commitment,
and after a failure one for its partner's.

## Decisions

| Question | Choice | What lost, and why |
|---|---|---|
| Which refusals are a success? | Those for fee alone | At first a rival made it a failure, so that `lightningd` would pay for the partner's commitment and outbid nobody. But [the rival may be revoked](bugs/revoked-state-leaves-a-close-without-a-child.md). |
| Who pairs the child with its parent? | The plugin, from its own file | The node remembers a refused parent for only ten minutes, and not across a restart. |
| Who sends them again? | `lightningd`, at each block and every 30 to 60 s. Once they are saved, the node does. | A third schedule in the plugin would add nothing. |
| What goes by courier? | Commitments, and whatever spends by a script | Everything would show the builders where a wallet's plain payments come from. |
| What if ferro is down? | Every call waits. | An error kills `lightningd`. A failed broadcast frees coins that may be spent, and costs a commitment its child. |
| What does the hook wait for? | One write to redb | The sketch asked `lightningd` for the channel and called ferro twice, and lost the penalty if ferro was down. |
| Under which output is a penalty armed? | The channel's, as it is when the queue is worked off. During a splice, none. | The hook does not say. Under the old output, a penalty of the splice would end 144 blocks after that confirmed. |
| When is a channel disarmed? | When `listclosedchannels` has it and no open channel has its id, which is 100 blocks after its last output is settled | At `ONCHAIN` a reorganization could still let a cheat in. A notification is lost in a crash. |
| How is it started? | `ferro` itself is the plugin, which it knows by `LIGHTNINGD_PLUGIN`. | `lightningd` gives a plugin no arguments, so a subcommand would need a wrapper script. |

`cln-plugin` brings six small crates. It also turns on colours and the `log` bridge in `tracing-subscriber`, so the node's logs now leave both out by name. Its sister `cln-rpc` has a model of every method, and we need two calls.

## Checks

CI has a stand-in for `lightningd`, against real nodes. One test kills the plugin at each question to `lightningd`, before each call to the node, and after the node has acted on each. It goes on until a run has no step left to be killed at.

No registry has Core Lightning, so its tests run only on request. These ran with v26.12.1, built without optimization, in a network namespace that had only loopback:

    LIGHTNINGD=/path/to/lightningd cargo test --test it cln::real -- --show-output

| Test | Result |
|---|---|
| It force-closes in a spike. | The commitment was refused alone, went out with its child, got the builder's receipt, and was in the next block. |
| A state is revoked while ferro is down. Both Lightning nodes are then killed, and that state confirms. | The penalties were queued, and armed after the restart. The right one was in the next block. |
| A channel is closed by agreement. | Its penalties were still armed 98 blocks later. Once `lightningd` had let it go, nothing was armed or watched. |

Two runs failed first, both by the tests' own mistakes. They had counted one transaction for each payment of the faucet, which makes two. And they had expected the opener to have a penalty, but its partner had owned nothing in the revoked states.

## What is left

- A penalty has one fee, and takes only the partner's balance. A `lightningd` that is running signs its own, for HTLCs too, and raises their fees.
- The plugin forgets a penalty once it is armed. After a move to another node or group, carry the records over by a backup.
- A splice was tried only with the stand-in.
- The library copies each reply several times. In one run of a test build, a block of 120,000 transactions took the plugin 0.5 s and 220 MiB. The real `lightningd` was not timed on such blocks with this plugin.
