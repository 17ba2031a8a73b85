# full-relay-shows-what-the-builders-have-replaced

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a lead from the random histories, which a case then showed
- **Cases:** `full_relay_hides_a_waiting_payment_that_the_builders_have_replaced`
- **Tests:** `a_payment_is_hidden_for_as_long_as_the_living_builders_hold_its_rival`

## How it showed

A payment waited at a full relay, and a rival replaced it at the only builder. Ten seconds after the builder's refusal, `gettxout` at the relay still had the payment's output.

## Cause

[The view](../full-relays.md) hid a record only behind a rival that the relay had. The builders' answers ranked rivals, and did nothing for a record that had none there.

## Fix

A transaction is hidden while most builders refuse every record that has it, and name a conflict. It comes back when they hold one of those again.

## Cost

The builders answer for a whole record. So if the rival is only its child's, the parent is hidden too, unless another record has it. The relay cannot show the rival, and so shows the contested coin as unspent.

## What was tried

Hiding for any refusal passes the case too. But a payment that only a builder's floor refuses may still confirm, and a wallet that cannot see it would spend its coins again.
