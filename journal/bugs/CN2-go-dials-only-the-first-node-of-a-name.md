# CN2: no Go client connected while the first node of a name was paused

An independent test of the cluster's addresses found it. Two of the name's three nodes were serving.

**Cause.** A paused node's kernel accepts a socket, so the dialer never came to the name's next address.

**Fix.** An address whose handshake has run out of time is passed over for a minute, unless no other can be reached.

**Test.** `TestEachAddressOfANameIsTriedThoughTheFirstAcceptsAndIsSilent`.

TypeScript had the same fault, and now tries such an address last (`sdk/typescript/test/silent-address.test.ts`).
