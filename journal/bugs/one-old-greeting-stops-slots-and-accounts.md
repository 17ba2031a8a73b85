# one-old-greeting-stops-slots-and-accounts

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `stopped_old_member_holds_back_no_timed_close`, `upgraded_group_names_a_member_of_the_last_release_and_goes_on`
- **Tests:** `the_level_outlasts_an_old_member_and_every_restart`

## How it showed

An upgraded group's member is replaced from an image that still has f7429a71. The operator notices after 3 s, and stops it. The two others go on, but a timed close for height 5 is still `armed` 20 s after block 9, and every account's package is `storage-failed`. That lasts until the member returns upgraded. `/health` is 200, `listatrisk` is empty, and the status says only that a member is down and that no other may restart. A close that is late can cost an HTLC. It breaks the promise on majorities, "A group goes on while a majority is up", and the promise on firing.

## Cause

A member kept each other member's last greeting as that one's release, even after its link had gone. The leader then refused every slot and account, and its own release of a due slot too.

## Fix

The group has [one level](../group-level.md), which never falls. A member below it is not heard, and the others name it as `group-outdated`.

## Cost

The log's header gains a byte. A group upgrades in turn only from the release before.
