# gateway-is-slow-to-see-a-reboot

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_member_whose_machine_has_rebooted_is_not_tried_on_each_old_connection`

## How it showed

Under load, `ferro faults --gateway` took a restarted node to be down for a second or more. If the next was killed meanwhile, hundreds of submissions got error -20 although two nodes were up.

## Cause

The gateway keeps idle connections for ten seconds, and under load has many. A machine that has rebooted closes each only when it is used, and so does the test's proxy. Each probe used up one, failed, and was followed by a pause of 50 ms.

## Fix

When a node goes down, the gateway forgets all its connections to it.

## Cost

They must be opened again, also after a mere pause.
