package store

import "github.com/cespare/xxhash/v2"

// Digest is a hash of every write ever made outside table 0, in order, except those rolled back.
// It is saved with each flush, so replicas that applied the same log agree on it whenever they
// flushed or restarted. It costs nothing to read.
func (s *Store) Digest() uint64 { return s.digest }

// fold is one-to-one in digest, so two digests that differ go on differing under the same writes.
//
// It is given the caller's key and value, and not the row's copy of them. The row's memory is seldom in the
// processor's cache, and reading it back would wait for the copy to arrive there.
func fold(digest uint64, k kind, key, value []byte) uint64 {
	const odd = 0x9E3779B97F4A7C15
	digest = (digest^digest>>32)*odd + xxhash.Sum64(key)
	if k == deleted {
		return digest
	}
	return (digest^digest>>32)*odd + xxhash.Sum64(value)
}
