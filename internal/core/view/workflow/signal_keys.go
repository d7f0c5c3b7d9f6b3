package workflow

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A keyed signal is remembered by its sum: the hash of its key, of which all after keyBytes gives way to a hash of its payload.
// The key's hash stays whole if the payload is unknown, as in format 5, or if a codec has encoded it and it has no digest.
// The last bit tells whether a digest stood for the payload, since a digest cannot be compared with plain bytes.

const (
	hashBytes = 16
	keyBytes  = 10
	// A tape holds at least api.SignalKeysKept keys. Older ones move to rows of their own, a chunk at a time,
	// and stay there for the retention of idempotency keys.
	maxSignalKeyBytes = api.SignalKeysKept*hashBytes + tailBytes + hashBytes
)

// sumOf is nil for a signal without a key.
func sumOf(s *api.Signal) []byte {
	if s.Key == "" {
		return nil
	}
	sum, payload, digested := hashKey(s.Name, s.Key), s.Payload, byte(0)
	if bytes.HasPrefix(payload, []byte(api.SealedPrefix)) {
		if payload, digested = s.PayloadDigest, 1; len(payload) == 0 {
			return sum
		}
	}
	ofPayload := sha256.Sum256(payload)
	copy(sum[keyBytes:], ofPayload[:])
	sum[hashBytes-1] = sum[hashBytes-1]&^1 | digested
	return sum
}

// hasOtherPayload tells whether a signal surely differs from an earlier one with its key.
func hasOtherPayload(s *api.Signal, earlier []byte) bool {
	sum, unknown := sumOf(s), hashKey(s.Name, s.Key)
	canCompare := !bytes.Equal(sum, unknown) && !bytes.Equal(earlier, unknown) && sum[hashBytes-1]&1 == earlier[hashBytes-1]&1
	return canCompare && !bytes.Equal(sum, earlier)
}

// keyTapes are those that say which keys are duplicates. Some may be nil.
func (r *run) keyTapes() [3]*pb.Tape {
	return [...]*pb.Tape{r.Signals.GetKeys(), r.SignalsWithStart.GetKeys(), r.SignalKeys}
}

// findSum gives the sum of the signal with this name and key, or nil if none of the tapes knows of one.
func (r *run) findSum(name, key string) []byte {
	if key == "" {
		return nil
	}
	for _, tape := range r.keyTapes() {
		if tape == nil || tapeSize(tape) == 0 { // The usual signal is its run's first, and is not even hashed.
			continue
		}
		sum := hashKey(name, key)
		for piece := range r.piecesBackward(tape) {
			if at := indexOfKey(piece, sum); at >= 0 {
				return piece[at : at+hashBytes]
			}
		}
		if old := r.oldSum(tape, sum); old != nil {
			return old
		}
	}
	return nil
}

func indexOfKey(piece, key []byte) int {
	for at := 0; at < len(piece); at += hashBytes {
		if bytes.Equal(piece[at:at+keyBytes], key[:keyBytes]) {
			return at
		}
	}
	return -1
}

func (r *run) rememberKey(tape *pb.Tape, sum []byte) {
	if sum == nil {
		return
	}
	r.extendTape(tape, sum)
	if tapeSize(tape) > maxSignalKeyBytes {
		for sum := range slices.Chunk(r.chunk(tape, tape.First), hashBytes) {
			r.keepOldKey(tape, sum)
		}
		r.dropOldestChunk(tape)
	}
}

// forgottenKey takes the place of a key on a tape.
var forgottenKey = make([]byte, hashBytes)

func (r *run) oldKeyRow(tape *pb.Tape, sum []byte) state.Key {
	return r.tx.Key(OldSignalKeys).Uint(tape.Number).Bytes(sum...).In(r.slot)
}

// oldSum gives nil unless a sum with the same key has left the tape, and is still kept.
func (r *run) oldSum(tape *pb.Tape, sum []byte) []byte {
	if tape.First == 0 {
		return nil
	}
	rows := keysIn(r.tx, r.tx.Key(OldSignalKeys).Uint(tape.Number).Bytes(sum[:keyBytes]...), 1)
	if len(rows) == 0 {
		return nil
	}
	parts := rows[0].Parts()
	parts.Uint()
	return parts[:hashBytes]
}

func (r *run) keepOldKey(tape *pb.Tape, sum []byte) {
	if bytes.Equal(sum, forgottenKey) || r.oldSum(tape, sum) != nil {
		return
	}
	tx, row := r.tx, r.oldKeyRow(tape, sum)
	old := &pb.OldSignalKey{SinceMs: tx.Aging(), ScheduledMs: tx.Aged(tx.Settings().IdempotencyRetentionMs)}
	tx.Save(row, old)
	tx.Reschedule(state.Chores, row, 0, old.ScheduledMs)
}

func expireOldKey(tx *state.Tx, row state.Key) {
	var old pb.OldSignalKey
	tx.Load(row, &old)
	if old.ScheduledMs = tx.KeptUntil(old.SinceMs, tx.Settings().IdempotencyRetentionMs); old.ScheduledMs == 0 {
		tx.Delete(row)
		return
	}
	tx.Save(row, &old)
	tx.Reschedule(state.Chores, row, 0, old.ScheduledMs)
}

// forgetKey lets a signal with this name and key be accepted again.
func (r *run) forgetKey(name, key string) {
	sum := hashKey(name, key)
	for _, tape := range r.keyTapes() {
		if key == "" || tape == nil {
			continue
		}
		r.editTape(tape, func(piece []byte) []byte {
			at := indexOfKey(piece, sum)
			if at < 0 {
				return nil
			}
			return slices.Concat(piece[:at], forgottenKey, piece[at+hashBytes:])
		})
		if kept := r.oldSum(tape, sum); kept != nil {
			row, old := r.oldKeyRow(tape, kept), new(pb.OldSignalKey)
			r.tx.Load(row, old)
			r.tx.Delete(row)
			r.tx.Reschedule(state.Chores, row, old.ScheduledMs, 0)
		}
	}
}

// hashKey includes the signal's name. Senders often use one id, such as an order's, as the key of several kinds of
// signal, and the second kind would otherwise be dropped as a duplicate of the first.
func hashKey(name, key string) []byte {
	return hash([]byte(name), key)
}
