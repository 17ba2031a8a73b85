# error-27-saves-a-record

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `error_27_saves_a_record_that_hides_the_package`, `a_refusal_as_already_confirmed_saves_nothing`
- **Tests:** `a_payment_that_fails_as_confirmed_saves_nothing`

## How it showed

A commitment confirmed without its child, and the wallet sent it again with `sendrawtransaction`. The call failed with -27, and yet saved a record. The commitment's status then said `confirmed`, with the child still unconfirmed. Through a gateway the same call saved an abandoned payment again.

## Cause

The node saved the transaction and reported success. Only the RPC layer turned that into an error.

## Fix

The node decides it in the dry run, before any write. If the transaction confirms during the write, the record is taken back before the reply, as for any refusal. The node's model expected the record, and now expects none.

## Cost

A transaction that was first sent after it confirmed is not revived by a reorganization. `submitpackage` still saves it.
