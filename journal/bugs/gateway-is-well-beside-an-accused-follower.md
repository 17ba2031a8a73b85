# gateway-is-well-beside-an-accused-follower

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of old disks in a group with a member down
- **Cases:** `gateway_is_not_well_while_one_follower_accuses_its_group`
- **Tests:** `gateway_is_not_well_while_one_follower_accuses_its_group`

## How it showed

Only a follower's witness showed the group's loss. Every member's `/health` was 503 and no read was sure, but the gateway's was 200. So was that of a group whose followers had yet to hand their old records in.

## Cause

The gateway failed for what its leader had lost, and took its leader's word about other members for a warning.

## Fix

It also fails while its leader says that the log may lack a member's records.

## Cost

None.
