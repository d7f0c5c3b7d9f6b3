# A second damage to a node's log lost what a closed replica needed of the first

An independent test of the storage had this and the two below as leads. Each showed in a test of the package.

**Cause.** There was one `damaged-log`, which the next replaced. And while the present log was damaged, a salvage did not look into the earlier one at all.

**Fix.** Earlier ones get a number, and a salvage picks the one with its salt. It costs up to 64 MiB for each damage, until an operator deletes them.
`TestALogThatStaysClosedIsSalvagedAfterLaterDamages`.

**A lost spare segment** was made again with size 0, so the next start refused a log that had all its entries. It is now made whole before it is entered, and a scrub reports it until then.
`TestAMissingSpareIsReportedUntilItIsMadeAgain` and `TestScrubMendsAMissingSpareOfTheSharedLog`.

**A scrub of the node's log** reported damage if the log was opened again under it, and its files were recycled. `TestScrubOfASharedLogThatIsOpenedAgainFindsNothing`.
