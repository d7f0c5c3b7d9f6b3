package workflow

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

const (
	hashBytes = 16
	// A run remembers at least api.SignalKeysKept keys, and forgets them a chunk at a time.
	maxSignalKeyBytes = api.SignalKeysKept*hashBytes + tailBytes + hashBytes
)

// Signal gives a signal to the wait that is open for it, or keeps it for a later one.
func Signal(tx *state.Tx, s *api.Signal) (*api.SignalResult, *api.Error) {
	r := load(tx, s.RunId)
	if !r.started() && !s.BeforeStart {
		return nil, errNoRun(s.RunId)
	}
	unread := r.UnreadSignals
	accepted := r.signal(s)
	if r.UnreadSignals > unread && (r.UnreadSignals > api.MaxUnreadSignals || r.UnreadSignalBytes > api.MaxUnreadSignalBytes) {
		return nil, api.Errorf(api.Code_CODE_TOO_LARGE, "run %q would have %d unread signals of %d bytes, and the limits are %d and %d: "+
			"send it again once the run has read some",
			r.id, r.UnreadSignals, r.UnreadSignalBytes, api.MaxUnreadSignals, api.MaxUnreadSignalBytes)
	}
	return &api.SignalResult{Accepted: accepted}, nil
}

// signal saves the run if it accepts the signal.
func (r *run) signal(s *api.Signal) (accepted bool) {
	if r.endDecided() || s.Key != "" && !r.rememberKey(s.Key) {
		return false
	}
	r.fireTimers()
	if !r.endWait(s) {
		key := r.tx.Key(signals).Name(r.id).Name(s.Name).Uint(r.tx.Next()).In(r.slot)
		r.tx.Create(key, &pb.Arrival{TimeMs: r.tx.Now, Result: s.Payload, Trace: r.tx.Trace})
		r.UnreadSignals++
		r.UnreadSignalBytes += uint64(len(s.Payload))
	}
	if !r.started() {
		r.ExpiresAtMs = r.tx.Aged(r.tx.Settings().RunRetentionMs)
	}
	r.save()
	return true
}

// endWait gives a signal to the first wait that is open for it, and tells whether one has read it. A wait
// for which the history has no room fails, and leaves the signal unread.
func (r *run) endWait(s *api.Signal) (read bool) {
	signal := &pb.Arrival{Result: s.Payload, Trace: r.tx.Trace}
	for !read {
		i := slices.IndexFunc(r.Open, func(o *pb.Open) bool { return o.Step.Signal == s.Name })
		if i < 0 {
			return false
		}
		read = r.fits(r.Open[i], signal)
		r.recordWinner(r.Open[i], signal)
		r.addNews()
	}
	return true
}

// rememberKey tells whether a signal's key is new.
func (r *run) rememberKey(key string) bool {
	sum := hash(nil, key)
	for piece := range r.piecesBackward(r.SignalKeys) {
		for known := range slices.Chunk(piece, hashBytes) {
			if bytes.Equal(known, sum) {
				return false
			}
		}
	}
	r.extendTape(r.SignalKeys, sum)
	if tapeSize(r.SignalKeys) > maxSignalKeyBytes {
		r.dropOldestChunk(r.SignalKeys)
	}
	return true
}

func hash(origin []byte, name string) []byte {
	var buffer [128]byte
	// A name holds no zero byte, so no two pairs run together alike.
	sum := sha256.Sum256(append(append(append(buffer[:0], name...), 0), origin...))
	return sum[:hashBytes]
}

func (r *run) oldestSignal(name string) (state.Key, *pb.Arrival) {
	if name == "" || r.UnreadSignals == 0 {
		return nil, nil
	}
	keys := keysIn(r.tx, r.tx.Key(signals).Name(r.id).Name(name), 1)
	if len(keys) == 0 {
		return nil, nil
	}
	signal := new(pb.Arrival)
	r.tx.Load(keys[0], signal)
	return keys[0], signal
}

func (r *run) markRead(key state.Key, signal *pb.Arrival) {
	r.tx.Delete(key)
	r.UnreadSignals--
	r.UnreadSignalBytes -= uint64(len(signal.Result))
}

func (r *run) forgetSignals() (rows int) {
	rows = int(r.UnreadSignals)
	if rows > 0 {
		for _, key := range keysIn(r.tx, r.tx.Key(signals).Name(r.id), rows) {
			r.tx.Delete(key)
		}
	}
	r.UnreadSignals, r.UnreadSignalBytes = 0, 0
	return rows + r.eraseTape(r.SignalKeys)
}
