package kv

import (
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// After an outage that only disagreeing clocks have measured, a key may have expired by one and not by another. Nothing then
// goes by that key, until the clocks agree or its TTL has ended by both. A plain put does not go by what it replaces.

// ttlVersion is that of the write with which the key's TTL began.
func ttlVersion(row *viewpb.KeyWrite) uint64 { return cmp.Or(row.TtlVersion, row.Version) }

func unsure(tx *state.Tx, name string, row *viewpb.KeyWrite) *api.Error {
	if row.ExpiresAtMs == 0 || row.Once || !tx.MayHaveCome(max(row.ExpiresAtMs, row.Doubt.GetLogMs()), ttlVersion(row)) || expired(tx, row) {
		return nil
	}
	err := api.Errorf(api.Code_CODE_UNAVAILABLE,
		"the key %q has expired by one node's clock and not by another's: start the nodes that are down, or set the clocks right", name)
	err.ClocksDisagree = true
	return err
}

// Unsure refuses a key that may have expired.
func Unsure(tx *state.Tx, name string) *api.Error {
	if !tx.HasUnmeasuredOutage() {
		return nil
	}
	var e entry
	e.load(tx, name)
	return unsure(tx, name, e.row)
}

// UnsureOf refuses an effect that goes by such a key.
func UnsureOf(tx *state.Tx, effect *api.Effect) *api.Error {
	switch kind := effect.GetKind().(type) {
	case *api.Effect_Put:
		if kind.Put.IfVersion != nil || kind.Put.IfValue != nil {
			return Unsure(tx, kind.Put.Key)
		}
	case *api.Effect_Delete:
		return Unsure(tx, kind.Delete.Key)
	case *api.Effect_Add:
		return Unsure(tx, kind.Add.Key)
	}
	return nil
}
