# KN45, KN46: a stolen operator's certificate, and a stolen token's own tokens, could not be ended

**Found by** an independent review of security. Each had a test that was expected to fail.

**How it showed.** A stolen operator's certificate was an admin until it expired, unless the CA was replaced. A stolen admin's token could make another, which outlived its revocation.

**Cause.** The layout could revoke only tokens and the keys of nodes, and a token did not say who had made it.

**Fix.** The layout lists revoked operators by their common name, and each token names its makers. A revocation whose subject has good descendants lists them, and waits for a choice. Both need format 14.

- *By name, and not by key.* After a theft the owner may no longer have the certificate, and a renewal has another key. The price is that a mistyped name is not noticed, which the command says.
- *Makers go by name, and not by id.* A revoked token's entry is dropped when its name is used again, and that would break the chain. We first meant to hand its tokens to its own maker.
  But a thief could then rotate the stolen token away, and its revocation would list nothing.
- *A lineage is whole, or says that it is not.* It then counts as made by whoever could have made it. At first it kept the first maker and the last three, and a revocation followed the entries from there.
  An independent test hid a token by four rotations between two names (TMM3), and by one rotation of a token from before the raise (TMM2).

**Tests.** `TestAnOperatorsCertificateCanBeRevoked`, `TestTheTokensThatAStolenTokenHasMadeEndWithIt`, the seeded `TestARevocationEndsAllDescendants`, and the script of `TestTokens`.
The first two now give the operator's flag and the choice. The helper by which other tests revoke gives the choice too.
