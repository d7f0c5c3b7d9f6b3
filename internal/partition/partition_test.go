package partition_test

import (
	"bytes"
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/partition"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/view/viewpb"
)

// desk is a partition of one replica, whose clock and disk move only when a test says so. The
// simulator covers many replicas and partitions; these tests are about what a leader does and when.
type desk struct {
	t       *testing.T
	p       *partition.Partition
	now     time.Duration
	work    []func()
	leading bool
	tags    uint64
	answers map[uint64]*api.Answer
	// relayed are the batches that it has sent, none of which is ever answered.
	relayed [][]byte
	// glance is how much time passes at each look at the clock.
	glance time.Duration
}

func newDesk(t *testing.T) *desk { return newDeskOf(t, 1, &api.Partition{Id: 1, SlotEnd: api.Slots}) }

func newDeskOf(t *testing.T, id uint32, partitions ...*api.Partition) *desk {
	d, fs := &desk{t: t, answers: map[uint64]*api.Answer{}}, vfs.NewMem()
	layout := &api.Layout{Version: 1, Settings: api.DefaultSettings(), Partitions: partitions}
	err := replica.Found(fs, "p", 1, []uint32{1})
	if err == nil {
		d.p, err = partition.Open(replica.Config{Group: id, Node: 1, FS: fs, Dir: "p"}, d, layout)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if d.leading {
			d.commit()
		}
		d.p.Close()
	})
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	d.pass(time.Second)
	return d
}

func (d *desk) Wall() time.Time                 { return time.Unix(1_800_000_000, 0).Add(d.now) }
func (d *desk) Send(uint32, *replicapb.Message) {}
func (d *desk) Leading(leading bool)            { d.leading = leading }
func (d *desk) Go(work, done func())            { d.work = append(d.work, work, done) }

func (d *desk) Mono() time.Duration {
	d.now += d.glance
	return d.now
}

func (d *desk) Relay(_ uint32, batch []byte, _ func(*api.Error)) {
	d.relayed = append(d.relayed, batch)
}

func (d *desk) Answer(answers []*api.Answer) {
	for _, answer := range answers {
		d.answers[answer.Tag] = answer
	}
}

func (d *desk) advance() time.Duration {
	for {
		wait, err := d.p.Advance()
		if err != nil {
			d.t.Fatal(err)
		}
		if wait > 0 {
			return wait
		}
	}
}

// commit lets the disk work, and as much time pass as the leader needs to empty its queue.
func (d *desk) commit() {
	for wait := d.advance(); len(d.work) > 0 || wait < replica.TickInterval; wait = d.advance() {
		if len(d.work) == 0 {
			d.now += wait
		}
		work := d.work
		d.work = nil
		for _, fn := range work {
			fn()
		}
	}
}

func (d *desk) pass(span time.Duration) {
	for end := d.now + span; d.now < end; {
		d.now += replica.TickInterval
		d.p.Tick()
		d.commit()
	}
}

func (d *desk) submit(call *api.Call) (tag uint64) {
	d.tags++
	call.Tag = d.tags
	d.p.Submit(partition.Decode(d, call))
	d.advance()
	return call.Tag
}

func (d *desk) send(cmd *api.Command) (tag uint64) {
	cmd.Namespace = cmp.Or(cmd.Namespace, "test")
	if cmd.Id == nil {
		cmd.Id = &api.RequestId{Session: bytes.Repeat([]byte{1}, api.SessionBytes), Number: d.tags + 1, FirstSentMs: d.Wall().UnixMilli()}
	}
	if err := cmd.Address(func() string { return "any" }); err != nil {
		d.t.Fatal(err)
	}
	return d.submit(&api.Call{Command: api.Encode(cmd)})
}

// reply is nil while there is no answer.
func (d *desk) reply(tag uint64) *api.Reply {
	d.t.Helper()
	answer, reply := d.answers[tag], new(api.Reply)
	if answer == nil {
		return nil
	}
	if err := reply.UnmarshalVT(answer.Reply); err != nil || reply.Error != nil {
		d.t.Fatalf("call %d: %v, %v", tag, reply.Error, err)
	}
	return reply
}

func (d *desk) refusal(tag uint64) *api.Error {
	d.t.Helper()
	var reply api.Reply
	if answer := d.answers[tag]; answer == nil || reply.UnmarshalVT(answer.Reply) != nil {
		d.t.Fatalf("call %d has no answer", tag)
	}
	return reply.Error
}

func (d *desk) jobs(tag uint64) int {
	d.t.Helper()
	if reply := d.reply(tag); reply != nil {
		return len(reply.Results[0].GetPop().GetJobs())
	}
	return unanswered
}

const unanswered = -1

func push() *api.Command {
	return &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q"}}}}}
}

func pop(wait time.Duration) *api.Command {
	return &api.Command{WaitMs: uint32(wait.Milliseconds()), Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q"}}}}}
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestNothingIsAnsweredBeforeTheDiskHasIt(t *testing.T) {
	d := newDesk(t)
	pushed := d.send(push())
	want(t, "answered early", d.reply(pushed) != nil, false)
	d.commit()
	want(t, "answered", d.reply(pushed) != nil, true)
}

func TestRequestsShareAnEntryAndDoNotWaitLongForTheOneInFlight(t *testing.T) {
	d := newDesk(t)
	d.send(push())
	first := d.p.Status().LastIndex
	second, third := d.send(push()), d.send(push())
	want(t, "entries that follow at once", d.p.Status().LastIndex-first, 0)
	d.now += d.advance()
	d.advance()
	want(t, "entries that follow while the disk stands still", d.p.Status().LastIndex-first, 1)
	d.commit()
	want(t, "entry of the second push", d.answers[second].Index, first+1)
	want(t, "entry of the third push", d.answers[third].Index, first+1)
}

func TestAnEntryThatTheLogHasNoRoomForWaitsAndGoesFirst(t *testing.T) {
	d := newDesk(t)
	const unknownField = 1000
	padded := protowire.AppendTag(nil, unknownField, protowire.BytesType)
	for size := 1 << 20; size > 0; {
		if _, err := d.p.Propose(protowire.AppendBytes(padded, make([]byte, size))); err != nil {
			want(t, "refused for want of room", errors.Is(err, replica.ErrBusy), true)
			size /= 2
		}
	}
	first, second := d.send(push()), d.send(push())
	want(t, "answers while there is no room", len(d.answers), 0)
	d.pass(time.Second)
	want(t, "both answered", d.reply(first) != nil && d.reply(second) != nil, true)
	want(t, "entry of the second push", d.answers[second].Index, d.answers[first].Index+1)
}

func TestAWaitingPopSharesTheEntryOfItsPush(t *testing.T) {
	d := newDesk(t)
	before := d.p.Applied()
	gone, first, second := d.send(pop(time.Second)), d.send(pop(time.Second)), d.send(pop(time.Second))
	d.p.Submit(partition.Decode(d, &api.Call{Tag: gone}))
	d.commit()
	want(t, "entries made for pops that wait", d.p.Applied()-before, 0)

	pushed := d.send(push())
	d.commit()
	want(t, "jobs of the pop that was withdrawn", d.jobs(gone), unanswered)
	want(t, "jobs of the first pop", d.jobs(first), 1)
	want(t, "its entry", d.answers[first].Index, d.answers[pushed].Index)
	want(t, "jobs of the second pop", d.jobs(second), unanswered)
	d.pass(time.Second)
	want(t, "jobs of the second pop, after its wait", d.jobs(second), 0)
}

func TestACopyOfAPopThatEndedEmptyTakesNoJob(t *testing.T) {
	d := newDesk(t)
	cmd := pop(time.Second)
	original := d.send(cmd)
	d.pass(time.Second / 2)
	straggler := d.send(cmd)
	d.pass(time.Second * 3 / 4)
	want(t, "jobs of the original", d.jobs(original), 0)

	other := d.send(pop(time.Second))
	d.send(push())
	d.commit()
	want(t, "jobs of the copy", d.jobs(straggler), 0)
	want(t, "jobs of the next in line", d.jobs(other), 1)
}

func (d *desk) read(turn api.Turn) (tag uint64) {
	q := &api.Query{Namespace: "test", Consistency: api.Consistency_CONSISTENCY_HINT, Turn: turn, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	q.Address()
	return d.submit(&api.Call{Query: api.Encode(q)})
}

// appendTo swaps the key as it was read for that with one more letter.
func (d *desk) appendTo(read uint64, letter byte) (tag uint64) {
	d.t.Helper()
	reply := d.reply(read)
	want(d.t, "the reader has its turn", reply != nil, true)
	put := &api.Put{Key: "k", Value: append(bytes.Clone(reply.GetKey().Value), letter)}
	return d.send(&api.Command{
		EndsTurn: reply.Turn, Conditions: []*api.Condition{reply.GetKey().Unchanged()}, Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}},
	})
}

func TestSwapsInTurnNeedNotWaitForEachOthersCommits(t *testing.T) {
	d := newDesk(t)
	want(t, "turn on a key that is not busy", d.reply(d.read(api.Turn_TURN_IF_BUSY)).Turn, 0)
	want(t, "busy", d.reply(d.read(api.Turn_TURN_NOT_YET)).Busy, false)
	a, b, c := d.read(api.Turn_TURN_AFTER_CONFLICT), d.read(api.Turn_TURN_IF_BUSY), d.read(api.Turn_TURN_IF_BUSY)
	asked := d.reply(d.read(api.Turn_TURN_NOT_YET))
	want(t, "busy, for one who only asks", asked.GetBusy() && asked.Turn == 0, true)
	want(t, "answered out of turn", d.reply(b) != nil, false)
	swaps := []uint64{d.appendTo(a, 'a'), d.appendTo(b, 'b'), d.appendTo(c, 'c')}
	want(t, "a plain read before the commit", string(d.reply(d.read(0)).GetKey().Value), "")
	d.commit()
	for _, swap := range swaps {
		want(t, "swapped", d.reply(swap) != nil, true)
	}
	want(t, "the key", string(d.reply(d.read(0)).GetKey().Value), "abc")
}

func TestATurnThatIsNotUsedRunsOutAndAQuietKeyIsForgotten(t *testing.T) {
	d := newDesk(t)
	d.read(api.Turn_TURN_AFTER_CONFLICT)
	next := d.read(api.Turn_TURN_IF_BUSY)
	d.pass(time.Second)
	want(t, "the next has its turn", d.reply(next).GetTurn() != 0, true)
	d.pass(time.Minute)
	want(t, "turn on a key that has calmed down", d.reply(d.read(api.Turn_TURN_IF_BUSY)).Turn, 0)
}

func TestACommandWithAFieldFromANewerClientIsNotLogged(t *testing.T) {
	d, cmd := newDesk(t), push()
	cmd.Effects[0].GetPush().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 900, protowire.VarintType), 1))
	before, tag := d.p.Applied(), d.send(cmd)
	d.commit()
	if refusal := d.refusal(tag); !strings.Contains(refusal.GetMessage(), "keelson.v1.Push has no field 900") || d.p.Applied() != before {
		t.Errorf("the reply was %v, and the log went from %d to %d", refusal, before, d.p.Applied())
	}
}

func TestARelayBatchOfALaterFormatWaitsForTheRaise(t *testing.T) {
	d := newDesk(t)
	for sent, code := range map[uint32]api.Code{d.p.Format(): 0, d.p.Format() + 1: api.Code_CODE_UNAVAILABLE} {
		tag := d.submit(&api.Call{Relay: api.Encode(&viewpb.RelayBatch{SlotEnd: api.Slots, Format: sent})})
		d.pass(time.Second)
		want(t, "refusal", d.refusal(tag).GetCode(), code)
	}
}

// sleep lets time pass as a node does: the partition gets a turn only when it has asked for one.
func (d *desk) sleep(span time.Duration, done func() bool) (turns int) {
	for end := d.now + span; d.now < end && !done(); turns++ {
		d.now += min(d.advance(), max(d.p.Rest(), replica.TickInterval))
		d.p.Tick()
		d.commit()
	}
	return turns
}

func TestAnIdlePartitionSeldomTurnsOrLogs(t *testing.T) {
	d, never := newDesk(t), func() bool { return false }
	d.send(push())
	d.sleep(time.Hour, never)
	before := d.p.Applied()
	if turns, entries := d.sleep(time.Hour, never), d.p.Applied()-before; turns > 4000 || entries > 4 {
		t.Errorf("%d turns and %d entries in an hour", turns, entries)
	}
}

func TestWaitsEndOnTimeAtRest(t *testing.T) {
	const wait = 5321 * time.Millisecond
	waitMs := uint32(wait.Milliseconds())
	for name, begin := range map[string]func(*desk) uint64{
		"a pop": func(d *desk) uint64 { return d.send(pop(wait)) },
		"a read": func(d *desk) uint64 {
			q := &api.Query{Namespace: "test", WaitMs: waitMs, Kind: &api.Query_Read{Read: &api.Read{Stream: "s", Limit: 1}}}
			q.Address()
			return d.submit(&api.Call{Query: api.Encode(q)})
		},
		"a delay": func(d *desk) uint64 {
			delayed := push()
			delayed.Effects[0].GetPush().DelayMs = int64(waitMs)
			d.send(delayed)
			return d.send(pop(api.MaxWait))
		},
	} {
		d := newDesk(t)
		start, tag := d.now, begin(d)
		d.commit()
		d.sleep(time.Minute, func() bool { return d.answers[tag] != nil })
		if took := d.now - start; took < wait || took > wait+2*replica.TickInterval {
			t.Errorf("%s of %v took %v", name, wait, took)
		}
	}
}
