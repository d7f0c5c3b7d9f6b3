package codec

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
)

// Code with a higher version may drop or convert what a lower one has put into a run's input, but not what the run's caller has given.
// So each next input comes with the names under which the caller's values still stand, as docs/protocol.md says of given_names.

// Given says which parts of an input may be its caller's. The zero value has none.
type Given struct {
	all   bool
	names map[uint32]bool
}

// AllGiven is for a first input.
var AllGiven = Given{all: true}

const (
	noneGiven     = "\x00"
	givenMark     = "\x00\x00\x00\x00"
	maxGivenBytes = 4096
)

// ReadGiven reads given_names. An SDK that sends none does not say what is left of the caller's, so all may be.
func ReadGiven(givenNames []byte) (given Given) {
	names, isMarked := bytes.CutPrefix(givenNames, []byte(givenMark))
	if string(givenNames) == noneGiven {
		return Given{}
	}
	if !isMarked || len(names) == 0 || len(names)%4 != 0 {
		return AllGiven
	}
	given.names = map[uint32]bool{}
	for name := range slices.Chunk(names, 4) {
		given.names[binary.BigEndian.Uint32(name)] = true
	}
	return given
}

func (g Given) has(leaf *node) bool { return g.all || g.names[checksumOf(leaf.name)] }

func checksumOf(name string) uint32 {
	lower := []byte(name)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return crc32.ChecksumIEEE(lower)
}

// NamesIn gives the given_names of a next input.
func (g Given) NamesIn(present, next []byte) []byte {
	if holdsNothing(next) {
		return nil
	}
	if present = withoutMark(present); !g.all && len(g.names) == 0 || holdsNothing(present) {
		return []byte(noneGiven)
	}
	before, after := treeOf(present), treeOf(next)
	if before == nil || after == nil { // Nothing says which parts have stayed.
		return []byte(givenMark)
	}
	type namedLeaf struct {
		name  uint32
		worth string
	}
	now, stayed, moved := map[namedLeaf]bool{}, map[uint32]bool{}, map[string]bool{}
	after.anyLeaf(func(leaf *node) bool {
		now[namedLeaf{checksumOf(leaf.name), leaf.worth()}] = true
		return false
	})
	before.anyLeaf(func(leaf *node) bool {
		if !g.has(leaf) {
			return false
		}
		if given := (namedLeaf{checksumOf(leaf.name), leaf.worth()}); now[given] {
			stayed[given.name] = true
		} else if !leaf.isZero() {
			moved[given.worth] = true
		}
		return false
	})
	for leaf := range now {
		if moved[leaf.worth] {
			stayed[leaf.name] = true
		}
	}
	if len(stayed) == 0 {
		return []byte(noneGiven)
	}
	givenNames := []byte(givenMark)
	if len(givenMark)+4*len(stayed) <= maxGivenBytes {
		for _, name := range slices.Sorted(maps.Keys(stayed)) {
			givenNames = binary.BigEndian.AppendUint32(givenNames, name)
		}
	}
	return givenNames
}
