# Watches share their reading

**Problem.** W watches that each read a gap of G changes do W × G of work, while the gap grows. [They never caught up](../bugs/WU1-WU2-watches-fell-behind-for-good.md). Any rule that ends in "then each reads by itself" has that cliff somewhere.

| option | verdict |
|---|---|
| Keep what is catching up, and remember the first change after a watch was parked | These were the finder's patches. They made both checks hold, with 20 s to catch up at 5,000 watches. But each watch still reads what the listings do not hold, and any listing that has a change of its own. |
| Listings of hashes, one for each watched length | On paper only. Memory still grows with the gap, whoever wants it, and a new length voids all. |
| A window of listings that slides | On paper only. Those in front must wait for those behind, or they evict what those need. |
| An index of changes by key, on disk | On paper only. Every write would pay for it, and a prefix's changes would not come in order. |
| **Each reading tells all watched keys and prefixes** | Memory grows only with the changes that somebody has yet to get. One list serves for old changes and for new ones. |

**The rule** is in `state/watched.go`. A reading is of use to the prefixes that were known when it was made. So a watch whose prefix has only just become known first lets the rest of the line have a turn.
Without that, each would read for those ahead of it, and for none behind.

A prefix that runs out of room gives up its last changes, and so knows a shorter stretch. Once a watch has come to the end of that, the prefix begins anew, and shares the next reading. Nothing is ever guessed.

**Figures.** These are single runs, with three nodes and all clients on three cores of a crowded machine. The checks were changed only in the count of watches, and to 4 GiB for a node.

| | 5,000 watches | 50,000 |
|---|---|---|
| a clean change of leader | under 2 s behind from the restart's end on | the same |
| transactions of five keys | kept up | kept up |

**Costs.** A watched prefix has up to 128 bytes for its changes, where it had 32. More is borrowed from the objects' room, within the bounds that the listings had. A change costs a search in that list.
A new watch with a gap waits for one more round of the line.

**Left.** [A gap that outgrows the room](../bugs/TNN2-watches-fell-behind-after-a-break.md) is read several times. Watches of one prefix that are over 4,096 scattered changes apart read by themselves, as does a watch on a follower that takes rows and so forgets it every 100 ms. Such readings are still shared with those beside them.
