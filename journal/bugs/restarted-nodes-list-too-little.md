# restarted-nodes-list-too-little

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `members_that_lack_a_record_do_not_answer_in_the_place_of_its_hung_holder`, `without_a_leader_nothing_is_denied_and_the_chain_is_still_read`

## How it showed

Two of three nodes acknowledged a package. One of those lost its disk, and the other was down. The gateway's `listpackages` then left the package out, with no error.
Since nodes [go on without a hung one](refills-wait-for-the-only-refilled-node.md), it did so even while the node that had the package was up.

## Cause

The two other nodes refilled each other. As a quorum they were taken to have all that was acknowledged, which holds only if no disk was lost.

## Fix

A node that has restarted is *unsound*, and so is one whose missed changes were made up only with the help of such nodes. It is sound again once it has been compared with a sound node that has missed nothing, or with all the others.
Only a sound node lists records. The same [now goes for the pool](pool-is-read-from-restarted-nodes.md), and for a gateway that starts later.

## Cost

If one of three nodes is down and both others restart together, the gateway answers `listpackages` and `getpackagedigests` with -28 until the third is back. It cannot tell an old disk from the right one.
