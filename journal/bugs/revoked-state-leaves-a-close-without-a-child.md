# revoked-state-leaves-a-close-without-a-child

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on Core Lightning's plugin
- **Cases:** `close_gets_its_child_although_a_revoked_state_is_pooled`
- **Tests:** `a_commitment_goes_out_with_its_child_past_any_rival`

## How it showed

A partner puts a revoked commitment into the pool, at 5 sat/vB while blocks cost 50. When an HTLC expires, lightningd's close is refused with `insufficient fee`, 1,275 sat short, and never gets a child. With the real one and an HTLC of 500,000 sat, neither commitment had confirmed 45 blocks after the close. Without the revoked state the close was in the next block. The partner risks nothing with a state in which it owns nothing, and can hold an expired HTLC for as long as fees stay high. It breaks the promise on the plugin's closes: a commitment that lacks only fee counts as sent, and goes with its child. The guide names no exception.

## Cause

The plugin called every refusal with a rival a failure, so that lightningd would pay for the partner's commitment. But it has anchors only for the partner's unrevoked ones, and hears the outcome only once. That was proven with the real one.

## Fix

A commitment that lacks only fee is a success, whatever its rivals are, and its child then outbids them.

A failure would serve better if the rival were the partner's current commitment, whose anchor is the cheaper way. But a plugin cannot know that:

| Sign | Why it proves nothing |
|---|---|
| The rival has had no penalty. | A state in which the partner owns nothing has none, and nor has one from before the plugin. That is just the state which a partner can pin for nothing. |
| Its number is that of ours, or higher. | The two sides count apart. A partner who revokes state n and signs no answer leaves ours at n. And the numbers are obscured by keys that `lightningd` does not list. |

A wrong success costs fee, and a wrong failure an HTLC.

## Cost

Against the partner's current commitment, the child must outbid it and its descendants, where it could have paid for it. The real `lightningd` was not run after this change.
