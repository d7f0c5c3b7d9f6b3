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
A plain put replaces everything.

A second reading found more:

- A stored `since` that Go reads into a `Since time.Time` was taken for lost, so the key could not be written. So was a zero time under `omitzero`.
- `{"home":{"city":"x","zip":1}}` became `{"Home":{"City":"x"},"home":{"zip":1}}`.
- An unknown `false` in a list or a self-decoding struct was dropped. Refusing those alone would stop more writers in a deploy, so a list
  that is unchanged, or only appended to, now keeps its fields.
- A `*` among dropped fields did not match a name with a dot, in either SDK.

A wrong guess was that tags such as `embed` would bring back a cleared field: those types are refused. A swap with an idempotency key can be repeated.
A continued run's input lost an unknown field that was zero, so a `*bool` of false came back as nil. To block the run would stop rollbacks that
format 5's manual allows. So such fields are carried into the next input, as a key's are. One in a list that the code has changed is still dropped.
