# remembered-parent-changes-a-ladders-goal

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_remembered_fee_coin_leaves_a_ladder_its_goal`
- **Tests:** none

## Known issue

A ladder whose fee coin was lately refused for its fee goes on climbing after its commitment has confirmed.

## How it showed

The payment that makes a ladder's fee coin was once refused for its fee, and got in later. Within ten minutes the wallet leaves a ladder whose rungs take only the anchor of its one parent. The goal is saved as `rung`. The commitment confirms at once, and the ladder still climbs to 256,000 sat, where the control stays at 1,000. By reading, another account can cause it with `rememberparent`. It breaks "if its rungs take only anchors from the call's parents … the goal is those parents".

## Cause

`saved/src/calls/pairing.rs` puts the remembered transaction among the parents, and `saved/src/calls/draft.rs` works out the goal from the longer list. Proven by the listing. Fix the goal before pairing. f7429a71 has no goals.

## Left to try

No cure has been built. The idea under Cause is untried.
