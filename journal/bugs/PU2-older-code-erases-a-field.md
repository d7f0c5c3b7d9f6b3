# PU2: older code erased a field of a key

A worker whose struct lacked `frozen` got `{"points":10,"frozen":true}`, added a point, and put `{"points":11}`.

| option | verdict |
|---|---|
| Refuse at the read | It would stop readers, which lose nothing. |
| Refuse every such write | Each added field would stop all older writers during a deploy. |
| Carry the field over | Chosen in Go for structs and maps, where the type says what is unknown and the place is certain. |
| Refuse elsewhere | Chosen for lists, for types that encode themselves, and for TypeScript, where a stripped field looks like a renamed one. |

A swap by version has no old bytes. A cache of lookups would miss versions that came from another process, so the swap reads the key.
A number is passed over at its first byte, and a struct with unchanged names after one scan without allocation. The run of
`TestARunAllocatesLittle` takes 161 objects and 12,192 bytes, within its bounds. Nothing was timed.

The first draft lost the unknown fields of an inner struct that the code had made zero, and that `omitzero` then left out.
Left: in a list or a self-encoding type, Go still drops an unknown field whose value is zero. A plain put replaces everything.
