# What the fixes of format 6 cost the booking

Nothing that these runs can show. They are of `sprint.json`, with `3eb67e4f` (old) and `47b1feb8` (new) in turn under the new harness, on 32 EPYC cores.
All passed their audits at 79,800 steps a second, and none was healthy. Each cell has the three runs in order.

| generator's own cores | build | p50 to reserve, ms | p99 | nodes' µs a step | workers' | generator's p99 lag, ms | stolen, % |
|---|---|---|---|---|---|---|---|
| 4 | old | 28, 23, 21 | 148, 58, 51 | 143, 141, 142 | 114, 114, 112 | 5.9, 3.9, 2.2 | 1.0, 0.2, 0.1 |
| 4 | new | 22, 22, 21 | 56, 53, 52 | 141, 142, 142 | 113, 112, 112 | 2.0, 2.2, 2.3 | 0.1, 0.1, 0.1 |
| 0 | old | 28, 23, 21 | 71, 56, 53 | 139, 141, 141 | 119, 118, 116 | 17, 16, 16 | 1.7, 0.1, 0.0 |
| 0 | new | 26, 22, 22 | 64, 59, 61 | 141, 142, 143 | 120, 117, 116 | 17, 17, 16 | 0.2, 0.1, 0.0 |
| 2 | old | 48, 25, 28 | 198, 86, 104 | 139, 142, 142 | 113, 117, 119 | 39, 39, 42 | 9.6, 0.5, 2.6 |
| 2 | new | 30, 26, 30 | 87, 66, 113 | 143, 145, 142 | 119, 119, 119 | 33, 22, 51 | 2.3, 0.8, 2.3 |

The run that lost 9.6% was not repeated with two cores, since that setting was dropped.

An earlier set, of `59bc888e` with two cores for the generator, met a crowded host, and both builds fell behind. The old one lost 31, 20 and 12% of the machine, and made
26,000, 49,000 and 58,000 steps a second. The new one lost 30, 20 and 12%, and made 41,000, 50,000 and 60,000. The p99s were 13 to 44 s, and the audits passed.
