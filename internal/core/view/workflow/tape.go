package workflow

import (
	"iter"

	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A tape holds a run's input, its history or its signals' keys. A short one lies wholly in the
// run's row, so that waking the run is one lookup. A long one moves out in chunks, so that a step
// never rewrites more than tailBytes of it. What was added in one call is never split.
const tailBytes = 2 << 10

func tapeSize(t *pb.Tape) int { return int(t.ChunkBytes) + len(t.Tail) }

func (r *run) chunkKey(t *pb.Tape, index uint32) state.Key {
	return r.tx.Key(chunks).Uint(t.Number).Uint(uint64(index)).In(r.slot)
}

func (r *run) extendTape(t *pb.Tape, data []byte) {
	r.setTail(t, append(append(r.tx.Scratch(len(t.Tail)+len(data)), t.Tail...), data...))
}

// setTail takes a copy of the tail with more at its end, which may be scratch.
func (r *run) setTail(t *pb.Tape, tail []byte) {
	if len(tail) <= tailBytes {
		t.Tail = tail
		return
	}
	if t.Number == 0 {
		t.Number = r.tx.Next()
	}
	key := r.chunkKey(t, t.End)
	r.tx.Insert(key, tail)
	r.tx.Archive(key)
	t.Tail = nil
	t.End++
	t.ChunkBytes += uint64(len(tail))
}

func (r *run) chunk(t *pb.Tape, index uint32) []byte {
	data, _ := r.tx.Get(r.chunkKey(t, index))
	return data
}

// readTape gives the whole tape, which must not be changed.
func (r *run) readTape(t *pb.Tape) []byte {
	if t.First == t.End {
		return t.Tail
	}
	data := make([]byte, 0, tapeSize(t))
	for i := t.First; i < t.End; i++ {
		data = append(data, r.chunk(t, i)...)
	}
	return append(data, t.Tail...)
}

// lacksChunks is Tx.Lacks for all the chunks of the input and the history.
func (r *run) lacksChunks() (lacks bool) {
	for _, t := range [...]*pb.Tape{r.Input, r.History} {
		for i := t.First; i < t.End; i++ {
			lacks = r.tx.Lacks(r.chunkKey(t, i)) || lacks
		}
	}
	return lacks
}

// piecesBackward yields the tail, and then the chunks from the newest to the oldest.
func (r *run) piecesBackward(t *pb.Tape) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		more := yield(t.Tail)
		for i := t.End; more && i > t.First; i-- {
			more = yield(r.chunk(t, i-1))
		}
	}
}

// editTape replaces the newest piece for which edit gives another, which must be of the same length.
func (r *run) editTape(t *pb.Tape, edit func(piece []byte) []byte) {
	if tail := edit(t.Tail); tail != nil {
		t.Tail = tail
		return
	}
	for i := t.End; i > t.First; i-- {
		if piece := edit(r.chunk(t, i-1)); piece != nil {
			r.tx.Put(r.chunkKey(t, i-1), piece)
			return
		}
	}
}

func (r *run) dropOldestChunk(t *pb.Tape) {
	t.ChunkBytes -= uint64(len(r.chunk(t, t.First)))
	r.tx.Delete(r.chunkKey(t, t.First))
	t.First++
}

// eraseTape empties a tape, and returns how many rows it had.
func (r *run) eraseTape(t *pb.Tape) int {
	rows := int(t.End - t.First)
	for i := t.First; i < t.End; i++ {
		r.tx.Delete(r.chunkKey(t, i))
	}
	t.Reset()
	return rows
}
