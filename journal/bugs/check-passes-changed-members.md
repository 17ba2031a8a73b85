# check-passes-changed-members

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's trial of a Lightning service provider's work
- **Cases:** `check_refuses_a_changed_list_of_members`
- **Tests:** none

## Known issue

`ferro node --check` passes a changed list of members, although the node then stays out of its group. Keep the members' ids as they are.

## Cause

No disk has the list. Members compare a hash of it in their greetings, so only a running node finds out. The cure is to store that hash in the log's header, which belongs with the next change of the stored format.
