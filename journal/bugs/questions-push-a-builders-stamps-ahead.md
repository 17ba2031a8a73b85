# questions-push-a-builders-stamps-ahead

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_stranger_cannot_void_a_builders_receipts`, `a_carrier_cannot_pass_an_old_receipt_off_as_new`
- **Tests:** none

## Known issue

A stranger's questions can push a builder's stamps ahead, which voids its receipts or lets old ones pass for new.

## How it showed

A stranger with six links, no fees and no more than its allowance for waste makes the stamps of a builder's signed answers gain 1.8 s on its heartbeats in each second. **(a)** From 12 s of lead every node throws away all that this builder signs, also after the stranger has left. After 25 s of questions the lead was 45 s, and a node without a courier had no receipt in 15 s for a package that the builder held. It gets no refusals or quotes either, and payments fall back to the courier, which shows their source. **(b)** A carrier can keep a receipt and hand it over when its stamp has become current: 36 s after the only builder had dropped the package, the status said `holding: 1`. It breaks "A peer cannot forge a receipt", "A receipt expires after 12 s", and "Every package and payment gets the builders' receipts".

## Cause

delivery/src/endpoint/signer.rs gives each lot of one asker's findings the next millisecond, and carries the highest stamp over to every asker. With over 96 refusals among its findings a lot has only 96, so 100,000 questions a second outrun the clock. Keep the order of statements in a counter of its own, or for each asker, and never sign a time that is ahead of the clock. The cause is proven: the stamps were read on the wire, and the same questions without the refusals do no harm. f7429a71 fails both cases too.

## Left to try

No cure has been built. The idea under Cause is untried.
