# PB4, PB5, PB7: some clients refused a CA, or JSON, that others took

Found by trying other systems' bug reports, and by saving files in other forms.

| what | cause | fix |
|---|---|---|
| TypeScript and Python did not trust an intermediate CA. | OpenSSL wants a chain that ends in a root. | Both allow a partial chain. Node has that from 20.18 and 22.9, which the error says. To add the root would let in every CA under it. |
| TypeScript blamed the node for a `ca.crt` that was in UTF-16, or empty. | Node finds no certificate, and does not say so. | `ca-file.ts` picks out the certificates, also for the thread that renews leases. |
| Go refused a `ca.crt` that ended in a comment. | It took any rest for half a certificate. | Only a last line that begins with a dash is. |
| A node whose common name was no host did not say that it needs `--advertise`. | It advertised that name unchecked. | It says so. |
| A job or a key in JSON with a byte order mark could not be read in Go or TypeScript. | Only a run's input was cleaned. | The readers pass over the mark, also when they look for unknown fields. To clean it at the push would change values that are bytes. |
| `workflow signal --start w --input -` stored a dash. | The flag was taken as it was. | It reads standard input. |

**Tests.** `TestEverySDKTakesACAFileAsItWasIssuedAndSaved`, `TestJSONMayBeginWithAByteOrderMark` and its twin in `dropped.test.ts`,
`TestASignalsStartTakesItsInputFromAPipe` and `TestANodeThatListensEverywhereGoesByItsCertificate`.
