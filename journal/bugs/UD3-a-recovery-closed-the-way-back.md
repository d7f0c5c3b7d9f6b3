# UD3: after a recovery before the raise, the last release could not read new backups

An independent test of the upgrade recovered an upgraded cluster of format 13, took a backup, and went back. The last release refused that backup and its whole store.

**Cause.** The recovery set the layout's `version_lead` in any format, and the last release reads a manifest strictly.

**Fix.** It is set from format 14 on. Before that no vouch leaps by the clock, so a recovery needs no lead.

**Cost.** If the heir had missed the raise, and the nodes that were given up come back and are vouched for, their layout's version can pass the recovery's. The runbook has those switched off.
`TestWhatIsRecoveredFromWhere` expected the lead in a layout without a format. It now has format 14, and the same value.

**Test.** `TestARecoveryBeforeTheRaiseGivesTheLayoutNoLead`.
