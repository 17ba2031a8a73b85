# losing-branch-is-heard

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_member_on_an_old_tip_tells_of_no_displacement_and_judges_nothing`

## How it showed

A ladder had confirmed on its first rung. A node on the other side of a partition got a block without it, and the gateway's stream then told `climbed`.

## Cause

Only events with a height were checked against the gateway's tip.

## Fix

Every event waits for its node to be on that tip. Once the node has been off it for five times `patience_ms`, its events are left out.

## Cost

An event that only a node which is late for a block has can come that much later, or not at all. The nodes on the tip are sent every change too, and tell of it.
