# A real builder with 9,600 couriers

**The question.** Among 12,000 nodes a builder has 9,600 courier links, each under its own identity, and most bring their first rescue without credit. Only the simulator had tried that. `many-couriers` has one identity, and sends no rescue.

**It holds them, and is slow to get them back.** Nothing was changed for it.

A throwaway client gave each link a transport of its own, from 230 addresses on loopback, and [the census's](full-builders.md) traffic: each second 416 offers, 312 carried rescues, 75 payments and 475 asks. Rescues had real signatures.
`ferro load` added 3,000 tx/s through a second builder. The builder had two cores of a crowded machine, on which its main thread got 60 to 70% of one. That is about what a host with 40% stolen gives. There was no tunnel, and no delay.

| | Result |
|---|---|
| Steady | The main thread uses 0.35 to 0.38 core, with a flat profile, and signatures 0.14. The process has 155 MB after 20 s |
| Receipts | A p99 of 14 to 140 ms for a link's first rescue, and the same for later ones |
| Under the seven attacks on a builder, from starved attackers | No courier lost its link, and the p99 was 17 to 120 ms. The main thread took all that it got |
| Killed, and started again | All were linked **18 s** later, at 700 a second. Callers were put out 3,000 times a second, before any key exchange |
| Cut off for 24 s | **Its links end after about 15 s**, since TCP gives up after 15 tries that are a second apart. After the healing 6,200 were back in 14 s |

- **A hard limit of 20,000 open files is enough**, and so is the kernel's default accept queue of 4,096. That overflowed only in the run with the cut.
- **The return is bound by key exchanges**, which are about a third of the builder's samples then. They have the least weight, so the couriers that were back had their receipts in under a second.
- That client dials every 2 s, as a courier with a package does. The others spread their dials over 11 s and more. Until a link is back, rescues reach the builder through its fellows, which was not part of this trial.

Key exchanges could run on the verifiers' threads, or a courier could resume its last session. Neither was tried.
