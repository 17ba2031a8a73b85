# full-builders-make-rescues-late

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the simulator's census
- **Cases:** none
- **Tests:** `no_rescue_is_late_and_the_queues_drain_although_all_builders_are_slow`

## How it showed

With six builders of 40 at 60% of the packets that they need, 5 of 2,415 rescues took over ten seconds among 12,000 nodes. With all at half, 54 of 690 did among 100.

## Cause

A full builder went on passing on payments, answering retries and sending heartbeats, so its queue dropped an eighth of all packets. TCP sends a lost one again after 4.4 s there, and a rescue that is lost twice is late.

## Fix

A builder learns within two seconds that its network is full, says so, and [sheds all but rescues](../full-builders.md).
