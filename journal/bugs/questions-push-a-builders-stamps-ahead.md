# questions-push-a-builders-stamps-ahead

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_stranger_cannot_void_a_builders_receipts`, `a_carrier_cannot_pass_an_old_receipt_off_as_new`
- **Tests:** `no_flood_of_findings_drives_the_stamps_ahead_of_the_clock`, `a_loss_that_a_flood_leaves_out_is_a_lapse`

## How it showed

A stranger with six links, no fees and no more than its allowance for waste makes the stamps of a builder's signed answers gain 1.8 s on its heartbeats in each second. **(a)** From 12 s of lead every node throws away all that this builder signs, also after the stranger has left. After 25 s of questions the lead was 45 s, and a node without a courier had no receipt in 15 s for a package that the builder held. It gets no refusals or quotes either, and payments fall back to the courier, which shows their source. **(b)** A carrier can keep a receipt and hand it over when its stamp has become current: 36 s after the only builder had dropped the package, the status said `holding: 1`. It breaks "A peer cannot forge a receipt", "A receipt expires after 12 s", and "Every package and payment gets the builders' receipts".

## Cause

Each statement for one asker took the next millisecond, and the highest stamp carried over to every asker. With over 96 refusals among its findings a statement had only 96, so 100,000 questions a second outran the clock. The stamps were read on the wire.

## Fix

A batch has at most eight statements for each way back, so it takes at most 16 ms of stamps, and batches are 20 ms apart. The lead is so never over 32 ms. Each statement is filled to 1,024 findings or 96 refusals, whichever comes first. The oldest findings that do not fit are left out, and if one was a loss, the asker is told of a lapse.

A counter for each asker lost: a carrier sees the asker's id, so it could still push its victim's stamps ahead. Queueing the rest lost too, since nothing would bound that queue.

## Cost

One asker gets at most 8,192 findings, or 768 refusals, by one way in a batch. It asks again for the rest. The wire is unchanged.
