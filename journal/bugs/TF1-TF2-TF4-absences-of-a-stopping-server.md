# TF1, TF2, TF4: commands believed a stopping server's absences

Found by an independent test of the fixes for stores, against SeaweedFS 4.18 with versions.

**How it showed.** When the server restarted, a restore silently stopped at the base, a prune deleted pinned bases, and the shipper noted a sound mark as spoiled.

**Cause.** The server denies a few requests while it stops. Some commands believed one denial, and others asked for the head afterwards, which the restarted server had.

**Fix.** [An absence counts only on both sides of an object that was read](../design/heads.md#absences). A prune of backups also keeps every base that the head names.
Two relatives were found by reading. The status took the marks of a prune beside it for damage, and now looks again. A damaged head of an adoption gave the store back to its former owner, and now writers refuse until it is adopted again.

**Test.** `TestAnOutageAtAnyReadHidesNothingAndDeletesNothing`, `TestAnOutageSpoilsNothingThatIsReadBack`, `TestAPruneBesideTheStatusIsNoDamage` and `TestADamagedAdoptionGivesTheStoreToNobody`. The seeded test of a lying store now denies objects too.
