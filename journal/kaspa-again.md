# The comparison with Kaspa, again

We had [published](runs/pool.md) 0.24 to 0.32 of Kaspa's time for admission to a full pool, and 0.03 to 0.04 for a template of 180,000. A model review got 0.32 to 0.49, and 0.08.

**The model review was right.** On this machine our pool, before the ordered tables, gave 0.41 and 0.45, and 0.069 and 0.079. Our own times were close to the published ones. Kaspa's were not: 14 to 15 µs
where we had published 23 to 33, and 420 to 490 ms where we had published 920 to 1,340. So the published ratios came from a machine on which Kaspa's pool was twice as slow. The older column
of that page had said as much, and we headlined the better one.

We cannot go back to that machine. Our guess is the cost of memory there, since Kaspa's template copies every transaction. The ratios do move with it: giving both pools huge pages took them to 0.34 and 0.35,
and to 0.029 and 0.046.

    cargo run --release --manifest-path lab/baselines/kaspa/Cargo.toml

Real CPU time at 49aa3b9, in three runs on a machine with a load average of 24 to 55 (raw: `070efa2:results/pool/kaspa.txt`). Each cell is the range of the runs' medians.

| | ferro | Kaspa | Ratio |
|---|--:|--:|--:|
| Admission | 2.5–2.9 µs | 6.9–7.4 µs | 0.34–0.40 |
| Admission to a full pool | 4.7–5.9 µs | 15–21 µs | 0.27–0.33 |
| Replacement | 5.9–6.9 µs | 15–17 µs | 0.35–0.46 |
| Template of 3,300 | 0.47–0.49 ms | 12–13 ms | 0.04 |
| Template of 180,000 | 24–30 ms | 410–500 ms | 0.05–0.07 |
| Removing a block of 3,300 | 5.3–5.8 ms | 32–37 ms | 0.15–0.18 |
| Removing a block of 180,000 | 71–87 ms | 2,040–2,320 ms | 0.03–0.04 |
| Memory, body included | 546 B | 2,171 B | 0.25 |

Kaspa's time for a full pool was higher in these runs than in the two above, so part of that ratio's fall is noise. Across all of them it is fair to say 0.3 to 0.5 for an admission of any kind,
and 0.05 to 0.08 for a large template.
