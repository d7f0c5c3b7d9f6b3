# The target, on six machines

[The last attempt](six-machines.md) had no figures for its faults. One machine of 32 cores cannot answer these questions: the load needs about 80 cores,
and neither a real disk's power nor a real link can be cut there.

## The questions

Six nodes have 8 cores each, in three zones that are 2 ms apart, with TLS and 18 partitions. Five million bookings sleep on nodes that are told of too little memory for them.

1. Do they carry 80,000 steps a second at a p99 to reserve of 75 ms, with 5,000 wake-ups from disk a second, while a zone loses its power and returns?
2. Do they carry 250,000 steps a second for five minutes? If not, what is the highest rate, and what limits it?
3. After a power cut of all nodes, do commits resume within 10 s, and is the backlog gone in twice the outage's length?
4. Where does the time go in each phase, beside the least that this hardware could need?
5. At which load do they break, and do they keep 85% of their top rate when they are behind? What do more sleepers and more skew do?

The smallest cluster for that has the six nodes, two workers' machines in each zone, and a machine each for the generator, the gateway and the audit.
