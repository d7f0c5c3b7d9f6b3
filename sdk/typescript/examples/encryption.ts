// A payload codec that encrypts with AES-GCM, under keys that can be rotated. examples/encryption, at the top of the repository, is the
// same in Go, and each reads what the other has written.

import { createCipheriv, createDecipheriv, createHmac, randomBytes } from "node:crypto";
import type { PayloadCodec } from "keelson";

const NONCE_BYTES = 12;
const TAG_BYTES = 16;

/** Stores one byte that names the key, then the nonce, the ciphertext and the tag. `current` names the key that encrypts. */
export function encryption(keys: Map<number, Uint8Array>, current: number, digestKey: Uint8Array): PayloadCodec {
  const keyOf = (id: number) => {
    const key = keys.get(id);
    if (!key) throw new Error(`key ${id} is missing`);
    return key;
  };
  return {
    encode(plain) {
      const nonce = randomBytes(NONCE_BYTES);
      const cipher = createCipheriv("aes-256-gcm", keyOf(current), nonce);
      return Buffer.concat([Uint8Array.of(current), nonce, cipher.update(plain), cipher.final(), cipher.getAuthTag()]);
    },
    decode(encoded) {
      const decipher = createDecipheriv("aes-256-gcm", keyOf(encoded[0]!), encoded.subarray(1, 1 + NONCE_BYTES), {
        authTagLength: TAG_BYTES,
      });
      decipher.setAuthTag(encoded.subarray(-TAG_BYTES));
      return Buffer.concat([decipher.update(encoded.subarray(1 + NONCE_BYTES, -TAG_BYTES)), decipher.final()]);
    },
    digest: (plain) => createHmac("sha256", digestKey).update(plain).digest(),
  };
}
