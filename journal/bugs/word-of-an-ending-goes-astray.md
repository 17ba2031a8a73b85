# word-of-an-ending-goes-astray

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

This is a part of [cut-off-node-climbs-ended-ladders](cut-off-node-climbs-ended-ladders.md), which stays open.

## How it showed

[Word that a ladder had ended](cut-off-node-hears-of-no-ending.md) did not reach a copy whose rung no builder held, and that went on climbing. Nor did it if one stranger had asked each builder about
the rung 16 times, on an older link. A hundred false words a second would have used up a link's ration too.

It also reached a copy that it was not meant for. A ladder was restored behind another gateway, which was then switched off, and abandoned at its old nodes. The live copy stopped climbing until its deadline was near.

## Cause

A builder passed the word to the first 16 who watched a spender of the ladder's coins. That could be nobody, or anybody.

## Fix

The nodes behind a gateway have a secret in common already: the writers that they have [heard of](bump-misses-a-package-in-doubt.md). Each hashes its latest 16 with a builder's key, and gives that builder the
names. The builder passes an ending to the links that share a name with its sender's. Its pool and its watches have no part in that, and the ration is gone.

Each link has its own room for names, so strangers can fill nothing. A builder that gives the names away spoils only what it could withhold. A restore carries no hearsay, so a ladder's new nodes hear nothing from its old ones.
The seals are checked as before.

The test of the ration let 100 of 15,000 false words through. It now lets none through.

## Cost

Behind a gateway, one message of at most 130 bytes on each courier link, and again when a new writer is heard of, at most once a second. A builder keeps up to 16 names for each link, and learns which nodes share a gateway.
Each ending goes to all the other nodes, whether or not they still have the ladder open.

Nodes that share none of their latest 16 writers pass no word. Nodes that one gateway has linked, or whose `writers` file was copied, go on passing it after they are parted.
A ladder that is abandoned on one side then waits once for its gateway on the other, as after a pause, unless you submit it again.
