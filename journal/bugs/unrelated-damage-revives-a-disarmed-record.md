# unrelated-damage-revives-a-disarmed-record

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `unrelated_damage_revives_a_disarmed_record`
- **Tests:** none

## Known issue

It fires, although its deletion is intact.
