package session

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/spelling"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// oncePerKey is Once for the caller's own idempotency key.
func oncePerKey(tx *state.Tx, cmd *api.Command, run func() []byte) []byte {
	if cmd.IdempotencyKey == "" {
		return run()
	}
	key := idempotencyKey(tx, cmd)
	digest := cmd.RequestDigest
	if tx.HasFormat(12) && hasNoPayload(cmd) { // It is the same request with a codec and without.
		digest = nil
	}
	fingerprint := fingerprintOf(tx, cmd, digest, tx.HasFormat(12))
	record := state.Borrow[viewpb.IdempotencyRecord](tx)
	if tx.Load(key, record) || hasRoutelessKeys(tx) && tx.Load(recordKey(tx, cmd, ""), record) {
		if record.Fingerprint != fingerprint && !isOfBytes(tx, record, cmd) && !differsByCodec(tx, record, cmd) {
			return errMismatch(tx, cmd, record).Encoded()
		}
		return record.Reply
	}
	reply := run()
	if reply != nil && !asksForARepeat(tx, reply) {
		record.Fingerprint, record.Reply, record.AgingMs = fingerprint, reply, tx.Aging()
		if tx.HasFormat(12) {
			record.Outline, record.Sealed = outline(cmd), isSealed(tx, cmd)
		}
		tx.Create(key, record)
		tx.Reschedule(state.Chores, key, 0, tx.Aged(tx.Settings().IdempotencyRetentionMs))
	}
	return reply
}

// asksForARepeat tells of a refusal that is no answer to the request, and so leaves its key unused.
func asksForARepeat(tx *state.Tx, reply []byte) bool {
	if api.CodeOf(reply) != api.Code_CODE_TOO_LARGE || !tx.HasFormat(14) {
		return false
	}
	var decoded api.Reply
	return decoded.UnmarshalVT(reply) == nil && decoded.Error.IsForHeldJobs()
}

// MismatchAdvice ends the error for a request that differs from its key's first, which has applied. It may be a true repeat that is
// only spelled otherwise, and would apply twice under another key. The replies of older formats end with their own advice.
func MismatchAdvice(tx *state.Tx, older string) string {
	if !tx.HasFormat(13) {
		return older
	}
	return "that first request was carried out, so if this is its repeat, send nothing more"
}

// UpdateAccepted takes the place of that advice for an update whose answer is not at hand.
const UpdateAccepted = "that first update was accepted, and only a repeat with its very input gets its outcome"

func errMismatch(tx *state.Tx, cmd *api.Command, first *viewpb.IdempotencyRecord) *api.Error {
	advice := MismatchAdvice(tx, "use a new key")
	if code := api.CodeOf(first.Reply); code != 0 && tx.HasFormat(13) {
		advice = "that first request was refused as " + code.Name()
	} else if tx.HasFormat(13) && len(cmd.Effects) == 1 && cmd.Effects[0].GetSignal().GetUpdateId() != "" {
		advice = UpdateAccepted
	}
	return api.Errorf(api.Code_CODE_IDEMPOTENCY_MISMATCH, "the idempotency key %q was used for a different request: %s", cmd.IdempotencyKey, advice)
}

// fingerprintOf hashes the digest, or without one the request.
func fingerprintOf(tx *state.Tx, cmd *api.Command, digest []byte, inAnySpelling bool) uint64 {
	request := state.Borrow[api.Command](tx)
	if request.RequestDigest = digest; len(digest) == 0 {
		request.Conditions, request.Effects = cmd.Conditions, cmd.Effects
	}
	if inAnySpelling {
		request = spelling.CanonicalCommand(tx, request)
	}
	return xxhash.Sum64(tx.EncodeForCopy(request))
}

// isOfBytes tells whether a record has a fingerprint that format 9 would have given to the request, with a codec or without.
func isOfBytes(tx *state.Tx, first *viewpb.IdempotencyRecord, cmd *api.Command) bool {
	return tx.HasFormat(12) &&
		(first.Fingerprint == fingerprintOf(tx, cmd, cmd.RequestDigest, false) || first.Fingerprint == fingerprintOf(tx, cmd, nil, false))
}

func hasNoPayload(cmd *api.Command) bool {
	return len(cmd.Conditions) == 0 && len(cmd.Effects) == 1 && cmd.Effects[0].GetDelete() != nil
}

// differsByCodec tells whether two requests write to the same names, and only one has been through a codec. Their payloads
// cannot be compared, so the key decides.
func differsByCodec(tx *state.Tx, first *viewpb.IdempotencyRecord, cmd *api.Command) bool {
	return tx.HasFormat(12) && first.Outline == outline(cmd) && first.Sealed != isSealed(tx, cmd)
}

func isSealed(tx *state.Tx, cmd *api.Command) bool {
	return len(cmd.RequestDigest) > 0 && bytes.Contains(tx.EncodeForCopy(&api.Command{Effects: cmd.Effects}), []byte(api.SealedPrefix))
}

// outline is never 0.
func outline(cmd *api.Command) uint32 {
	var sum uint64
	for _, effect := range cmd.Effects {
		kind, name := effect.Describe()
		sum = (sum*31+xxhash.Sum64String(kind))*31 + xxhash.Sum64String(name)
	}
	return uint32(sum) | 1
}

// Warm begins to warm the record of a command's idempotency key.
func Warm(tx *state.Tx, w *state.Warmer, cmd *api.Command) {
	if cmd.IdempotencyKey != "" {
		w.Row(tx, idempotencyKey(tx, cmd))
	}
}

// ExpireKey forgets an idempotency key, unless the retention has been raised.
func ExpireKey(tx *state.Tx, key state.Key, _ int64) int {
	var record viewpb.IdempotencyRecord
	tx.Load(key, &record)
	if until := tx.KeptUntil(record.AgingMs, tx.KeyRetention(record.AgingMs)); until != 0 {
		tx.Reschedule(state.Chores, key, 0, until)
	} else {
		tx.Delete(key)
	}
	return 1
}

// idempotencyKey names a record by its route as well, since many routes share a slot.
func idempotencyKey(tx *state.Tx, cmd *api.Command) state.Key {
	var route string
	if !api.SingleRoute(tx.Namespace) {
		route, _ = cmd.Site() // The command has passed its check.
	}
	return recordKey(tx, cmd, route)
}

// hasRoutelessKeys tells whether records may be left whose routes are unknown. Each of those holds for its whole slot.
func hasRoutelessKeys(tx *state.Tx) bool {
	lastMs := tx.RoutelessKeysMs()
	return lastMs != nil && tx.KeptUntil(*lastMs, tx.KeyRetention(*lastMs)) != 0
}

func recordKey(tx *state.Tx, cmd *api.Command, route string) state.Key {
	return tx.Key(state.IdempotencyKeys).Name(cmd.IdempotencyKey).Name(route).In(cmd.Slot)
}
