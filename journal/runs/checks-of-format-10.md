# The known bugs' checks, and the first tests of their fixes

Of the 192 checks, 172 held in one whole run, 17 were broken and 3 could not tell. That run came before the last dozen fixes.

- WF3 could not tell because its build failed, and held when it was run again.
- CO5 was among the broken, through a race in the check: `jq -e` of version 1.6 succeeds on empty input, so it does not wait for the
  node to join. A copy that waits held 20 times of 20. A second reader confirmed that behaviour of `jq`.
- BU11 cannot tell, since format 10 refuses its SDK.
- US2 cannot tell. Its run is now blocked with the error `SystemExit`, and the check looks for the word `panic`.
- The other 16 are [open](../bugs/open.md).

Seven independent tests found 54 new bugs, two of them one and the same. About twenty were regressions from fixes, so a fix that
nobody else has tried should not be trusted. Nobody has yet tried the fixes of the FW, SK, TY and ND bugs, nor those of IF1, IF4 to
IF7, CO3, CO6, RC2, RC6, KN6, KN20, OP1 and OP6. A number of new tests were not seen to fail without their fixes, chiefly those of the
driver, the console, and the nodes' side of Python. The bugs' own checks did.

One record of clients' requests was judged against the promises before most fixes: 145 held, 66 were broken, mostly by known bugs, and
40 were not judged.

The fault trials caught one wrong fix. To give an unseen job back after it had become a dead letter broke the order of its key.
On a machine loaded five times over, `TestAWaitingReadDoesNotKeepTheFrameThatItCameIn` failed once with a broken pipe. The cause was not traced.

## The next seven tests

Seven more independent tests found 53 bugs: 25 at `2736c2dd` (PR, CN and UP), and 28 in the fixes that followed (GB, DK, SD and LF).
About thirty were regressions. Most of the fixes named above as untried were only read. One record, at `2736c2dd`, was judged against
the promises: 146 held, 33 were broken and 72 were not judged.

Nobody has tried the fixes of the DK, SD, LF and UP bugs, nor those of QO1, KN40, LG4, ST2, OP3, OP8 and KN27. Nobody has read the last
changes to `TestANodeWhoseSharedLogIsDamagedIsRebuilt`, to the tests of SD2 and LF5, or the benchmark's wait for two leaders.

The unseen job that broke its key's order was not mended after all, or came back: see [QO1](../bugs/QO1-an-unseen-job-came-back-out-of-order.md).
