# gateway-health-shows-a-password

- **State:** fixed
- **Rank:** 2
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `gateways_health_does_not_show_a_password`
- **Tests:** `gateways_health_does_not_show_a_password`

## How it showed

If a node's `rpc` was written as `http://user:password@host`, anyone could read that in `/health`. It was in the log too.

## Cause

The address is the node's name in every report.

## Fix

The gateway refuses such a file. That password was never used: it belongs in `auth`.

## Cost

A gateway with such a file does not start until the address is mended.
