# ladder-misses-a-climb

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

After its node was out of touch, or against some pins without a courier.
