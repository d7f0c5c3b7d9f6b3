package state

import (
	"crypto/sha256"
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// After a loss, operators send what was lost again under its idempotency key. The runs that this starts must make their calls under
// the keys that they had, so their origin comes from the request's key. But a key that has been forgotten may name another request.
//
// So time is divided into days, or periods as long as a shorter retention of keys, and the origin has the period too. No key names
// two requests within one. If a new period has begun since the entries were lost, nothing tells which of the two a request had.
// journal/design/keys-of-keyed-starts.md has the alternatives.

const maxPeriodMs = 24 * 60 * 60 * 1000

func (tx *Tx) periodAt(ms int64) *viewpb.KeyPeriod {
	length := min(max(tx.Settings().GetIdempotencyRetentionMs(), 1), maxPeriodMs)
	return &viewpb.KeyPeriod{FromMs: ms - ms%length, LengthMs: length}
}

// noteLostPeriod keeps that of an earlier loss whose requests may still be sent again.
func (tx *Tx) noteLostPeriod(kept keptEntry, atMs int64) {
	if !tx.HasFormat(14) || tx.maySendAgainAt(atMs) {
		return
	}
	if kept.format < 14 { // Its successors' origins came from no period, so no repeat may get the lost one.
		kept.nowMs = 0
	}
	tx.head.LostPeriod = tx.periodAt(kept.nowMs)
}

func (tx *Tx) maySendAgainAt(ms int64) bool {
	lost := tx.head.LostPeriod
	return lost != nil && ms <= tx.head.LastLossMs+max(lost.LengthMs, tx.Settings().GetIdempotencyRetentionMs())
}

// MaySendAgain tells whether a loss has come within the retention of keys.
func (tx *Tx) MaySendAgain() bool { return tx.maySendAgainAt(tx.Now) }

// KeyedOrigin is that of a request with an idempotency key. Unless it is inLostPeriod, a lost copy may have had another.
func (tx *Tx) KeyedOrigin(route, key string) (origin []byte, inLostPeriod bool) {
	period, lost := tx.periodAt(tx.Now), tx.head.LostPeriod
	// Operators raise the retention after a restore, which must not end the period.
	inLostPeriod = lost != nil && max(tx.Now, tx.head.LastLossMs) < lost.FromMs+lost.LengthMs && period.LengthMs >= lost.LengthMs
	if inLostPeriod {
		period = lost
	}
	data := binary.BigEndian.AppendUint64(tx.Scratch(16+len(tx.Namespace)+len(route)+len(key)+2), uint64(period.FromMs))
	data = append(binary.BigEndian.AppendUint64(data, uint64(period.LengthMs)), tx.Namespace...)
	sum := sha256.Sum256(append(append(append(append(data, 0), route...), 0), key...))
	return append(append(tx.Scratch(len(NamedPrefix)+keyedOriginBytes), NamedPrefix...), sum[:keyedOriginBytes]...), inLostPeriod
}

// keyedOriginBytes is fewer than a request or a step has, so JobOrigin can be told by its length.
const keyedOriginBytes = 16

// IsKeyedOrigin tells whether one has come from KeyedOrigin, with whatever tells apart the effects of its request.
func IsKeyedOrigin(origin []byte) bool {
	bare, named := CutNamed(origin)
	return named && len(bare) >= keyedOriginBytes && len(bare) < api.SessionBytes+8
}

// PeriodEndedBeforeLoss tells whether a lost history may have given a keyed request another origin than it got at a time.
func (tx *Tx) PeriodEndedBeforeLoss(ms int64) bool {
	period := tx.periodAt(ms)
	return period.FromMs+period.LengthMs <= tx.head.LastLossMs
}

// JobOrigin is for a push without a run id, among the effects of a request with a KeyedOrigin. A repeat gives the job another
// number, so its run is named by this origin, which is the job's alone.
func (tx *Tx) JobOrigin(keyed []byte, pushesBefore int) []byte {
	return binary.BigEndian.AppendUint16(append(tx.Scratch(len(keyed)+2), keyed...), uint16(pushesBefore))
}

// IsJobOrigin tells whether JobOrigin has made one.
func IsJobOrigin(origin []byte) bool {
	bare, named := CutNamed(origin)
	return named && len(bare) == keyedOriginBytes+2
}

// onceOriginBytes is the length of no other origin.
const onceOriginBytes = keyedOriginBytes - 1

// OnceOrigin marks the origin of a request that applies once by a key of its own. Each repeat of that has another.
func (tx *Tx) OnceOrigin(origin []byte) []byte {
	sum := sha256.Sum256(origin)
	return append(append(tx.Scratch(len(NamedPrefix)+onceOriginBytes), NamedPrefix...), sum[:onceOriginBytes]...)
}

// IsOnceOrigin tells whether OnceOrigin has made one.
func IsOnceOrigin(origin []byte) bool {
	bare, named := CutNamed(origin)
	return named && len(bare) == onceOriginBytes
}

// Starter is something that has named a run id.
type Starter struct {
	RunID      string
	Origin     []byte
	Repetition *viewpb.Repetition
}
