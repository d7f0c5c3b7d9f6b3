package keelson

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
)

// eagerReruns is how often a Tx may lose a conflict before it starts to back off.
const eagerReruns = 4

// severalTurnsSince is the format from which every leader knows turns on several keys, and TURN_ONLY_LOOK.
const severalTurnsSince = 8

// A transaction's reads are only hints from the leader, and the log judges them. That holds for an outcome
// without writes too: "the truck is full" may rest on an old value until its reads are checked.
const hint = api.Consistency_CONSISTENCY_HINT

// Tx is one transaction or workflow step: all of its writes apply in one log entry, or
// none does. Its names must share a route, as {truck-7}/capacity and {truck-7}/manifest do.
//
// It takes no locks. Writes are collected, and reads, which see those writes, become conditions of
// the commit. If another client has changed something that was read, the function runs again from
// the start, so it must do nothing but use the Tx. A Tx is for one goroutine, and only until the
// function returns. Each attempt gets a new one, and the old one refuses all that it is asked.
//
// A read that fails other than with [ErrNotFound], as for a value that does not decode, fails the whole transaction.
//
// A write that fails, such as a swap whose key has changed, fails the whole transaction, whatever the
// function does with the error. To choose between writes, read first. A write through the Client from
// inside the function is refused, and fails the transaction too. So does overwriting a key that the function
// has read only through the Client, since the commit could not check that read. A scan counts as a read of every
// key that it could have found, and more than 4,096 different reads count as a read of all keys.
type Tx struct {
	client *Client
	ctx    context.Context
	// step is the name of the workflow step, or "" for a transaction.
	step string
	// use is set once the function has used the Client under Context. See guard.go.
	use atomic.Pointer[clientUse]
	// stepSlot is where a step's command will be sent.
	stepSlot uint32
	// firstReads has the keys that came with a run's claim. It is nil but for the first attempt after that.
	firstReads *worker.FirstReads

	// running is true until the function has returned. A goroutine that has outlived the function may read it.
	running atomic.Bool

	// What the function has gathered.
	keys       readKeys // as read, without the Tx's own writes
	ends       map[string]uint64
	reads      driver.Reads
	effects    []*api.Effect
	sent       []*api.Effect
	turn       *driver.Turn
	answers    *answers // shared with the run's Pendings, and nil until it has one
	err        error    // the first operation that could not be carried out
	unmet      error    // the first write whose own condition did not hold
	unreadable error    // the first value that was read and could not be decoded
	// readBusyKey is set by a read for which the step could take no turn.
	readBusyKey bool
	// choseTurn is set once a read has been picked for the turn.
	choseTurn bool
	// turnKey is the key of that read, and outOfTurn has the other keys that were found busy.
	turnKey   string
	outOfTurn []string
	// inTurn has the values that came with turns on several keys.
	inTurn []*api.KeyValue
	// readLargeValue is set by a read that no claim would bring.
	readLargeValue bool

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
	// gaveWay is set if that was no conflict in the log: see giveWay.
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

// Transact runs fn, and commits what it did unless it returns an error. After a conflict it runs fn
// again, until ctx ends. An error is returned, and a panic in fn goes on, only if the reads behind it were not stale.
func (c *Client) Transact(ctx context.Context, fn func(tx *Tx) error) error {
	if err := checkOutsideTx(ctx); err != nil {
		return err
	}
	tx := &Tx{client: c, ctx: ctx}
	defer func() { tx.retryRight.Release() }()
	for {
		conflict, err := tx.attempt(fn)
		if conflict == nil {
			return err
		}
		tx.awaitRerun(ctx, conflict)
		tx = tx.next()
	}
}

// attempt runs a transaction's function once, and commits it. It gives either a conflict or the transaction's outcome.
func (tx *Tx) attempt(fn func(*Tx) error) (conflict *api.Error, outcome error) {
	c, returned := tx.client, false
	defer func() {
		if returned {
			return
		}
		// A panic goes on, with its stack, only if the reads behind it are confirmed.
		if conflict, outcome = tx.confirm(nil); conflict != nil || outcome != nil {
			_ = recover()
		}
	}()
	sendable, failure := tx.run(fn)
	returned = true
	if !sendable {
		return tx.confirm(failure)
	}
	if conflict := tx.giveWay(); conflict != nil {
		return conflict, nil
	}
	cmd := &api.Command{Conditions: tx.reads.Conditions(), Effects: tx.effects}
	if len(cmd.Conditions)+len(cmd.Effects) == 0 {
		return nil, failure
	}
	c.fillSender(tx.ctx, cmd)
	reply, err := c.driver.Transact(tx.ctx, cmd, tx.turn)
	if err == nil {
		if tx.answers != nil {
			tx.answers.results = reply.Results
		}
		return nil, failure
	}
	switch refusal := driver.Refusal(err); {
	case refusal.GetOutcomeUnknown(): // An earlier copy may have applied, and itself have made the reads stale.
	case refusal.GetCode() == api.Code_CODE_CONFLICT:
		return refusal, nil
	case driver.OverflowsByTurn(cmd, refusal):
		return driver.TurnTooLarge, nil
	case driver.SkipsConditions(refusal):
		return tx.confirm(publicError(err))
	}
	return nil, publicError(err)
}

// giveWay gives a conflict, and passes the turn, if the attempt would write a busy key that it has read out of turn. Sent as it is,
// it could beat the reader who has that turn, and a slow one every time. To wait for a turn at each read would do as well,
// but would put all who only read the key in one line.
func (tx *Tx) giveWay() *api.Error {
	tx.gaveWay = false
	if len(tx.outOfTurn) == 0 || tx.err != nil || tx.losses >= eagerReruns {
		return nil
	}
	writes := func(key string) bool {
		return !tx.needsVersion(key) && slices.ContainsFunc(tx.effects, func(e *api.Effect) bool { return e.WrittenKey() == key })
	}
	keys := slices.DeleteFunc(tx.outOfTurn, func(key string) bool { return !writes(key) || slices.Contains(tx.lostOn, key) })
	if len(keys) == 0 {
		return nil
	}
	tx.gaveWay, tx.lostOn = true, append(tx.lostOn, keys...)
	if tx.turn != nil && tx.turnKey != "" && writes(tx.turnKey) {
		tx.lostOn = append(tx.lostOn, tx.turnKey)
	}
	tx.turn.Pass()
	conflict := api.Errorf(api.Code_CODE_CONFLICT, "the key %q is busy, and was read out of turn", keys[0])
	conflict.Current = &api.KeyValue{Key: keys[0]}
	return conflict
}

// confirm gives back a failure if the log confirms the reads behind it, and otherwise the conflict, or why there is no verdict.
func (tx *Tx) confirm(failure error) (conflict *api.Error, _ error) {
	err := tx.client.driver.Confirm(tx.ctx, tx.client.namespace, &tx.reads, tx.turn)
	if err == nil {
		return nil, failure
	}
	if refusal := driver.Refusal(err); refusal.GetCode() == api.Code_CODE_CONFLICT {
		return refusal, nil
	}
	return nil, publicError(err)
}

// next makes the Tx of the following attempt. If that used this one again, a goroutine that has outlived
// this attempt could write into it.
func (tx *Tx) next() *Tx {
	return &Tx{client: tx.client, ctx: tx.ctx, step: tx.step, rerunState: tx.rerunState}
}

// onceKeys remember which idempotency keys of transactions have been used.
var onceKeys = NewKeys[[]byte](api.OncePrefix)

// TransactOnce is Transact for a request that must apply once even if another process, or this one
// after a restart, makes it again. If a transaction with this idempotency key has committed, it does
// not run fn, and reports false. One that failed leaves the key unused.
//
// The key needs the transaction's route in braces, as in "{truck-7}/order-17". It is kept as a key
// under "keelson.once/", for as long as those of [WriteOptions].
func (c *Client) TransactOnce(ctx context.Context, idempotencyKey string, fn func(tx *Tx) error) (applied bool, err error) {
	if idempotencyKey == "" {
		return false, invalidf("the idempotency key is empty, so all such transactions would count as one: give a key, or use Transact")
	}
	// A command's own idempotency key would not do: it answers only the very same command, and keeps a conflict as its answer.
	keep := time.Duration(c.driver.Layout().GetSettings().GetIdempotencyRetentionMs()) * time.Millisecond
	err = c.Transact(ctx, func(tx *Tx) error {
		used, err := tx.readKey(onceKeys.prefix+idempotencyKey, false)
		if applied = err == nil && used.Version == 0; !applied {
			return err
		}
		if err := onceKeys.WithTTL(keep).PutTx(tx, idempotencyKey, nil); err != nil {
			return err
		}
		return fn(tx)
	})
	if e, ok := errors.AsType[*Error](err); ok && e.Is(ErrCrossRoute) && api.Route(idempotencyKey) == idempotencyKey {
		err = publicError(api.Errorf(api.Code_CODE_CROSS_ROUTE,
			"the idempotency key %q needs the transaction's route in braces, as in {route}/%[1]s", idempotencyKey))
	}
	return applied && err == nil, err
}

func (tx *Tx) inStep() bool { return tx.step != "" }

func (tx *Tx) describe() string {
	if tx.inStep() {
		return "the step " + strconv.Quote(tx.step)
	}
	return "a transaction"
}

// run is called once for each Tx. It calls fn, and leaves what would commit that in reads, effects and sent. If fn
// failed, only the reads are left. If the Tx itself failed, say because a read did, it cannot be sent as a command,
// but its reads must still be confirmed.
func (tx *Tx) run(fn func(*Tx) error) (sendable bool, failure error) {
	tx.running.Store(true)
	returned := false
	defer func() {
		tx.running.Store(false)
		if !returned {
			_ = tx.checkClientUse() // to forget the goroutine
		}
	}()
	failure = callTxFunc(fn, tx)
	returned = true
	tx.err = cmp.Or(tx.checkClientUse(), tx.err, tx.checkSent(func(key string) bool { return tx.keys.get(key) != nil }))
	if tx.err != nil {
		return false, tx.err
	}
	if failure == nil && tx.unreadable != nil {
		failure = fmt.Errorf("%s cannot commit after one of its reads has failed: %w", tx.describe(), tx.unreadable)
	}
	if failure == nil && tx.unmet != nil {
		failure = fmt.Errorf("%s cannot commit after one of its writes has failed, so read first to choose between writes: %w", tx.describe(), tx.unmet)
	}
	if failure != nil {
		tx.effects, tx.sent = nil, nil
	}
	return true, failure
}

// awaitRerun returns when it is time for another run, or ctx has ended. Every conflict calls for one, since
// a Tx has no conditions but its reads.
func (tx *Tx) awaitRerun(ctx context.Context, conflict *api.Error) {
	lostOn := conflict.Current.GetKey()
	if conflict == driver.TurnTooLarge {
		tx.needsVersions, tx.noTurns = true, true
	}
	if !tx.needsVersion(lostOn) {
		tx.contended = lostOn
	}
	keys := slices.DeleteFunc(append([]string{lostOn}, tx.lostOn...), func(key string) bool {
		return tx.noTurns || tx.keys.get(key) == nil || api.Route(key) != api.Route(cmp.Or(lostOn, key))
	})
	slices.Sort(keys)
	if tx.lostOn = slices.Compact(keys); len(tx.lostOn) > 1 {
		lostOn = tx.lostOn[0]
	}
	if lostOn != "" && (len(tx.lostOn) > 1 || tx.needsVersion(lostOn)) && !tx.retryRight.IsFor(lostOn) {
		c := tx.client
		tx.retryRight.Release()
		tx.retryRight = c.driver.AwaitRetryRight(ctx, c.namespace, lostOn)
	}
	tx.losses++
	if tx.losses > eagerReruns {
		_ = tx.pause.Wait(ctx) // the caller, or its next request, looks at the context
	}
}

// Context returns the context of the transaction or step. The Client refuses writes under it.
func (tx *Tx) Context() context.Context { return context.WithValue(tx.ctx, txKey{}, tx) }

// fail dooms this run of the function, unless err is nil.
func (tx *Tx) fail(err error) error {
	if !tx.running.Load() {
		return tx.usedLate()
	}
	tx.err = cmp.Or(tx.err, err)
	return tx.err
}

// usedLate also logs its error, since it goes to a goroutine that nobody has waited for, and whose error nobody will see.
func (tx *Tx) usedLate() error {
	which := tx.describe()
	if !tx.inStep() && len(tx.effects) > 0 {
		_, name := tx.effects[0].Describe()
		which = fmt.Sprintf("the transaction that wrote %q", name)
	}
	err := invalidf("the Tx of %s was used after its function had returned, so the rest may have committed without this: "+
		"wait for every goroutine that uses a Tx", which)
	slog.Error("keelson: " + err.Error())
	return err
}

func (tx *Tx) readKey(key string, withVersion bool) (*api.KeyValue, error) {
	if err := tx.fail(nil); err != nil {
		return nil, err
	}
	if withVersion {
		if tx.versioned == nil {
			tx.versioned = map[string]bool{}
		}
		tx.needsVersions, tx.versioned[key] = true, true
		if key == tx.contended {
			tx.contended = ""
		}
	}
	return tx.keyAfter(key, tx.effects)
}

func (tx *Tx) needsVersion(key string) bool { return tx.noTurns || tx.versioned[key] }

// keyAfter is the key as the effects will leave it. It reads the key only if they don't decide that.
func (tx *Tx) keyAfter(key string, effects []*api.Effect) (*api.KeyValue, error) {
	for i := len(effects) - 1; i >= 0; i-- {
		if _, name := effects[i].Describe(); name != key {
			continue
		}
		switch effect := effects[i].Kind.(type) {
		case *api.Effect_Put:
			return &api.KeyValue{Key: key, Value: effect.Put.Value, Version: api.Uncommitted, ExpiresAtMs: expiry(effect.Put.TtlMs, 0)}, nil
		case *api.Effect_Delete:
			return &api.KeyValue{Key: key}, nil
		case *api.Effect_Add:
			before, err := tx.keyAfter(key, effects[:i])
			if err != nil {
				return nil, err
			}
			number, _ := strconv.ParseInt(string(before.Value), 10, 64) // the commit refuses an add to anything else
			return &api.KeyValue{
				Key: key, Value: strconv.AppendInt(nil, number+effect.Add.Delta, 10), Version: api.Uncommitted,
				ExpiresAtMs: expiry(effect.Add.TtlMs, before.ExpiresAtMs),
			}, nil
		}
	}
	return tx.storedKey(key)
}

// expiry estimates when a key that is written now will expire. The real time is set by the commit.
func expiry(ttlMs, withoutTTL int64) int64 {
	if ttlMs == 0 {
		return withoutTTL
	}
	return time.Now().UnixMilli() + ttlMs
}

func (tx *Tx) storedKey(key string) (kv *api.KeyValue, err error) {
	kv = tx.keys.get(key)
	if kv != nil && (kv.Version != api.Uncommitted || !tx.needsVersion(key)) {
		return kv, nil
	}
	if kv, err = tx.fetch(key); err != nil {
		return nil, tx.fail(err)
	}
	tx.keys.put(kv)
	tx.readLargeValue = tx.readLargeValue || len(kv.Value) > api.MaxPrefetchedBytes
	tx.reads.Add(kv.Unchanged())
	return kv, nil
}

// fetch reads a key, unless a claim has brought it. It takes a turn on one key of each run: the one that it last lost on, or else its first.
// It passes over keys that are absent and quiet, and those whose versions the function looks at, which swaps on their way don't have yet.
// If the command would reach the key only through the relay, it only finds out whether the key is busy.
func (tx *Tx) fetch(key string) (*api.KeyValue, error) {
	if kv, err := tx.fetchAmongBusy(key); kv != nil || err != nil {
		return kv, publicError(err)
	}
	wantsTurn := !tx.choseTurn && !tx.needsVersion(key) && (key == tx.contended || tx.contended == "")
	if wantsTurn {
		tx.choseTurn, tx.turnKey = true, key
	}
	kv, turn, err := tx.firstReads.Read(tx.ctx, key, tx.turn == nil && !tx.needsVersion(key))
	if kv != nil || err != nil {
		tx.turn = cmp.Or(tx.turn, turn)
		return kv, publicError(err)
	}
	c := tx.client
	if !wantsTurn || tx.isRelayed(key) {
		wish := api.Turn_TURN_NOT_YET
		if !wantsTurn && c.driver.HasFormat(severalTurnsSince) {
			wish = api.Turn_TURN_ONLY_LOOK
		}
		reply, err := c.ask(tx.ctx, &api.Query{
			Consistency: hint, Turn: wish, Kind: &api.Query_Get{Get: &api.Get{Key: key}},
		})
		if wantsTurn {
			tx.readBusyKey = reply.GetBusy()
			tx.choseTurn = tx.readBusyKey || reply.GetKey().GetVersion() != 0
		} else if reply.GetBusy() {
			tx.outOfTurn = append(tx.outOfTurn, key)
		}
		return reply.GetKey(), err
	}
	swap := driver.Swap{Namespace: c.namespace, Key: key, AfterConflict: key == tx.contended && !tx.gaveWay}
	kv, tx.turn, err = c.driver.TakeTurn(tx.ctx, swap)
	tx.choseTurn = tx.turn != nil || kv.GetVersion() != 0
	return kv, publicError(err)
}

func (tx *Tx) isRelayed(key string) bool {
	layout := tx.client.driver.Layout()
	return tx.inStep() && layout.Owner(tx.stepSlot) != layout.Owner(api.NameSlot(tx.client.namespace, key))
}

// fetchAmongBusy is for a function that has lost on several keys. Its first read takes a turn on each. It gives nil for any other key.
func (tx *Tx) fetchAmongBusy(key string) (_ *api.KeyValue, err error) {
	if len(tx.lostOn) > 1 && !tx.choseTurn && !tx.isRelayed(tx.lostOn[0]) && tx.client.driver.HasFormat(severalTurnsSince) {
		tx.choseTurn = true
		tx.inTurn, tx.turn, err = tx.client.driver.TakeTurns(tx.ctx, tx.client.namespace, tx.lostOn)
	}
	for _, kv := range tx.inTurn {
		if kv.Key == key && (kv.Version != api.Uncommitted || !tx.needsVersion(key)) {
			return kv, nil
		}
	}
	return nil, err
}

func (tx *Tx) readEnd(stream string) (end uint64, err error) {
	if err := tx.fail(nil); err != nil {
		return 0, err
	}
	end, read := tx.ends[stream]
	if !read {
		if end, err = tx.client.readEnd(tx.ctx, stream, hint); err != nil {
			return 0, tx.fail(err)
		}
		if tx.ends == nil {
			tx.ends = map[string]uint64{}
		}
		tx.ends[stream] = end
		unchanged := &api.StreamCondition{Stream: stream, End: end}
		tx.reads.Add(&api.Condition{Kind: &api.Condition_Stream{Stream: unchanged}})
	}
	for _, effect := range tx.effects {
		if own := effect.GetAppend(); own.GetStream() == stream {
			end += uint64(len(own.Records))
		}
	}
	return end, nil
}

func (tx *Tx) add(w write) error {
	if err := tx.fail(w.err); err != nil {
		return err
	}
	if err := tx.checkEffect(w.effect); err != nil {
		tx.unmet = cmp.Or(tx.unmet, err)
		return err
	}
	if err := tx.fail(tx.client.sealer.sealWrite(w)); err != nil {
		return err
	}
	tx.effects = append(tx.effects, w.effect)
	return nil
}

func (tx *Tx) last() receipt {
	if tx.answers == nil {
		tx.answers = &answers{sealer: tx.client.sealer}
	}
	return receipt{answers: tx.answers, effect: len(tx.effects) - 1}
}

// checkEffect settles an effect's own condition by reading, and takes it off. Every conflict at the commit
// then means that a read was stale, and calls for another run.
func (tx *Tx) checkEffect(effect *api.Effect) (err error) {
	switch e := effect.Kind.(type) {
	case *api.Effect_Put:
		err = tx.expectKey(e.Put.Key, e.Put.IfVersion, e.Put.IfValue)
		e.Put.IfVersion, e.Put.IfValue = nil, nil
	case *api.Effect_Delete:
		err = tx.expectKey(e.Delete.Key, e.Delete.IfVersion, nil)
		e.Delete.IfVersion = nil
	case *api.Effect_Append:
		err = tx.expectEnd(e.Append.Stream, e.Append.IfEnd)
		e.Append.IfEnd = nil
	}
	return err
}

func (tx *Tx) expectKey(key string, version *uint64, value []byte) error {
	if version == nil && value == nil {
		return nil
	}
	kv, err := tx.readKey(key, version != nil && *version != 0)
	if err != nil {
		return err
	}
	wrongVersion := version != nil && kv.Version != *version
	wrongValue := false
	if value != nil {
		plain, err := tx.client.sealer.open(kv.Value)
		if err != nil {
			return tx.fail(err)
		}
		wrongValue = kv.Version == 0 || !bytes.Equal(plain, value)
	}
	if wrongVersion || wrongValue {
		return publicError(api.Errorf(api.Code_CODE_CONFLICT, "the key %q is not as expected", key))
	}
	return nil
}

func (tx *Tx) expectEnd(stream string, want *uint64) error {
	if want == nil {
		return nil
	}
	end, err := tx.readEnd(stream)
	if err != nil || end == *want {
		return err
	}
	conflict := api.Errorf(api.Code_CODE_CONFLICT, "the stream %q ends at %d, not %d", stream, end, *want)
	conflict.Offset = end
	return publicError(conflict)
}
