# OP15, PB13, KO38: shippers deposed each other, or waited in silence

Found at `f3fb8e5f` by independent tests of the archive.

## How it showed

On a narrow uplink a shipper and its spare threw away 14 bases. After marks ten minutes apart, the next shipper waited 25 minutes without a word. A restarted shipper lost a race to its predecessor's last write, and ended.

## Cause

Marks were the only sign of life, and losing a race was fatal.

## Fix

A shipper whose mark is late stores a beat. A spare waits until it has seen no sign for 12.5 s, and says so. One that loses a race becomes the spare. A forced refusal of an entry that the archive has is now a gap, and a restore whose base is pruned meanwhile says so. No test shows these two.

## Test

`TestASpareWaitsWhileAShipperLivesThoughItsMarksAreLate`, `TestAShipperThatWasFrozenAndReplacedBecomesTheSpare` and `TestNoIntervalMakesTheNextShipperWaitLong`.
