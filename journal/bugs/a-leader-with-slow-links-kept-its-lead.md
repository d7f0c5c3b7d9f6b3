# A leader with slow links once kept its lead

`TestAnAilingLeaderHandsOverAndSaysWhy` failed once, for slow links, while two whole suites shared the machine. The leader went on
committing for the test's minute, and never handed over. Its log shows waits for the scheduler of 25 to 200 ms, beside the 60 ms
that the test adds to a link. The guess is that this noise hid the ailment. The cause is not shown, and the test is unchanged.
