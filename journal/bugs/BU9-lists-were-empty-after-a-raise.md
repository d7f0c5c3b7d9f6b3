# BU9: after a raise from format 5, searches left out every run of a quiet partition

An independent test of the upgrade found it. Only an entry notes the time of the raise, so a query before that took the missing
timelines to mean that no run matches.

Until it is noted, that time is now the last entry's. `TestASearchFindsRunsOfFormat5BeforeAnyNewerEntry` covers it.
