# TW2: a shipper whose cluster was gone outlived an adoption

Found by an independent test of backups. It was a regression since `f3fb8e5f`.

**How it showed.** After the runbook's restore and `backup adopt`, the shipper and its spare logged "no mark was made" for ever. Their units never started them anew, so the new cluster had no archive.

**Cause.** A shipper read the head only once it had a mark, while it beat, or as a spare. One without a cluster does none of those.

**Fix.** It reads the head after each failed mark too. That costs two more small requests for each failure.

**Test.** `TestAnAdoptionEndsAShipperWhoseClusterIsGone`.
