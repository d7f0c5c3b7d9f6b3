package workflow

import (
	"bytes"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/spelling"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// An entry on a tape of signals' keys is the hash of a name and a key. Its end is replaced by a mark of the payload, if that can
// be compared: one byte that says what was hashed, and the hash. An entry without a mark, as from format 9, matches any payload.
const (
	payloadMarkBytes = 5
	keyBytes         = hashBytes - payloadMarkBytes
	// sealedPrefix begins a payload that has been through a codec, which may encode one value differently each time.
	sealedPrefix = api.SealedPrefix
	// sealedTextPrefix does the same for a message.
	sealedTextPrefix = "keelson.encoded:"
)

// markOf gives nil for a signal that cannot be compared.
func (r *run) markOf(s *api.Signal) []byte {
	switch {
	case !r.tx.HasFormat(12) || s.Key == "":
		return nil
	case len(s.PayloadDigest) > 0:
		return appendHash([]byte{'d'}, s.PayloadDigest, "")[:payloadMarkBytes]
	case bytes.HasPrefix(s.Payload, []byte(sealedPrefix)):
		return nil
	}
	return appendHash([]byte{'p'}, spelling.Canonical(s.Payload), "")[:payloadMarkBytes]
}

// findKey tells whether a signal with this name and key is a duplicate, and gives the first one's mark if it has one.
func (r *run) findKey(name, key string) (mark []byte, found bool) {
	if key == "" {
		return nil, false
	}
	for _, tape := range r.keyTapes() {
		if tape == nil || tapeSize(tape) == 0 { // The usual signal is its run's first, and is not even hashed.
			continue
		}
		sum := r.hashKey(name, key)
		for piece := range r.piecesBackward(tape) {
			if at := indexOfKey(piece, sum); at >= 0 {
				return markIn(piece[at+keyBytes:at+hashBytes], sum), true
			}
		}
		if _, old := r.oldKey(tape, sum); old != nil {
			return markIn(old.PayloadMark, sum), true
		}
	}
	return nil, false
}

func markIn(end, sum []byte) []byte {
	if len(end) == 0 || bytes.Equal(end, sum[keyBytes:]) {
		return nil
	}
	return bytes.Clone(end)
}

// keptMark is the mark of a signal that has been accepted earlier.
func (r *run) keptMark(name, key string) (mark []byte) {
	if r.tx.HasFormat(12) {
		mark, _ = r.findKey(name, key)
	}
	return mark
}

// marksOn is for looking up the marks of many keys. It reads the tape once, and gives nil for a key that is not on it.
func (r *run) marksOn(tape *pb.Tape) func(name, key string) []byte {
	marks := map[string][]byte{}
	for entry := range slices.Chunk(r.readTape(tape), hashBytes) {
		marks[string(entry[:keyBytes])] = entry[keyBytes:]
	}
	return func(name, key string) []byte { return marks[string(r.hashKey(name, key)[:keyBytes])] }
}

func (r *run) isDuplicate(name, key string) bool {
	_, found := r.findKey(name, key)
	return found
}

func (r *run) judgeKey(s *api.Signal) (duplicate bool, _ *api.Error) {
	first, found := r.findKey(s.Name, s.Key)
	if first == nil {
		return found, nil
	}
	if mark := r.markOf(s); mark != nil && mark[0] == first[0] && !bytes.Equal(mark, first) {
		return false, api.Errorf(api.Code_CODE_IDEMPOTENCY_MISMATCH, "run %q has had the signal %q with the key %q and another payload: %s",
			r.id, s.Name, s.Key, session.MismatchAdvice(r.tx, "give each signal its own key, and repeat one unchanged"))
	}
	return true, nil
}
