# DV3: a pause of the consumers gave a limit's room to the lowest priority

A reading of the limits' view found it. After seven seconds without a pop, ten low jobs went before ten urgent ones.

**Cause.** Recalled jobs asked again at a pop, but those that had got their room kept it.

**Fix.** That pop recalls the permits of up to 128 jobs of lower priorities. The gate cannot spare urgent jobs instead, since it
hears of a consumer of another route only once that has had a job. Jobs in other partitions keep their room.

**Test.** `TestAPauseOfTheConsumersGivesNoRoomToALowerPriority`.
