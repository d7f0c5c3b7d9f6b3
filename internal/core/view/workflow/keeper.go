package workflow

import (
	"bytes"
	"unsafe"

	"keelson.dev/keelson/internal/core/view/state"
)

// keeper gives an object its own copies of the strings and bytes that have changed, and sums them up for the digest. It
// never writes over bytes that the object has or had, so drafts, replies and the record for an undo may go on sharing those.
type keeper struct {
	// room is empty, and has the capacity that is left.
	room []byte
	sum  state.Sum
}

const (
	// roomBytes is about what a run adds from its start or its waking to its next sleep, so that this takes one allocation.
	roomBytes = 512
	// leastGrowth is room for a few small events.
	leastGrowth = 128
)

// text and bytes are inlined, and need not look at what the draft still shares with the object.
func (k *keeper) text(kept *string, now string) {
	if len(*kept) != len(now) || unsafe.StringData(*kept) != unsafe.StringData(now) {
		k.otherText(kept, now)
	}
}

func (k *keeper) bytes(kept *[]byte, now []byte) {
	if len(*kept) != len(now) || unsafe.SliceData(*kept) != unsafe.SliceData(now) {
		k.otherBytes(kept, now)
	}
}

//go:noinline
func (k *keeper) otherText(kept *string, now string) {
	if *kept != now {
		*kept = asText(k.copy(asBytes(now)))
	}
}

//go:noinline
func (k *keeper) otherBytes(kept *[]byte, now []byte) {
	if !bytes.Equal(*kept, now) {
		*kept = k.copy(now)
	}
}

// growing is for bytes that usually change only by getting longer. Its sum does not depend on whether they had the room for that.
func (k *keeper) growing(kept *[]byte, now []byte) {
	old := *kept
	switch {
	case !bytes.HasPrefix(now, old):
		*kept = k.copy(now)
	case len(now) > len(old):
		added := now[len(old):]
		if len(now) > cap(old) {
			old = append(k.take(len(now)+max(len(now)/2, leastGrowth)), old...)
		}
		*kept, k.sum = append(old, added...), k.sum.Bytes(added)
	}
}

func (k *keeper) copy(data []byte) []byte {
	if k.sum = k.sum.Bytes(data); len(data) == 0 {
		return nil
	}
	return append(k.take(len(data)), data...)
}

// take gives an empty slice with just this capacity.
func (k *keeper) take(size int) []byte {
	if size > cap(k.room) {
		if size >= roomBytes {
			return make([]byte, 0, size)
		}
		k.room = make([]byte, 0, roomBytes)
	}
	taken := k.room[:0:size]
	k.room = k.room[size:size]
	return taken
}

// pair and mix make one number of several, which differs if any one of them does.
func pair(a, b uint32) uint64 { return uint64(a)<<32 | uint64(b) }

func mix(a, b, c, d uint64) uint64 {
	const odd = 0xC2B2AE3D27D4EB4F
	return ((a*odd+b)*odd+c)*odd + d
}
