# resumegroup-denies-commits

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `resumed_group_denies_no_acknowledged_package`
- **Tests:** none

## Known issue

An acknowledged package is -5, where the group cannot know.
