package simulation

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"keelson.dev/keelson/api"
)

// The users' keys are registers whose values are tokens. Only one of each route's is ever deleted.
const (
	keptKey    = "register-kept"
	deletedKey = "register-deleted"
)

// keys is the record of all operations on the registers.
type keys struct {
	history map[string][]porcupine.Operation
	// values is what any answer has said of a version.
	values  map[keyVersion]string
	watches []*watch
}

type keyVersion struct {
	key     string
	version uint64
}

type watch struct {
	key string
	// prefix, unless it is empty, is what it asks for. It then passes over the other keys.
	prefix   string
	position uint64
	versions []uint64 // that it has delivered
}

func newKeys() keys {
	return keys{history: map[string][]porcupine.Operation{}, values: map[keyVersion]string{}}
}

// access is an operation on a register, with its outcome. An absent key has the value "".
type access struct {
	found *string // nil for a blind write
	wrote *string // nil for a read, or a swap that lost
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(access)
		if a.found != nil && *a.found != state {
			return false, state
		}
		if a.wrote != nil {
			return true, *a.wrote
		}
		return true, state
	},
}

// unanswered is the end of an operation whose caller gave up.
const unanswered = math.MaxInt64

func (c *cluster) registers() (names []string) {
	for i := 0; i < len(c.routes); i += 2 {
		names = append(names, within(c.routes[i], keptKey), within(c.routes[i], deletedKey))
	}
	return names
}

func (t *task) useKey() {
	key := pick(t.c, t.c.registers())
	switch n := t.c.Rand.IntN(10); {
	case n < 2:
		t.putKey(key, nil)
	case n < 5:
		t.putKey(key, t.getKey(key, t.someConsistency()))
	case n < 6 && strings.HasSuffix(key, deletedKey):
		began := t.c.next()
		t.do(command(&api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: key}}}))
		t.c.keys.add(key, began, t.c.next(), access{wrote: new("")})
	default:
		t.getKey(key, t.someConsistency())
	}
}

func (k *keys) add(key string, began, ended uint64, a access) {
	k.history[key] = append(k.history[key], porcupine.Operation{Input: a, Call: int64(began), Return: int64(ended)})
}

func get(key string) *api.Query_Get { return &api.Query_Get{Get: &api.Get{Key: key}} }

func (t *task) getKey(key string, consistency api.Consistency) *api.KeyValue {
	c, began, floor := t.c, t.c.next(), t.highest[key]
	kv := t.ask(&api.Query{Consistency: consistency, Kind: get(key)}).GetKey()
	if consistency == api.Consistency_CONSISTENCY_LINEARIZABLE {
		c.keys.add(key, began, c.next(), access{found: new(string(kv.Value))})
	}
	c.require(kv.Version >= floor || kv.Version == 0 && strings.HasSuffix(key, deletedKey), linearity,
		"client %d read version %d of %s after version %d", t.id, kv.Version, key, floor)
	t.sawKey(key, kv.Version, string(kv.Value))
	return kv
}

// putKey swaps the key if it is given what it was.
func (t *task) putKey(key string, was *api.KeyValue) {
	c, began, value := t.c, t.c.next(), t.c.token("value")
	put, a := &api.Put{Key: key, Value: []byte(value)}, access{wrote: &value}
	if was != nil {
		put.IfVersion, a.found = &was.Version, new(string(was.Value))
	}
	reply := t.try(command(&api.Effect{Kind: &api.Effect_Put{Put: put}}), t.someCopies(), api.Code_CODE_CONFLICT)
	switch {
	case reply == nil:
		c.keys.add(key, began, unanswered, a)
	case reply.Error != nil:
		current := reply.Error.Current
		c.require(current.Version != was.Version, linearity, "a swap of %s lost to the version that it expected", key)
		c.keys.add(key, began, c.next(), access{found: new(string(current.Value))})
		t.sawKey(key, current.Version, string(current.Value))
	default:
		c.keys.add(key, began, c.next(), a)
		t.sawKey(key, reply.Results[0].GetPut().Version, value)
	}
}

func (t *task) sawKey(key string, version uint64, value string) {
	if version == 0 {
		return
	}
	earlier, seen := t.c.keys.values[keyVersion{key, version}]
	t.c.require(!seen || earlier == value, linearity, "version %d of %s was %q, and is %q", version, key, earlier, value)
	t.c.keys.values[keyVersion{key, version}], t.highest[key] = value, max(t.highest[key], version)
}

func (c *cluster) newWatch(key string) *watch {
	w := &watch{key: key}
	c.keys.watches = append(c.keys.watches, w)
	return w
}

// readWatch takes a watch one page further, and tells whether it has moved. A page may be empty, and yet not be the last.
func (t *task) readWatch(w *watch, consistency api.Consistency, waitMs uint32) bool {
	changes := &api.Changes{Key: cmp.Or(w.prefix, w.key), Prefix: w.prefix != "", After: new(w.position), Limit: 1 + t.c.Rand.Uint32N(100)}
	slot := api.NameSlot(namespace, w.key)
	page := t.ask(&api.Query{Slot: slot, SlotEnd: slot + 1, Consistency: consistency, WaitMs: waitMs, Kind: &api.Query_Changes{Changes: changes}}).GetChanges()
	for _, change := range page.Changes {
		if w.prefix != "" && change.Key.Key != w.key {
			continue
		}
		w.versions = append(w.versions, change.Key.Version)
		t.sawKey(w.key, change.Key.Version, string(change.Key.Value))
	}
	moved := page.Position > w.position
	w.position = page.Position
	return moved
}

func (t *task) auditKeys() {
	for _, key := range t.c.registers() {
		whole := t.c.newWatch(key)
		for more := true; more; {
			more = t.readWatch(whole, api.Consistency_CONSISTENCY_LINEARIZABLE, 0)
		}
		t.getKey(key, api.Consistency_CONSISTENCY_LINEARIZABLE)
		t.c.judgeKey(key, whole.versions)
	}
}

// judgeKey is given all the versions that the key has had.
func (c *cluster) judgeKey(key string, versions []uint64) {
	written := map[string]bool{}
	for _, version := range versions {
		value := c.keys.values[keyVersion{key, version}]
		c.require(value == "" || !written[value], requestsOnce, "%s was written to %s twice", value, key)
		written[value] = true
	}
	for seen := range c.keys.values {
		c.require(seen.key != key || slices.Contains(versions, seen.version), durability, "version %d of %s is gone", seen.version, key)
	}
	for _, w := range c.keys.watches {
		c.require(w.key != key || slices.Equal(w.versions, versions[:min(len(w.versions), len(versions))]), linearity,
			"a watch of %s gave the versions %v, and they were %v", key, w.versions, versions)
	}
	// A write that was given up and never applied would only slow the search.
	history := slices.DeleteFunc(c.keys.history[key], func(op porcupine.Operation) bool {
		return op.Return == unanswered && !written[*op.Input.(access).wrote]
	})
	c.require(porcupine.CheckOperations(registerModel, history), linearity, "the %d operations on %s are not linearizable", len(history), key)
	c.counts["key operations"] += len(history)
}
