# CL3, CL11: a length did not tell whether a custom encoding had lost a field

An independent test of the clients found both. Unchanged code was refused at random for gzipped gob, and a short ASN.1 field was erased.

**Cause.** The fix of GO24 took any form that came out over five bytes shorter for a loss, and few others.

**Fix.** gzip and zlib are undone first. gob is judged by the fields that it declares. Another form has lost something if it is
shorter, has nearly only bytes of the stored one, and has the same length each time. A loss stays unseen under other compression,
under encryption, and if it saves no bytes. Probing the decoder with changed bytes would be surer, but could crash a trusting one.

**Test.** Its tests went with its guesses, which [a plainer rule](../design/writing-back.md) has replaced. `TestNoVerdictDependsOnChance` tests that.
