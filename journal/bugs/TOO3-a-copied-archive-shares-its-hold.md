# TOO3: a copied archive shares its hold

Found by an independent test of the fixes to stores. It is open, and is what [TW3](TW3-two-archives-shared-a-hold.md) has left.

**How it shows.** A second archive was seeded by copying the first, at the same address on another machine. Its shipper is down for 12 s, and then logs a gap and takes a new base.

**Cause.** The hold is a hash of the heads' id and the address, and a copy has both.

**Why it is not fixed.** A bucket's endpoint or the machine's name in the hash would part them. But a spare that reaches the same store by another endpoint or mount would then get a hold of its own, and after each takeover the nodes would keep a day of log for nobody.

**Check.** `make open-checks` has it.
