# gateway-keeps-an-unheard-members-last-word

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises
- **Cases:** `gateway_passes_on_what_an_unheard_member_takes_back`, `gateway_says_missed_if_a_member_dies_with_the_last_word`
- **Tests:** `a_node_that_is_no_longer_heard_takes_back_only_its_own_word`, `a_word_is_doubted_once_if_only_silent_nodes_have_told_it`

## How it showed

In four runs under faults, a gateway's last event on a package was a returning member's `saved`, `displaced`, `conflicted` or `confirmed`, and the status said otherwise. Three staged returns did not repeat it. A departure does: a follower is cut off, meets a rival at once, and gets the package back three seconds later. The gateway tells `saved`, `displaced` and `waiting`, and no more. It does the same if that member dies.

## Cause

The gateway hears only its healthiest members. It passed on one member's event, and skipped the one that put it right, since the member had ceased to be heard in between. The others had nothing to tell, and so it saw no gap. [An earlier fix](gateway-ends-on-a-late-members-event.md) covered only events that follow a block within ten seconds.

## Fix

The gateway remembers the packages on which a minority has had the last word (`crates/gateway/src/events/lone_words.rs`). Those members are heard on that package whatever their health. If they stay unheard for a second, lose their stream or catch up, it tells `missed`.

Waiting for a majority before each event would hide the rival that only one member sees. Telling `missed` alone would be right, but would send wallets to ask what the member is about to say.

## Cost

A member's failure now brings one `missed` if its pool had differed from the others'. The gateway keeps at most 262,144 such words, of 16 bytes each.
