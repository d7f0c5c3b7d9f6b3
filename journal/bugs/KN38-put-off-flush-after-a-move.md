# A change of members may wait two minutes for its flush

Found by reading. A replica asks for a flush as soon as its members change, so that a restart cannot forget that and wait for members that are gone.
On a node with many partitions, `putsOffFlush` delays that flush too, by up to 120 s.

We tried to force the wait. Groups of five shrank to one or three in five ways, lost all power 2 s later, and came back with only their new members. All elected a leader.
`TestAmongManyAGroupThatHasShrunkLeadsAgainAfterAPowerCut` keeps two of those. We did not find out what saves them.
That flush is now exempt, which `TestTheFlushOfANewTableOrOnAFullDiskIsNotPutOff` shows.
