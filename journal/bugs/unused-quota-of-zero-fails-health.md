# unused-quota-of-zero-fails-health

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent attempt to break the fixes of monitors
- **Cases:** `node_that_is_no_tower_is_healthy`, `one_large_refused_payment_does_not_fail_health_for_good`
- **Tests:** `node_that_is_no_tower_is_healthy`

## How it showed

A node with `saved.max_watched = 0` was 503 from its start. Another stayed 503 after one large payment was refused, although it took usual ones.

## Cause

The first fix of [the alarm for quotas](full-armed-quota-raises-no-alarm.md) took a quota of zero for a full one, and never forgot the size of a refused record.

## Fix

A quota of zero switches its calls off, and is never full. A refused size counts for a minute.

## Cost

None.
