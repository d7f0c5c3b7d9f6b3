package state_test

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"testing"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/core/view/state"
)

// preimage undoes XXH64 for a name of eight bytes. A longer one would leave room to make it printable.
func preimage(hash uint64) string {
	var prime1, prime2, prime3, prime4, prime5 uint64 = 11400714785074694791, 14029467366897019727, 1609587929392839161,
		9650029242287828579, 2870177450012600261
	over := func(n, odd uint64) uint64 {
		return n * new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	h := over(hash^hash>>32, prime3)
	h = over(h^h>>29^h>>58, prime2)
	h = bits.RotateLeft64(over((h^h>>33)-prime4, prime1), -27)
	return string(binary.LittleEndian.AppendUint64(nil, over(bits.RotateLeft64(over(h^(prime5+8), prime1), -31), prime2)))
}

func TestNoNameIsMadeUpForTheFlowOfAnotherNamespace(t *testing.T) {
	const odd = 0x9E3779B97F4A7C15
	theirs := state.FlowOf(table, "shop", "order").Within("charge")
	// With a hash that can be undone, the last name can make up for all that comes before it.
	own := state.FlowOf(table, "thief", "any")
	wanted := uint64(own*odd ^ theirs)
	name := preimage(wanted)
	if xxhash.Sum64String(name) != wanted {
		t.Fatal("the hash was not undone")
	}
	if own.Within(name) == theirs {
		t.Errorf("the step %q shares the retry budget of another namespace's", name)
	}
}
