# Traces

A span lives in one process, and OpenTelemetry's API lets nobody choose its id. A run lasts for days in several processes, and its code is run again and again.

## Where the context travels

It is a field of the command, and not of `Start`, `Push` and `Signal`. An idempotency key's fingerprint covers the effects, so a retry from another span
would have been refused as a different request. From the command it goes wherever the request's origin goes: into a job, through the relay, into a run. Nodes make no spans and never parse it.

## Whose children the steps are

We chose by argument.

- *A span for each activation* is never ended by a worker that is killed, and the steps that it did export lose their parent, just when someone wants to look.
- *The starter's span* mixes up the runs that one request starts, and a run from a schedule has none.
- *Ids made from the run's incarnation* need a generator in the user's provider, or else name a root that never arrives, and that no sampler was asked about.
- **The first worker makes a short span, from the start to the claim, and the run's steps store it in the run.** It shows how long the run waited for a worker, and a real sampler decides for the whole run.

So no span covers a whole run. The trace's own length does.

## Waits, once

An attempt's span is made where its code runs, so a replay cannot repeat it. A wait usually ends while no worker holds the run, and is first seen *in* a replay.

The worker already knows whether the history goes on past a step, and the logger uses that. It is not enough here. With it, the test that kills a worker during the call after a wait gets the wait's span twice.
So a traced run counts the events that are recorded while nobody holds it, and each claim says how many its earlier holders were there to see. That makes it at most once: a wait that ends just as its holder dies or lets go has no span.

## What it costs

`sprint.json` on a noisy virtual machine of 8 EPYC cores: three nodes, one partition, 3,200 bookings a second, five runs each, alternately. The worker had the real SDK with its batching processor, and an
exporter that drops what it gets, so **encoding and sending spans come on top.** The machine's speed drifts, so the worker's CPU is also given as a share of the nodes' in the same run.

| | worker's CPU, µs a step | as a share of the nodes' | bytes written a step | p99 to reserve, ms |
|---|---|---|---|---|
| no provider (ten runs) | 31 to 39 | 0.35 to 0.39 | 1,950 to 2,180 | 10.8 to 14.5 |
| 1% sampled | 31 to 42 | 0.37 to 0.40 | 2,210 to 2,460 | 11.1, 11.3, 14.2, 18.4, 25.1 |
| all sampled | 39 to 54 | 0.42 to 0.46 | 2,300 to 2,440 | 11.5, 11.5, 11.5, 16.9, 48.9 |

So a worker pays about 16% for every span, and 6% at 1%. The nodes write about 12% more in both cases, since a run that is not sampled must remember that too. Their CPU showed no change above the noise.
The slow runs were also those in which the nodes' CPU was highest. We put that down to the machine, and have not proved it.

Without a provider, a step pays a few tests for nil. The SDK imports only OpenTelemetry's API, which adds 0.2 MB to the binary.
The example was also run once with the OTLP exporter, against a listener that only checked for the spans' names. No trace has been looked at in Jaeger or Tempo.
