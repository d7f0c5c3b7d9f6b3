# TL2, TL3, TL6, TL9: four needless refusals of values

Found by an independent test of the mended rule for writing back. All are open, with checks in `internal/lab/cmd/openbugs/testdata`. Each cure that was tried guessed, and bred a silent change.

| | what shows | cause |
|---|---|---|
| TL2 | A higher version cannot remove a field that its loop has made. | The field once took a value that had left a caller's field. |
| TL3 | A type that rounds, clamps or fills in cannot write back what it has stored. | A first put stores such a value as given. |
| TL6 | Two times within a millisecond refuse an edit, as in TG4. | Nothing says for certain whose digits are whose. |
| TL9 | A trimmed write is no repeat in a transaction, or for an older SDK. | The tidied bytes are stored, and those send only one form. |
