package store

import "github.com/cespare/xxhash/v2"

// Digest is a hash of every write ever made outside table 0, in order, except those rolled back.
// It is saved with each flush, so replicas that applied the same log agree on it whenever they
// flushed or restarted. It costs nothing to read.
func (s *Store) Digest() uint64 { return s.digest }

// fold is one-to-one in digest, so two digests that differ go on differing under the same writes.
//
// A write is its key's length, and its key and value together. A deletion has a length of 0.
func fold(digest uint64, keyLen int, body []byte) uint64 {
	const odd = 0x9E3779B97F4A7C15
	return (digest^digest>>32^uint64(keyLen))*odd + xxhash.Sum64(body)
}
