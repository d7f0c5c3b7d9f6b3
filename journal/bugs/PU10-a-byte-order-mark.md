# PU10: a certificate with a byte order mark was refused

**How it showed.** Go refused a `ca.crt` that TypeScript and curl took, as not holding "whole certificates".

**Cause.** `pem.Decode` needs `-----BEGIN` at the start of a line.

**Fix.** `internal/base/textfile` decodes by the mark, with `golang.org/x/text`, which also covers the UTF-16 of Windows PowerShell. It reads certificates and keys, the CA's own files,
`keelson tx -`, JSON over HTTP, histories in `keelsontest`, workloads and the options of `keelson dev`. A bundle may also have a mark or lack a newline between its parts,
and a token may begin with a mark. A run's input or a signal is decoded only if that gives JSON, since it may be binary.

**Not changed.** Values, records and jobs from standard input are stored byte for byte. A backup's manifest is under a checksum. Lines of PEM that end in CR alone, and JSON with
comments or trailing commas, are still refused.

**Tests.** `TestCertificatesAreReadAsTheyWereSaved`, `TestATransactionIsReadAsItWasSaved`, `TestARunsInputIsJSONHoweverItWasSaved` and `TestAJSONBodyMayBeginWithAByteOrderMark`.
