# TM1: a spare beside a shipper of format 13 never took over

Found by an independent test of the fixes of stores.

**How it showed.** The archive stopped when the old shipper ended. The spare said each second that a sound store had been emptied.

**Cause.** In a store without heads its [witness](../design/heads.md#absences) was the newest record at its start, which the old shipper later pruned.

**Fix.** A later record, asked for by its name, takes the place of one that has gone. An earlier one does not, since it would be of another store or of an old copy.

**Test.** `TestALaterRecordStandsInForAWitnessThatWasPruned`.
