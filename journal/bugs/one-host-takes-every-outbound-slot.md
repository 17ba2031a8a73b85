# one-host-takes-every-outbound-slot

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Cases:** `one_outbound_peer_takes_all_eight_slots`, `one_address_does_not_fill_a_contacts_message`
- **Tests:** none

## Known issue

In seconds, and across a restart. It can fill a Contacts message too.
