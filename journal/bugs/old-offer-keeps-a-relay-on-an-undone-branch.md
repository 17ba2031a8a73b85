# old-offer-keeps-a-relay-on-an-undone-branch

- **State:** fixed
- **Rank:** 2
- **Kind:** security, crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `old_offer_does_not_hold_a_relay_on_an_undone_branch`
- **Tests:** `old_offer_does_not_hold_a_relay_on_an_undone_branch`

## Conditions

A random trial met this among honest peers, after a full disk and a restart. It ended there once they had all moved on, but one such run logged over 4,000 fetches. In the case, a stranger goes on offering the old snapshot, and the relay has not followed after 15 s.

## Cause

By reading: the relay wants the old snapshot to replace the one that it lost, and the new one to follow the chain. It has one place for a signed snapshot, so each download ends by displacing the other's. The next begins at once, and nothing is adopted while a download is under way.

## Fix

A node that has a need fills no gap. It adopts a snapshot that meets the need, or else fetches one, and asks its peers only for such offers. [Two honest relays](fresh-snapshots-hold-each-other-back.md) met the same loop.

## Cost

None beyond that.
