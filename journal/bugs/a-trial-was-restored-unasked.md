# A trial that had had the store was restored unasked

A lead from an independent test of backups, which a test confirmed.

**How it showed.** A trial copy was adopted by mistake and shipped, and the store was given back. Until the real cluster's next base, a restore gave the trial's state: with `--accept-loss` once there were new marks, and before that without a word.

**Cause.** The newest instant was taken, whoever's it was. That is right for an heir that has stored nothing yet.

**Fix.** If the store's owner has an earlier backup of its own, another cluster's instant is restored only when it is named. The store cannot know which of the two adoptions was the mistake. [A later rule](TOO1-a-given-back-store-forgot-its-trial.md) goes by the heads.

**Test.** `TestATrialThatHadTheStoreForAWhileIsRestoredOnlyByName`.
