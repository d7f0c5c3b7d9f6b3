# EV4: comparing JSON stalled a partition for seconds

An independent test of the core found it, with one keyed append of 4 MB, and with 500 small starts under the id of a run with a large input. It came with the fix of PT19.

**Cause.** Every replica respelled each payload of a keyed command, and the stored input at each start that differed.

**Fix.** A command of over 256 KiB is known by its bytes, as in format 9. A stored payload is compared only if it has at most eight times the size of the request's, and 1 KiB. To charge the work instead would have refused sound transactions. A transaction of keyed signals or starts can still take about 0.1 s for each megabyte, by arithmetic.

**Test.** `TestASmallRefusedStartDoesNotGoThroughALargeInput` and `TestALargeKeyedWriteIsKnownByItsBytes`.
