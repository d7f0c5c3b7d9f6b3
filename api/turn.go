package api

import (
	"bytes"
	"math"
	"strconv"
	"time"
)

// Uncommitted is the version of a key whose value comes from a write that is still on its way.
const Uncommitted = math.MaxUint64

// TurnTime is how long a reader may keep the others waiting for its command. It is far above a round
// trip even under overload, since turns that overlap lose conflicts, and those add to the load.
const TurnTime = 250 * time.Millisecond

// Unchanged is the condition that a key is still as it was read.
func (kv *KeyValue) Unchanged() *Condition {
	condition := &KeyCondition{Key: kv.Key, Version: &kv.Version}
	if kv.Version == Uncommitted {
		// An empty value must not be taken for none.
		condition.Version, condition.Value = nil, append([]byte{}, kv.Value...)
	}
	return &Condition{Kind: &Condition_Key{Key: condition}}
}

// Leaves guesses what the command will make of a key, from nothing but that key.
func (c *Command) Leaves(before *KeyValue) *KeyValue {
	for _, condition := range c.Conditions {
		if k := condition.GetKey(); k.GetKey() == before.Key && !before.matches(k.Version, k.Value) {
			return before
		}
	}
	kv := before
	for _, effect := range c.Effects {
		if _, name := effect.Describe(); name == before.Key {
			if kv = kv.after(effect); kv == nil {
				return before
			}
		}
	}
	return kv
}

// after is nil if the effect will be refused.
func (kv *KeyValue) after(effect *Effect) *KeyValue {
	switch e := effect.Kind.(type) {
	case *Effect_Put:
		if kv.matches(e.Put.IfVersion, e.Put.IfValue) {
			return &KeyValue{Key: kv.Key, Value: e.Put.Value, Version: Uncommitted}
		}
	case *Effect_Delete:
		if kv.matches(e.Delete.IfVersion, nil) {
			return &KeyValue{Key: kv.Key}
		}
	case *Effect_Add:
		n, _ := strconv.ParseInt(string(kv.Value), 10, 64)
		n += e.Add.Delta
		if (e.Add.Min == nil || n >= *e.Add.Min) && (e.Add.Max == nil || n <= *e.Add.Max) {
			return &KeyValue{Key: kv.Key, Value: strconv.AppendInt(nil, n, 10), Version: Uncommitted}
		}
	default:
		return kv
	}
	return nil
}

func (kv *KeyValue) matches(version *uint64, value []byte) bool {
	return (version == nil || *version == kv.Version) && (value == nil || kv.Version != 0 && bytes.Equal(value, kv.Value))
}
