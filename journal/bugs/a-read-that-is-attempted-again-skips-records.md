# A stream's read skipped records when it was attempted again

On a slow disk a query is attempted from memory, and again once its rows are fetched. A read near a stream's end names all of its records first.
So its attempt could have failed although it never came to a missing record, because its slice of time ended before that.
`Browse` then moved the query on past the records that it had read, and the partition threw those away with the attempt. The reader lost eight records or more. It was never released.

A second reading and tight seed 92003 found it at the same time. With the real limits it needs nine records in memory before one that is not.

## Fix

`Browse` concludes the attempt before it changes the query, and changes nothing if that has failed. `TestAReadThatIsAttemptedAgainSkipsNoRecords` failed before.
To have `Lacks` stop the read would mend only this query. The other queries that change themselves do so only on their way to waiting, and name no rows ahead.
