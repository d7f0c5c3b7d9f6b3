package session

import (
	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// oncePerKey is Once for the caller's own idempotency key.
func oncePerKey(tx *state.Tx, cmd *api.Command, run func() []byte) []byte {
	if cmd.IdempotencyKey == "" {
		return run()
	}
	key := idempotencyKey(tx, cmd)
	request := state.Borrow[api.Command](tx)
	if request.RequestDigest = cmd.RequestDigest; len(cmd.RequestDigest) == 0 {
		request.Conditions, request.Effects = cmd.Conditions, cmd.Effects
	}
	fingerprint := xxhash.Sum64(tx.Encode(request))
	var record viewpb.IdempotencyRecord
	if tx.Load(key, &record) {
		if record.Fingerprint != fingerprint {
			return api.Errorf(api.Code_CODE_IDEMPOTENCY_MISMATCH,
				"the idempotency key %q was used for a different request: use a new key", cmd.IdempotencyKey).Encoded()
		}
		return record.Reply
	}
	reply := run()
	if reply != nil {
		tx.Create(key, &viewpb.IdempotencyRecord{Fingerprint: fingerprint, Reply: reply})
		tx.Reschedule(state.Chores, key, 0, tx.Aged(tx.Settings().IdempotencyRetentionMs))
	}
	return reply
}

// ExpireKey forgets an idempotency key.
func ExpireKey(tx *state.Tx, key state.Key, _ int64) int {
	tx.Delete(key)
	return 1
}

func idempotencyKey(tx *state.Tx, cmd *api.Command) state.Key {
	return tx.Key(state.IdempotencyKeys).Name(cmd.IdempotencyKey).In(cmd.Slot)
}
