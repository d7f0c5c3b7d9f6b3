# Six machines

## The questions

At about 90 µs of the nodes' CPU and 80 of the workers' for a step, 250,000 steps a second need over 45 cores with the load. One machine of 32 is full at 130,000.
It also cannot cut a real disk's power. So these need separate machines:

1. Do six nodes of 8 cores in three zones, with TLS, carry 250,000 steps a second at a p99 under 50 ms? If not, what is the limit?
2. Do they go on when a zone loses power, with millions of bookings asleep?
3. Does a power cut of all nodes lose anything from the shared log and the segments?

The smallest cluster for that has the six nodes, about 36 cores of workers, and a machine each for the generator and for the gateway with the audit.
