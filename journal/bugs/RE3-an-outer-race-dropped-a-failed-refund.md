# RE3: an outer race dropped a failed refund

Found by an independent record of random workflows.

**Cause.** Go and Python drop a loser's error whole, with those of its inner races' compensations.

**Fix.** [Rule 3](../design/four-rules-for-runs.md). The inner join has listed it by then. What `Race` returns is unchanged, since live runs would replay along another path.

**Test.** The story `owed` in all three SDKs.
