# KN20: an SDK of format 1 was often let in, and misread runs

Known from a review of the last release.

**Cause.** Its handshake is that of format 5, and the probe that tells them apart works only in the first 200 ms.

**Fix.** From format 10 on, a client that states no revision is refused when it connects, and the raise closes its connections. That also ends the SDKs of format 5. The probe stays for the time before the raise.

**Test.** `TestAnSDKThatStatesNoRevisionIsRefusedInEveryFormat`.
