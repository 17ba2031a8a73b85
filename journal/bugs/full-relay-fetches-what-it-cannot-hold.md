# full-relay-fetches-what-it-cannot-hold

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_full_relay_does_not_fetch_all_of_a_larger_pool_in_vain`

## How it showed

With full pools and no couriers, `ferro sim everything` [had become three times as slow](../runs/delivery.md), and at 12,000 tx/s up to 178 packages were late.

## Cause

A full pool refuses what it would evict at once, and that does not raise its floor. So every relay fetched all of the builders' larger pools, and refused it. That was 3 GB, and kept the builders'
uplinks full for minutes. Each block began it again. 33d1d67 fails that scenario's set-up too, and why its times suffered less was not traced.

## Fix

Once a relay has fetched 4 MiB on one tip that it had no room for, it tells its neighbours the price of the bottom of its pool in place of its floor. A request for what has since fallen under the
asker's floor is answered with nothing, since an offer's feerate is too rough for the asker to tell.

Turning off the refills after a block, which were the suspect, changed nothing.

## Cost

Until the next block, gossip does not fill such a relay's last 101,000 vbytes with what pays less than all that it holds. Builders always name their true floor.
