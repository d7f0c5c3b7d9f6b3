# RC6: after an outage, a Go write slept until its deadline

Found by an independent record of clients' requests.

**Cause.** The driver makes no attempt that its deadline would cut off, and judged that by the last attempt's time, which included the wait for a connection.

**Fix.** The time counts from the sending, and is at most an attempt's first patience.

**Test.** `TestAWriteGoesOnAfterAnOutageThatTookMostOfItsTime`.
