# The baseline

The tag `baseline` is commit `f6f1146fa6c6f29900b25a492c881c54b97f1de0`: the first that ran Tidewell's booking from
start to finish, with `smoke.json` passing its audit. Nothing had been tuned. A conflict ran the step again, and a
leader made its next entry as soon as the last was applied.

It does not carry `sprint.json` or `peak.json`. A run that fails its audit has no figures, so what follows is the
progress that the benchmark printed. One run each, on a virtual machine with 32 AMD EPYC cores that ran nothing
else, with 15 nodes, 5 partitions and 4 workers.

## `sprint.json`: did not drain

| second | steps/s | in flight | time to reserve p50 | p99 |
|---|---|---|---|---|
| 10 | 66,491 | 36,474 | 0.7 s | 3.1 s |
| 20 | 51,155 | 40,706 | 3.0 s | 10.2 s |
| 30 | 31,820 | 43,788 | 5.8 s | 21.0 s |
| 60 | 12,507 | 21,343 | 30.4 s | 58.2 s |
| 90 | 668 | 1,938 | 80.2 s | 89.7 s |

1,512 of 479,710 bookings were unfinished when the time for draining was over, so the audit failed. It also
reported two trucks whose capacity was not their start less what *finished* bookings held, as is to be expected
while bookings are unfinished; the run was not examined further.

## `peak.json`: did not drain

| second | steps/s | in flight | time to reserve p50 | p99 |
|---|---|---|---|---|
| 40 | 26,197 | 521,046 | 1.2 s | 19 s |
| 200 | 21,558 | 799,504 | 116 s | 145 s |
| 320 | 29,246 | 617,590 | 203 s | 242 s |
| 560 | 14,941 | 222,283 | 386 s | 501 s |

About half of the 5.1 million bookings had ended after 560 s. The run was stopped at 720 s, before its audit was over.

## `sprint.json --rate 4000`: the figures that it does have

A quarter of the rate, with a passing audit:

| | |
|---|---|
| steps a second | 20,029 |
| time to reserve p50, p99, p99.9, worst | 12.0, 26.4, 47.6, 298 ms |
| wake lag p99 | 12.2 ms |
| CPU for 1,000 steps: nodes, workers | 0.686 s, 0.220 s |
| memory of a node | 226 MB |

## What it showed

The rate falls as the backlog grows, which is the mark of work that is wasted and not just queued. The bookings that
were left had reserved nothing: they were those of the busiest trucks, losing one swap after another.
[busy-keys.md](busy-keys.md) is about that.

# The second baseline

second baseline: 5441727e9e4df5948e74b124fe8ebe76b397840e

That is the first commit with the honest benchmark: workers are plain, a file can add network and disk delays and has three zones, a gap
is counted for each client, and the audit is stricter ([benchmark.md](benchmark.md), [lab-network.md](lab-network.md)). It comes after the
fixes for every known wrong answer, and before any work on the booking's speed. All ratios from here on are against it, run
alternately on the same machine.
