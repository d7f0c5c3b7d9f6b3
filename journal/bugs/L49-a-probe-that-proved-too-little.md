# L49: the probe of a disk proved too little

Found by reading the fix for [L36](L36-an-outage-of-reads-is-no-damage.md).

**How it showed.** A file gave EIO in two openings, and was judged to be damaged though the whole disk was at fault. A replica then sets its folder aside. Only the judgment was reproduced, in three ways.

**Cause.** A probe that failed with another error, such as EROFS, counted as a success. The probe's read could be served by the page cache. And an outage could end between the failed read and the probe.

**Fix.** The probe must succeed, and it reads past the page cache as a scrub does. The failed read is then repeated, and must give EIO again.

**Test.** `TestAProbeThatFailsInAnyWayProvesNoDamage`, `TestThePageCacheDoesNotPassForAWorkingDisk` and `TestAnOutageThatEndsJustBeforeTheProbeIsNoDamage`.

**Cost.** A replica with a bad sector on a disk that is also full stays down until there is room for the probe.

**Relatives.** A disk that works for just as long as the probe takes, between two outages, cannot be told from one with a bad sector.
