# Bookings with one log and one link for a node

`sprint.json` ran on 32 EPYC cores, with format 7 (2930798a) and format 8 (d8f9ec39) in turn. Every audit passed.
The host was busy. Runs that lost over 3% of the machine were not repeated, so only those with a small last column can be compared.

| nodes, partitions | format | p50, ms | p99, ms | nodes' µs a step | workers' | stolen, % |
|---|---|---|---|---|---|---|
| 15, 5 | 7 | 15,860; 21; 13 | 29,229; 50; 26 | 229; 112; 110 | 216; 97; 99 | 52; 14; 1 |
| | 8 | 13; 13; 38 | 28; 29; 118 | 108; 110; 115 | 97; 99; 100 | 1; 1; 19 |
| 3, 5 | 7 | 12; 16; 13 | 31; 43; 63 | 106; 113; 110 | 90; 95; 93 | 0; 6; 1 |
| | 8 | 22; 15; 56 | 47; 32; 152 | 109; 105; 113 | 96; 94; 97 | 12; 1; 24 |
| 6, 12 | 8 | 12 | 36 | 142 | 100 | 0 |
| 3, 100 | 8 | 199 | 778 | 181 | 88 | 11 |
| 15, 40 | 8 | 348 | 2,638 | 163 | 108 | 23 |
| 3, 256, at 100 bookings a second | 8 | 2.9 | 9.5 | 4,027, or 2.0 cores | 606 | 0 |
| 6, 6, at 26,000 bookings a second | 8 | 4,293 | 12,845 | 130 | 75 | 4 |

The healthy runs were the three quiet ones on 15 nodes, the first of format 7 on three nodes, and the one with 256 partitions. In the last row the generator was 11 s late, and 109,000 steps a second were done. We have no profile of it.

The features cost the booking no CPU that these runs can show. On three nodes the shared log saves about 3% of the CPU, and adds 2 to 3 ms to the median.
