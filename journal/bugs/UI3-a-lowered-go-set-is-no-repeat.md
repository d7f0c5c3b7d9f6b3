# UI3: in Go, a keyed put whose type lowers a set is no repeat of itself, by chance

An independent test of values sent one put twice under its key. About one repeat in six was refused as a mismatch. The last release has no such refusal. It is open, and `make open-checks` shows it.

**Cause, from reading.** The type lowers its texts through a map, without sorting. A first put is tidied if the items of one reading pair up as mere tidyings, which depends on the map's order.

No fix was tried. A type that sorts its set holds.
