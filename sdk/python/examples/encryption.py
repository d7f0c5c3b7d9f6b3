"""A payload codec that encrypts with AES-GCM, under keys that can be rotated. It reads and writes what Go's and TypeScript's do."""

import hmac
import os

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

NONCE_BYTES = 12


class Encryption:
    """Stores one byte that names the key, then the nonce, the ciphertext and the tag. `current` names the key that encrypts."""

    def __init__(self, keys: dict[int, bytes], current: int, digest_key: bytes) -> None:
        self._keys, self._current, self._digest_key = keys, current, digest_key

    def encode(self, plain: bytes) -> bytes:
        nonce = os.urandom(NONCE_BYTES)
        return bytes([self._current]) + nonce + AESGCM(self._keys[self._current]).encrypt(nonce, plain, None)

    def decode(self, encoded: bytes) -> bytes:
        return AESGCM(self._keys[encoded[0]]).decrypt(encoded[1 : 1 + NONCE_BYTES], encoded[1 + NONCE_BYTES :], None)

    def digest(self, plain: bytes) -> bytes:
        return hmac.digest(self._digest_key, plain, "sha256")
