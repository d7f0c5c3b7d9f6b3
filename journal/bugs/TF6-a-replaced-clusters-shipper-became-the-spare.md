# TF6: a replaced cluster's shipper became the spare

Found by an independent test of the fixes of stores.

**How it showed.** A shipper that was cut off in a mark came back after an adoption, waited as a spare, and later broke the new cluster's log with its own marks.

**Cause.** After losing a mark's number it took up the newest head without comparing its cluster.

**Fix.** Each head that is taken up is compared. So is the newest before a mark is tried again, and before a beat: writing the test showed that the old shipper's beats kept out the new one. One write that is already under way at the adoption can still land.

**Test.** `TestAShipperThatIsCutOffInAMarkEndsAfterAnAdoption`.
