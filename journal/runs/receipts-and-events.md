# Quotes, events and receipts in checked histories

The independent check of a record against the promises ran seeds 6501 to 6512, on debug builds with the fixes of receipts. Each run has nine nodes and a gateway, about 1,800 calls and about 30 faults. Four runs at a time shared three cores with other work. Twenty seeds had been planned.

No quote was wrong. Eight seeds reported nothing.

| Seed | Report | What it was |
|---|---|---|
| 6501, 6507 | A false `confirmed` event | [A bug](../bugs/rearmed-ladder-names-the-wrong-rung.md). Seeds from 6509 on ran with its fix. |
| 6501 | `holding` was 0 for three packages that the builders held | `asked` was false, which the checker does not read. They [waited for a replaced parent](../bugs/waiting-remainder-says-no-builder-holds-it.md). |
| 6504, 6512 | Three children were not offered | Their statuses name a replaced parent, for which the specification has them wait. The record of 6504 shows that bump. That of 6512 was not read. |
| 6504 | One builder lacked a package 12 s after a partition healed | No bug. It has version 3, and the healing left it two unconfirmed ancestors. That builder said so, and had it as soon as they had confirmed. |
| 6504, 6512 | A ladder was one rung above the checker's bound | The checker's. In 6504 the price was 18.0 sat/vB for a moment, as five other nodes showed, and the rung paid 17.0. In 6512 two blocks passed the ladder over, which the checker dated from calls that had begun before it. |
