// Package encryption is a payload codec that encrypts with AES-GCM, under keys that can be rotated.
package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
)

// Codec stores one byte that names the key, then the nonce, the ciphertext and the tag.
type Codec struct {
	// Keys have 32 bytes each. Keep an old one for as long as any data that it has encrypted.
	Keys map[byte][]byte
	// Current names the key that encrypts. Give a new key to every process before you make it current.
	Current byte
	// DigestKey is never rotated.
	DigestKey []byte
}

// Encode encrypts under the current key.
func (c Codec) Encode(plain []byte) ([]byte, error) {
	aead, err := c.cipher(c.Current)
	if err != nil {
		return nil, err
	}
	return aead.Seal([]byte{c.Current}, nil, plain, nil), nil
}

// Decode decrypts under the key that the data names.
func (c Codec) Decode(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, errors.New("the data names no key")
	}
	aead, err := c.cipher(encoded[0])
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, encoded[1:], nil)
}

// Digest is an HMAC, so that only holders of the key can test a guess against it.
func (c Codec) Digest(plain []byte) []byte {
	mac := hmac.New(sha256.New, c.DigestKey)
	mac.Write(plain)
	return mac.Sum(nil)
}

func (c Codec) cipher(id byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(c.Keys[id])
	if err != nil {
		return nil, fmt.Errorf("key %d is missing or malformed: %w", id, err)
	}
	return cipher.NewGCMWithRandomNonce(block)
}
