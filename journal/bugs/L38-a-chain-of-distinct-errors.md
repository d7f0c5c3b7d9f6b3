# L38: a chain of 40 errors with distinct codes took 6 s to record

Found by a tester, by reading.

**How it showed.** In Go, 40 errors that each held the next in a field took 6 s, and the time grew with about the fifth power of their number.

**Cause.** The fix for G4 decoded the details of a cause, and all within them, once for each later cause.

**Fix.** It decodes them once, for all codes together. That chain now takes 0.2 s. What is recorded is the same.

**Test.** `TestAChainOfErrorsWithDistinctCodesIsRecordedWithLittleWork` counts allocations.

**Cost.** All levels are now decoded, where the first would often do. The test of G4, which records chains of two codes at 40 depths, took 1.4 to 2 s in place of 0.3 s. To remember what was decoded across levels did not help.

**Relatives.** The record of such a chain still grows faster than its length, since each of its causes has all those within it.
