package view_test

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// tester is a test, a benchmark or a rapid property.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// startMs is the log time at which every test begins.
const startMs = 1_000_000

// partition is a Machine that owns every slot, with a clock that the test moves.
type partition struct {
	*view.Machine
	t        tester
	fs       vfs.FS
	store    *store.Store
	at       state.Time
	term     uint64
	layout   uint64
	settings *api.Settings
	requests uint64
	log      []logged
}

// logged is an entry with all that it gave.
type logged struct {
	at      state.Time
	term    uint64
	data    []byte
	replies [][]byte
	woken   []state.Topic
	work    int
}

func emptyPartition(t tester) *partition {
	p := &partition{t: t, fs: vfs.NewMem(), at: state.Time{Now: startMs, Format: format.Newest}, term: 1, settings: api.DefaultSettings()}
	p.open()
	t.Cleanup(func() { p.check(p.store.Close()) })
	return p
}

func newPartition(t tester) *partition {
	p := emptyPartition(t)
	p.apply(&viewpb.Entry{Config: p.config()})
	return p
}

func (p *partition) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatalf("%v", err)
	}
}

func (p *partition) open() {
	var err error
	p.store, err = store.Open(p.fs, "store", store.Options{Strict: true, RowCache: store.NewRowCache(256 << 10)})
	p.check(err)
	p.Machine = view.New(p.store)
}

func (p *partition) flush() {
	flush := p.store.Freeze()
	p.check(flush.Write())
	p.store.Finish(flush)
}

// crash loses all that has not been flushed.
func (p *partition) crash() {
	p.check(p.store.Close())
	p.open()
}

// config carries the present settings.
func (p *partition) config() *viewpb.Config {
	p.layout++
	return &viewpb.Config{LayoutVersion: p.layout, Partition: 1, SlotEnd: api.Slots, Settings: p.settings}
}

// pass moves both clocks. The views learn of it with the next entry.
func (p *partition) pass(ms int64) {
	p.at.Now += ms
	p.at.Steady += ms
}

func (p *partition) apply(entry *viewpb.Entry) logged {
	done := p.replay(logged{at: p.at, term: p.term, data: api.Encode(entry)})
	p.log = append(p.log, done)
	return done
}

func (p *partition) replay(entry logged) logged {
	applied, err := p.Apply(entry.at, entry.term, entry.data)
	p.check(err)
	entry.work = applied.Work
	entry.replies, entry.woken = slices.Concat(applied.Relayed, applied.Commands, applied.Polls), slices.Clone(applied.Woken)
	return entry
}

// settle logs ticks for as long as something is due, as a leader does, and counts them.
func (p *partition) settle() (ticks int) {
	for {
		p.apply(new(viewpb.Entry))
		ticks++
		if min(p.NextDue()) > p.at.Now {
			return ticks
		}
	}
}

func sessionID(name string) []byte { return fmt.Appendf(nil, "%16s", name) }

// prepare does to a command what a client does before it sends it.
func (p *partition) prepare(cmd *api.Command) *api.Error {
	if cmd.Namespace == "" {
		cmd.Namespace = api.DefaultNamespace
	}
	if cmd.Id == nil {
		p.requests++
		cmd.Id = &api.RequestId{Session: sessionID("test"), Number: p.requests, DoneBelow: p.requests, FirstSentMs: p.at.Now}
	}
	if err := cmd.Address(func() string { return "any" }); err != nil {
		return err
	}
	return cmd.Check()
}

// send logs a command in an entry of its own.
func (p *partition) send(cmd *api.Command) *api.Reply {
	if err := p.prepare(cmd); err != nil {
		return &api.Reply{Error: err}
	}
	return p.decode(p.apply(&viewpb.Entry{Commands: [][]byte{api.Encode(cmd)}}).replies[0])
}

// do applies effects that must succeed, and returns the last one's result.
func (p *partition) do(effects ...*api.Effect) *api.Result {
	p.t.Helper()
	reply := p.send(&api.Command{Effects: effects})
	if reply.Error != nil {
		p.t.Fatalf("%v: %v", effects, reply.Error)
	}
	return reply.Results[len(effects)-1]
}

func (p *partition) decode(data []byte) *api.Reply {
	reply := new(api.Reply)
	p.check(reply.UnmarshalVT(data))
	return reply
}

func (p *partition) ask(q *api.Query) (*api.Reply, state.Topic) {
	if q.Namespace == "" {
		q.Namespace = api.DefaultNamespace
	}
	if q.SlotEnd == 0 {
		q.SlotEnd = api.Slots
	}
	q.Address()
	if err := q.Check(); err != nil {
		return &api.Reply{Error: err}, 0
	}
	return p.Query(q)
}

// rows is the whole state, but for some tables.
func (p *partition) rows(except ...state.Table) map[string]string {
	rows := make(map[string]string)
	for key, value := range p.store.Scan([]byte{byte(state.Meta)}, []byte{0xFF}) {
		if !slices.Contains(except, state.Key(key).Table()) {
			rows[string(key)] = string(value)
		}
	}
	return rows
}

func sameOutcome(a, b logged) bool {
	return slices.EqualFunc(a.replies, b.replies, bytes.Equal) && slices.Equal(a.woken, b.woken) && a.work == b.work
}

// effect wraps an operation.
func effect(op proto.Message) *api.Effect {
	e := new(api.Effect)
	setKind(e, op)
	return e
}

// query wraps a question.
func query(op proto.Message) *api.Query {
	q := new(api.Query)
	setKind(q, op)
	return q
}

func setKind(outer proto.Message, op proto.Message) {
	inner := op.ProtoReflect()
	kinds := outer.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		if kinds.Get(i).Message() == inner.Descriptor() {
			outer.ProtoReflect().Set(kinds.Get(i), protoreflect.ValueOfMessage(inner))
		}
	}
}
