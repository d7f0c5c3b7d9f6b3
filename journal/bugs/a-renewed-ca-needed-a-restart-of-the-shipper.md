# A renewed CA needed a restart of the shipper

Found by an independent test of stores.

**How it showed.** It was found by reading: a shipper would refuse its store for good once that had a certificate of a new CA.

**Cause.** `$AWS_CA_BUNDLE` was read once.

**Fix.** It is read again whenever it has refused a certificate.

**Test.** `TestARenewedCABundleNeedsNoRestart`.
