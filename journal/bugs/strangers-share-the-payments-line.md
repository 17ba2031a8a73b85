# strangers-share-the-payments-line

- **State:** fixed
- **Rank:** 3
- **Kind:** security
- **Found by:** a reading of the RPC server
- **Cases:** none
- **Tests:** `a_wallets_payment_does_not_wait_behind_strangers`, `a_call_keeps_its_place_after_its_client_has_gone`

## How it showed

By reading: strangers' calls waited for the same 1,024 places as wallets' payments. A stranger who hung up gave back its place while its call stayed in the main loop's queue, so that queue had no bound.

## Cause

`Lane::of` put strangers with payments. The places belonged to the HTTP request, which is dropped with its connection.

## Fix

Strangers have a line of their own, with 256 places. Every submission takes its places along into the main loop, which gives them back with the reply.

## Cost

At most 256 strangers' calls share a sync. A wallet's payment can still have that many in front of it.
