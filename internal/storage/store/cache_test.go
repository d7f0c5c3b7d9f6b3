package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRunsThatPassThroughTheCachePushOutNoSmallRow(t *testing.T) {
	const budget, small = 1 << 20, 500
	s, err := Open(vfs.NewMem(), dir, Options{RowCache: NewRowCache(budget), ReadAtRandom: []byte{runsTable}})
	succeed(t, err)
	defer s.Close()
	truck := func(n int) []byte { return append([]byte{runsTable + 1}, numbered(n)...) }
	readTrucks := func() {
		for n := range small {
			s.Get(truck(n))
		}
	}
	for n := range small {
		s.Put(truck(n), []byte("free"))
	}
	mustFlush(t, s)
	readTrucks()
	readTrucks()
	for n := range 8 * budget / 1000 {
		s.Put(runKey(n), make([]byte, 1000))
		s.Keep(runKey(n))
	}
	mustFlush(t, s)
	before := s.ReadTime()
	if readTrucks(); s.ReadTime() != before {
		t.Error("the loop has read the files")
	}
}

func (c *RowCache) heldBytes() (bytes int) {
	for i := range c.large {
		for _, chunk := range c.large[i].chunks {
			bytes += len(chunk)
		}
	}
	return bytes
}

func TestACacheThatGivesWayFreesThatMuchAndIsNeverWrong(t *testing.T) {
	const budget, keys, rowsPerRound = 2 << 20, 5000, 6000
	c, want, dice := NewRowCache(budget).share(), map[int]string{}, rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		asked := int64(dice.IntN(2) * dice.IntN(budget))
		given, hits := c.GiveWay(asked), 0
		if given > asked || given < min(asked, budget*3/4)*9/10-4*minChunkBytes {
			t.Fatalf("it gives %d of %d bytes", given, asked)
		}
		for i := range rowsPerRound >> dice.IntN(6) {
			n := dice.IntN(keys)
			key := numbered(n)
			if value, _, known := c.get(xxhash.Sum64(key), key); known && string(value) != want[n] {
				t.Fatalf("in round %d, row %d is %q, and not %q", round, n, value, want[n])
			} else if known {
				hits++
			}
			want[n] = fmt.Sprintf("%*d", dice.IntN(1000), round*rowsPerRound+i)
			c.follow(xxhash.Sum64(key), new(spares).newRow(replaced, key, []byte(want[n])), dice.IntN(4) > 0)
			if held := c.heldBytes(); i%100 == 0 && held > budget-int(given)+len(c.large)*minChunkBytes {
				t.Fatalf("in round %d it has given %d bytes, and holds %d", round, given, held)
			}
		}
		if hits == 0 && round > 0 {
			t.Errorf("round %d had no hit", round)
		}
	}
	c.GiveWay(0)
	for n := range 2 * keys {
		c.follow(xxhash.Sum64(numbered(n)), new(spares).newRow(replaced, numbered(n), make([]byte, 500)), true)
	}
	if held := c.heldBytes(); held < budget*9/10 {
		t.Errorf("it has grown again to only %d bytes", held)
	}
}
