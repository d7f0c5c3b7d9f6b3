package state_test

import (
	"bytes"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

func TestEncodingsOfAnyLengthLastUntilTheNextItem(t *testing.T) {
	t.Parallel()
	tx := statetest.New(t)
	var got, want [][]byte
	for _, from := range []int{0, 16<<10 - 12} {
		for size := from; size < from+16; size++ {
			m := &api.Change{Key: &api.KeyValue{Value: bytes.Repeat([]byte{byte(size)}, size)}}
			got, want = append(got, tx.Encode(m)), append(want, api.Encode(m))
		}
	}
	for i := range want {
		if !bytes.Equal(got[i], want[i]) {
			t.Errorf("the encoding of %d bytes is wrong", len(want[i]))
		}
	}
}

func TestBorrowedValuesAreZeroAndApart(t *testing.T) {
	t.Parallel()
	tx := statetest.New(t)
	for range 2 {
		for range 100 {
			hold, place := state.Borrow[api.Hold](tx), state.Borrow[api.Place](tx)
			if hold.SizeVT()+place.SizeVT() != 0 {
				t.Fatalf("got %v and %v", hold, place)
			}
			hold.RunId, place.Branch = "used", "used"
		}
		tx.Enter("")
	}
}
