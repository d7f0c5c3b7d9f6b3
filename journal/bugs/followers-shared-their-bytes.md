# Go followers decoded the same bytes

Followers at one place of a stream share a page. Its bytes were copied for a payload codec, but not for a type's `DecodeKeelson`, which must copy what it keeps and may well work in place.
The second follower then got a wrong value. This was never released. A follower now copies each record, as TypeScript's did.
`TestFollowersThatShareAReadEachDecodeTheirOwnBytes` fails without that.
