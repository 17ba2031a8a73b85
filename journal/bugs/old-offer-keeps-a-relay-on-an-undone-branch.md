# old-offer-keeps-a-relay-on-an-undone-branch

- **State:** open
- **Rank:** 2
- **Kind:** security, crash or hang
- **Found by:** a model's trial on real processes
- **Cases:** `old_offer_does_not_hold_a_relay_on_an_undone_branch`
- **Tests:** none

## Known issue

If a pruning relay has lost its own snapshot and must undo a pruned block, a peer that offers a snapshot of the old branch can keep it there. If its log repeats `fetching a snapshot of the coins` with two heights in turn, close its port to strangers and restart it.

## Conditions

A random trial met this among honest peers, after a full disk and a restart. It ended there once they had all moved on, but one such run logged over 4,000 fetches. In the case, a stranger goes on offering the old snapshot, and the relay has not followed after 15 s.

## Cause

By reading: the relay wants the old snapshot to replace the one that it lost, and the new one to follow the chain. It has one place for a signed snapshot, so each download ends by displacing the other's. The next begins at once, and nothing is adopted while a download is under way.
