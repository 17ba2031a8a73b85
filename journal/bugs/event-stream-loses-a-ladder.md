# event-stream-loses-a-ladder

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** `event_stream_follows_a_ladder_up_its_rungs`
- **Tests:** none

## Known issue

After a climb, a filtered stream misses the rival, and with it the preimage.
