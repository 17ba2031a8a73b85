# one-host-takes-every-outbound-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `one_outbound_peer_takes_all_eight_slots`, `one_address_does_not_fill_a_contacts_message`
- **Tests:** `peers_that_hang_up_and_come_back_never_take_another_s_slot`, `a_host_does_not_get_a_second_slot_by_being_away_when_it_is_drawn`, `callers_from_one_group_do_not_crowd_the_reached_out_of_a_sample`

## How it showed

One address with 24 ports and one outbound slot had all eight within seconds, and still had them after the victim's restart.
24 calls from one address also filled every Contacts message that the victim sent.

## Cause

A peer that hung up without a goodbye could take back *any* slot, by evicting the newest peer. Each identity that was ever drawn got
such a claim, so the host hung up until eight of its identities had one, and then let them all answer.

A sample of contacts put every caller before any node that had been reached.

## Fix

Slots have numbers. A dial is for one slot, a claim is on one slot, and a peer that returns evicts only whoever holds that one. The lost
count among the address groups that a draw avoids, or a host would gain a slot by being away while another is drawn. The second test
guards that: the old code passed it, since it evicted the newest.

Giving a stand-in no claim at all was simpler, but a node whose first peers are gone for good would then not mend a partition for an
hour. So a slot has up to two claims, and the earlier ends the later.

A sample takes one contact from each address group, over both tables, before a second from any.

## Cost

A slow dial that is answered after another has filled its slot is hung up on, even if a different slot has opened meanwhile.
