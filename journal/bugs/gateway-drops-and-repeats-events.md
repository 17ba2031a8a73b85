# gateway-drops-and-repeats-events

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `the_last_event_is_not_taken_for_an_echo`, `copying_stops_while_a_node_is_on_an_old_tip`
- **Tests:** `what_follows_a_nodes_own_news_is_no_echo`, `events_are_told_once_and_go_on_when_the_leader_dies`

## How it showed

A package was displaced and restored at one node and then at another. The gateway told `displaced, restored, displaced`, and no more.
And with one node on an old tip, a payment that had ended was told as `saved` twice a second, without end.

## Cause

An event was taken for an echo if any node had told the same text in the last ten seconds, whatever had been told of that package since.
And repair kept copying a record that its target saved, told of and then buried at once.

## Fix

The gateway keeps each package's recent events in order, with each node's place among them. Only what lies ahead of that place is an echo, so
what a node tells after its own news is news too.

An import of a record that blocks have ended now answers `buried` and saves nothing, and repair remembers that for ten minutes.
At first it did so whatever the source. But two copies of an abandonment can differ in whether they have the transaction, and only one that has can
see its conflict. The first then kept the second out, and the nodes differed for those ten minutes. So it is remembered for each source.

## Cost

Where nodes have different stories, an event such as `confirmed` can be told again after the slower node's own news.
