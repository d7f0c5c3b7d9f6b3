# The transfer example accepted a payee whose balance no deposit fits

A reading of the examples found it. The payer lost the money, and the deposit was undelivered.

**Cause.** The check only read the payee's balance.

**Fix.** It also adds 0 within a bound, which fails wherever the deposit would.

**Test.** `TestATransferIsWholeWhereverItIsTerminated`, with a full payee.
