# TA2: Python's steps lost updates on a node of format 9

Found by an independent record of an upgrade under load. 500 confirmed increments left a counter at 305.

**Cause.** The SDK sent `waited_us`, which that node does not know. The node took the refusal for a panic of the step, put that down to a stale read, and began another attempt. It then committed the first attempt's result, without its reads.

**Fix.** The SDK holds the field back before format 12. A frame that is out of place within an attempt blocks the run at once, so no later field can do the same.

**Test.** `TestAFrameOutOfPlaceWithinAnAttemptLeadsToNoOther`, `test_older_nodes.py`.
