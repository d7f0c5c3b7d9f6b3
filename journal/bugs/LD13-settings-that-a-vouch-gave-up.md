# LD13: a partition kept settings that a vouch had given up

Found by an independent test. It knew a higher version of the layout than the directory did.

**Fix.** The version leaps by 20,000 at a vouch, and by a million at a restore. [TB6](TB6-the-layouts-version-leapt-by-a-constant.md) replaced the constants.

**Test.** Those of TB6.
