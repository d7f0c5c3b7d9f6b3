# UD2: the raise told live calls that they had ended

An independent test of the upgrade raised the format while 16 calls made checkpoints. All failed with `lease_lost`.

**Cause.** Since KO11, a worker marks its tokens once the layout has format 14. A partition is raised some tens of milliseconds later, and until then took the mark for a branch.
The gate for new fields did not see it, since the mark lies within a text.

**Fix.** A command with a marked token needs format 14, like one with a new field. So the leader answers `unavailable` until its own raise, and the SDKs send it again.

**Test.** `TestACheckpointWithAMarkedTokenWaitsForItsPartitionsRaise`.
