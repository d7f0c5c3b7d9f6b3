# ND2: a wiped node never returned if --join had a removed node under a name

Found by an independent test of the fixes of CO5 and CR2, which had caused it.

**Cause.** The seeds were compared with the layout's addresses as texts.

**Fix.** A seed also counts if its name leads to such an address. One that no longer does is [known from before](UP7-a-restore-forgot-a-removed-seed.md).

**Test.** `TestARemovedSeedIsKnownByANameForItsAddress`.
