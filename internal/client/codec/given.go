package codec

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
)

// Code with a higher version may drop or convert what a lower one has put into a run's input, but not what the run's caller has given.
// So each next input comes with the names under which the caller's values still stand, as docs/protocol.md says of passed_on.

// Given says which parts of an input may be its caller's. The zero value has none.
type Given struct {
	all   bool
	names map[uint32]bool
}

// AllGiven is for a first input.
var AllGiven = Given{all: true}

const (
	givenMark     = "\x00\x00\x00\x00"
	maxGivenBytes = 4096
)

// ReadGiven reads passed_on. hasMaker is false for that of an earlier SDK, whose input counts as a first one.
func ReadGiven(passedOn []byte) (given Given, hasMaker bool) {
	names, isMarked := bytes.CutPrefix(passedOn, []byte(givenMark))
	if len(passedOn) == 0 {
		return Given{}, true
	}
	if !isMarked || len(names) == 0 || len(names)%4 != 0 {
		return AllGiven, isMarked
	}
	given.names = map[uint32]bool{}
	for name := range slices.Chunk(names, 4) {
		given.names[binary.BigEndian.Uint32(name)] = true
	}
	return given, true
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

// PassedOn gives the passed_on of a next input.
func (g Given) PassedOn(present, next []byte) []byte {
	if present = withoutMark(present); !g.all && len(g.names) == 0 || holdsNothing(present) || len(next) == 0 {
		return nil
	}
	before, after := treeOf(present), treeOf(next)
	if before == nil || after == nil { // Nothing says which parts have stayed.
		return []byte(givenMark)
	}
	type namedLeaf struct {
		name  uint32
		worth string
	}
	given, stayed := map[namedLeaf]bool{}, map[uint32]bool{}
	before.anyLeaf(func(leaf *node) bool {
		if g.has(leaf) {
			given[namedLeaf{checksumOf(leaf.name), leaf.worth()}] = true
		}
		return false
	})
	after.anyLeaf(func(leaf *node) bool {
		if name := checksumOf(leaf.name); !stayed[name] && given[namedLeaf{name, leaf.worth()}] {
			stayed[name] = true
		}
		return false
	})
	if len(stayed) == 0 {
		return nil
	}
	passedOn := []byte(givenMark)
	if len(givenMark)+4*len(stayed) <= maxGivenBytes {
		for _, name := range slices.Sorted(maps.Keys(stayed)) {
			passedOn = binary.BigEndian.AppendUint32(passedOn, name)
		}
	}
	return passedOn
}
