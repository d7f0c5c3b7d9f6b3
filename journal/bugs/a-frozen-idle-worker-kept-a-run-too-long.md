# A frozen idle worker could hold a run 5.1 s after it froze

Others must take over a frozen worker's runs within five seconds. Its parked claims take runs until its node gives the connection up, and the claim that rouses a lease left 2.5 s.
The design had counted 1.8 s for the connection, but a quiet one gets 2.6 s.

We froze 48 idle Go workers, each just after a write. A run that was started 2.0 s later was free 4.5 s after the freeze, and one that was started 2.53 s later after 5.04 to 5.06 s, in all 24 cases.

Such a claim now leaves 2.3 s, in Go, and so Python, and in TypeScript. The same 24 took 4.84 to 4.87 s.
A worker still renews when 1.9 s are left, so a renewal has as long as before, or 0.1 s less at the end of a doze.
The price is a renewal for runs that are held 0.2 s less than before. `TestAWorkerCountsOnNoMoreThanAClaimHasGiven` asked for 2 s of the 2.5, and now asks for the same, all but half a second.
This was never released.
