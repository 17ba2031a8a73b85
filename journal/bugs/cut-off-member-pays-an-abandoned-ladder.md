# cut-off-member-pays-an-abandoned-ladder

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `a_member_that_is_cut_off_pays_no_abandoned_ladder`, `cut_off_member_pays_no_ended_ladder`
- **Tests:** none

## Known issue

A member that is cut off from its group pays the top rung of a ladder that was abandoned meanwhile.

## How it showed

One member cannot reach the other two, and all three hear the builder. A ladder is abandoned at 1,000 sat, with `committed` true. Near its deadline the builder gets its rung of 1,024,000 sat. It breaks the promises on ended records and a group's answers. replication.md admits it, and the project's `cut_off_member_pays_no_ended_ladder` fails with no page or mark.

## Cause

The member cannot tell itself from a sole survivor (saved/src/ladder/consent.rs). That is by reading. That holds only if nothing gets through. Here the builders reach both sides, and so does the gateway. Have the gateway park an abandonment at every member, as it parks a package, and have builders pass on the leader's signed note of an ending. f7429a71 does it too.

## Left to try

The gateway forwards committed calls to members that are behind. It stays a limit only where no gateway reaches that member.
