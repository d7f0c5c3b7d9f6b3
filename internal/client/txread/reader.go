// Package txread makes the reads of a transaction or of a commit, and turns them into conditions. It decides which of them
// take turns on busy keys, and when the function runs again after a conflict.
package txread

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
)

// eagerReruns is how often a Tx may lose a conflict before it starts to back off.
const eagerReruns = 4

// severalTurnsSince is the format from which every leader knows turns on several keys, and TURN_ONLY_LOOK.
const severalTurnsSince = 9

const hint = api.Consistency_CONSISTENCY_HINT

// Reader is for one attempt, and one goroutine.
type Reader struct {
	Driver    *driver.Driver
	Namespace string
	Ctx       context.Context
	// MaxKeptBytes, if set, bounds the values that are kept. A larger one is read again if it is asked for again.
	MaxKeptBytes int

	inStep bool
	// stepSlot is where a step's command will be sent.
	stepSlot uint32
	// firstReads has the keys that came with a run's claim. It is nil but for the first attempt after that.
	firstReads *worker.FirstReads

	keys  readKeys
	ends  map[string]uint64
	reads driver.Reads
	turn  *driver.Turn
	// busyKey is one that the step would reach only through the relay.
	busyKey string
	// choseTurn is set once a read has been picked for the turn.
	choseTurn bool
	// turnKey is the key of that read, and outOfTurn has the other keys that were found busy.
	turnKey   string
	outOfTurn []string
	// inTurn has the values that came with turns on several keys.
	inTurn []*api.KeyValue
	// readLargeValue is set by a read that no claim would bring.
	readLargeValue bool
	// forgotten has the keys whose values have not been kept.
	forgotten map[string]bool

	rerunState
}

// readKeys has keys by their names. Most transactions read one, which needs no map.
type readKeys struct {
	first  *api.KeyValue
	others map[string]*api.KeyValue
}

func (k *readKeys) get(key string) *api.KeyValue {
	if k.first != nil && k.first.Key == key {
		return k.first
	}
	return k.others[key]
}

func (k *readKeys) put(kv *api.KeyValue) {
	switch {
	case k.first == nil || k.first.Key == kv.Key:
		k.first = kv
	case k.others == nil:
		k.others = map[string]*api.KeyValue{kv.Key: kv}
	default:
		k.others[kv.Key] = kv
	}
}

// rerunState is what each attempt at a transaction passes on to the next.
type rerunState struct {
	contended string // the key of the last conflict that a turn could have avoided
	// gaveWay is set if that was no conflict in the log: see GiveWay.
	gaveWay bool
	// lostOn has, in order, the keys of all conflicts that the last attempt has still read. With several, the next takes a turn on each.
	lostOn []string
	// needsVersions is set if some key must be read without a turn: those in versioned, or with noTurns all.
	needsVersions, noTurns bool
	versioned              map[string]bool
	losses                 int
	pause                  driver.Backoff
	retryRight             *driver.RetryRight
}

func (r *Reader) needsVersion(key string) bool { return r.noTurns || r.versioned[key] }

// fetch reads a key, unless a claim has brought it. It takes a turn on one key of each run: the one that it last lost on, or else its first.
// It passes over keys that are absent and quiet, and those whose versions the function looks at, which swaps on their way don't have yet.
// If the command would reach the key only through the relay, it only finds out whether the key is busy.
func (r *Reader) fetch(key string) (*api.KeyValue, error) {
	if kv, err := r.fetchAmongBusy(key); kv != nil || err != nil {
		return kv, err
	}
	wantsTurn := !r.choseTurn && !r.needsVersion(key) && (key == r.contended || r.contended == "")
	if wantsTurn {
		r.choseTurn, r.turnKey = true, key
	}
	kv, turn, err := r.firstReads.Read(r.Ctx, key, r.turn == nil && !r.needsVersion(key))
	if kv != nil || err != nil {
		r.turn = cmp.Or(r.turn, turn)
		return kv, err
	}
	if !wantsTurn || r.isRelayed(key) {
		wish, mayVisit := api.Turn_TURN_NOT_YET, wantsTurn || r.needsVersion(key) && r.isRelayed(key)
		if !mayVisit && r.Driver.HasFormat(severalTurnsSince) {
			wish = api.Turn_TURN_ONLY_LOOK
		}
		reply, err := r.Driver.Ask(r.Ctx, &api.Query{
			Namespace: r.Namespace, Consistency: hint, Turn: wish, Kind: &api.Query_Get{Get: &api.Get{Key: key}},
		})
		if wantsTurn {
			r.choseTurn = reply.GetBusy() || reply.GetKey().GetVersion() != 0
		}
		if mayVisit && reply.GetBusy() {
			r.busyKey = cmp.Or(r.busyKey, key)
		} else if reply.GetBusy() {
			r.outOfTurn = append(r.outOfTurn, key)
		}
		return reply.GetKey(), err
	}
	swap := driver.Swap{Namespace: r.Namespace, Key: key, AfterConflict: key == r.contended && !r.gaveWay}
	kv, r.turn, err = r.Driver.TakeTurn(r.Ctx, swap)
	r.choseTurn = r.turn != nil || kv.GetVersion() != 0
	return kv, err
}

func (r *Reader) isRelayed(key string) bool {
	layout := r.Driver.Layout()
	return r.inStep && layout.Owner(r.stepSlot) != layout.Owner(api.NameSlot(r.Namespace, key))
}

// fetchAmongBusy is for a function that has lost on several keys. Its first read takes a turn on each. It gives nil for any other key.
func (r *Reader) fetchAmongBusy(key string) (_ *api.KeyValue, err error) {
	if len(r.lostOn) > 1 && !r.choseTurn && !r.isRelayed(r.lostOn[0]) && r.Driver.HasFormat(severalTurnsSince) {
		r.choseTurn = true
		r.inTurn, r.turn, err = r.Driver.TakeTurns(r.Ctx, r.Namespace, r.lostOn)
	}
	for _, kv := range r.inTurn {
		if kv.Key == key && (kv.Version != api.Uncommitted || !r.needsVersion(key)) {
			return kv, nil
		}
	}
	return nil, err
}

// GiveWay gives a conflict, and passes the turn, if the attempt would write a busy key that it has read out of turn. Sent as it is,
// it could beat the reader who has that turn, and a slow one every time. To wait for a turn at each read would do as well,
// but would put all who only read the key in one line.
func (r *Reader) GiveWay(effects []*api.Effect) *api.Error {
	r.gaveWay = false
	if len(r.outOfTurn) == 0 || r.losses >= eagerReruns {
		return nil
	}
	writes := func(key string) bool {
		return !r.needsVersion(key) && slices.ContainsFunc(effects, func(e *api.Effect) bool { return e.WrittenKey() == key })
	}
	keys := slices.DeleteFunc(r.outOfTurn, func(key string) bool { return !writes(key) || slices.Contains(r.lostOn, key) })
	if len(keys) == 0 {
		return nil
	}
	r.gaveWay, r.lostOn = true, append(r.lostOn, keys...)
	if r.turn != nil && r.turnKey != "" && writes(r.turnKey) {
		r.lostOn = append(r.lostOn, r.turnKey)
	}
	r.turn.Pass()
	conflict := api.Errorf(api.Code_CODE_CONFLICT, "the key %q is busy, and was read out of turn", keys[0])
	conflict.Current = &api.KeyValue{Key: keys[0]}
	return conflict
}

// AwaitRerun returns when it is time for another run, or ctx has ended. Every conflict calls for one, since
// a Tx has no conditions but its reads.
func (r *Reader) AwaitRerun(ctx context.Context, conflict *api.Error) {
	lostOn := conflict.Current.GetKey()
	if conflict == driver.TurnTooLarge {
		r.needsVersions, r.noTurns = true, true
	}
	if !r.needsVersion(lostOn) {
		r.contended = lostOn
	}
	keys := slices.DeleteFunc(append([]string{lostOn}, r.lostOn...), func(key string) bool {
		return r.noTurns || r.keys.get(key) == nil || api.Route(key) != api.Route(cmp.Or(lostOn, key))
	})
	slices.Sort(keys)
	if r.lostOn = slices.Compact(keys); len(r.lostOn) > 1 {
		lostOn = r.lostOn[0]
	}
	if lostOn != "" && (len(r.lostOn) > 1 || r.needsVersion(lostOn)) && !r.retryRight.IsFor(lostOn) {
		r.retryRight.Release()
		r.retryRight = r.Driver.AwaitRetryRight(ctx, r.Namespace, lostOn)
	}
	r.losses++
	if r.losses > eagerReruns {
		r.Driver.AwaitBackoff(ctx, &r.pause)
	}
}

// Follow makes r the Reader of the attempt after that of last.
func (r *Reader) Follow(last *Reader) {
	r.Driver, r.Namespace, r.Ctx, r.rerunState = last.Driver, last.Namespace, last.Ctx, last.rerunState
}

// Close is for the Reader of the last attempt.
func (r *Reader) Close() { r.retryRight.Release() }

// BeginStep comes first in an attempt at a commit.
func (r *Reader) BeginStep(ctx context.Context, b *worker.Branch, slot uint32) {
	r.Ctx, r.inStep, r.stepSlot, r.firstReads = ctx, true, slot, b.FirstReads()
	b.Track(&r.reads)
}

// EndStep tells the worker of the reads, and leaves the turn to it.
func (r *Reader) EndStep(attempt *worker.Attempt) {
	attempt.Conditions, attempt.Turn, attempt.BusyKey = r.reads.Conditions(), r.turn, r.busyKey
	attempt.NeedsVersions, attempt.ReadLargeValue = r.needsVersions, r.readLargeValue
}

// Reads has the conditions so far.
func (r *Reader) Reads() *driver.Reads { return &r.reads }

// Turn is the one that a read has taken, or nil.
func (r *Reader) Turn() *driver.Turn { return r.turn }

// HasRead tells whether the commit will check a key.
func (r *Reader) HasRead(key string) bool { return r.keys.get(key) != nil }

// NeedVersion has a key read without a turn from now on, since a value that comes with one may have no version yet.
func (r *Reader) NeedVersion(key string) {
	if r.versioned == nil {
		r.versioned = map[string]bool{}
	}
	r.needsVersions, r.versioned[key] = true, true
	if key == r.contended {
		r.contended = ""
	}
}

// Key gives a key as it is stored.
func (r *Reader) Key(key string) (kv *api.KeyValue, err error) {
	kv = r.keys.get(key)
	if kv != nil && !r.Forgot(key) && (kv.Version != api.Uncommitted || !r.needsVersion(key)) {
		return kv, nil
	}
	if kv, err = r.fetch(key); err != nil {
		return nil, err
	}
	kept := r.partToKeep(kv)
	r.keys.put(kept)
	r.readLargeValue = r.readLargeValue || len(kv.Value) > api.MaxPrefetchedBytes
	r.reads.Add(kept.Unchanged())
	return kv, nil
}

// partToKeep leaves out a large value, unless its condition needs that.
func (r *Reader) partToKeep(kv *api.KeyValue) *api.KeyValue {
	if r.MaxKeptBytes == 0 || len(kv.Value) <= r.MaxKeptBytes || kv.Version == api.Uncommitted || slices.Contains(r.inTurn, kv) {
		delete(r.forgotten, kv.Key)
		return kv
	}
	if r.forgotten == nil {
		r.forgotten = map[string]bool{}
	}
	bare := &api.KeyValue{Key: strings.Clone(kv.Key), Version: kv.Version} // The name may lie in the value's frame.
	r.forgotten[bare.Key] = true
	return bare
}

// Forgot tells whether a key's value was too large to be kept.
func (r *Reader) Forgot(key string) bool { return r.forgotten[key] }

// End gives a stream's end as it is stored.
func (r *Reader) End(stream string) (uint64, error) {
	if end, read := r.ends[stream]; read {
		return end, nil
	}
	describe := &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: stream}}
	reply, err := r.Driver.Ask(r.Ctx, &api.Query{Namespace: r.Namespace, Consistency: hint, Kind: describe})
	if err != nil {
		return 0, err
	}
	if r.ends == nil {
		r.ends = map[string]uint64{}
	}
	unchanged := &api.StreamCondition{Stream: stream, End: reply.GetStream().GetEnd()}
	r.ends[stream] = unchanged.End
	r.reads.Add(&api.Condition{Kind: &api.Condition_Stream{Stream: unchanged}})
	return unchanged.End, nil
}
