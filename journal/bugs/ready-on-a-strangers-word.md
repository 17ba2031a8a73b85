# ready-on-a-strangers-word

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer, security
- **Cases:** `ready_on_a_strangers_word`
- **Tests:** none

## Known issue

Whoever dials first makes an emptied node answer from height 0.
