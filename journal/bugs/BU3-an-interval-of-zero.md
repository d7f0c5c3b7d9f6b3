# BU3: a schedule of format 1 vanished

An independent test of old backups found it. No later parser takes `@every 0s`, and a schedule without a next time was deleted in silence.

The migration writes `@every 1s`, and such a deletion leaves an undelivered message. That message has no test.

`TestRowsOfTheFirstFormatBecomeThoseThatTheViewsRead` covers it.
