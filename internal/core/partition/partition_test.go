package partition_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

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
			return d.ask(q)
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

// entriesWhileTheDiskStandsStill sends more requests than may be in flight, well apart.
func (d *desk) entriesWhileTheDiskStandsStill() uint64 {
	before := d.p.Status().LastIndex
	for range 2 * partition.SmallEntriesInFlight {
		d.send(push())
		d.now += replica.TickInterval
	}
	return d.p.Status().LastIndex - before
}

func TestManyEntriesMayBeInFlightUnlessTheyWaitInQueues(t *testing.T) {
	d := newDesk(t)
	commitAfter := func(took time.Duration) {
		d.send(push())
		d.now += took
		d.commit()
	}
	want(t, "entries in flight", d.entriesWhileTheDiskStandsStill(), partition.SmallEntriesInFlight)
	d.commit()
	commitAfter(time.Millisecond)
	for range 32 {
		commitAfter(10 * time.Millisecond)
	}
	want(t, "entries in flight once commits have slowed down", d.entriesWhileTheDiskStandsStill(), partition.EntriesInFlight)
}

// A later leader may pass over no more numbers than this, so a deposed one's entries must not give out as many.
func TestTheEntriesInFlightGiveOutFewerNumbersThanATermAdds(t *testing.T) {
	const leastTermLeap, commandsPerEntry = 250_000, 31
	d := newDesk(t)
	d.do(push().Effects[0])
	before := d.p.Status().LastIndex
	for range partition.SmallEntriesInFlight {
		for range commandsPerEntry {
			d.send(&api.Command{Effects: slices.Repeat(push().Effects, api.MaxOperations)})
		}
		d.now += replica.TickInterval
		d.advance()
	}
	// A push takes two numbers.
	if entries := d.p.Status().LastIndex - before; entries*commandsPerEntry*api.MaxOperations*2 >= leastTermLeap {
		t.Errorf("%d entries of %d pushes are in flight", entries, commandsPerEntry*api.MaxOperations)
	}
}

// lateAnswers is a caller that counts the answers which leave only after a later entry has been applied.
type lateAnswers struct {
	p         *partition.Partition
	all, late int
}

func (l *lateAnswers) Answer(answers []*api.Answer) {
	for _, answer := range answers {
		if l.all++; answer.Index < l.p.Applied() {
			l.late++
		}
	}
}

func TestAnEntryIsAnsweredBeforeTheNextIsApplied(t *testing.T) {
	d := newDesk(t)
	caller := &lateAnswers{p: d.p}
	for number := range uint64(3) { // The last two share a write, and so are committed together.
		cmd := push()
		cmd.Namespace, cmd.Id = "test", &api.RequestId{Session: make([]byte, api.SessionBytes), Number: number + 1, FirstSentMs: d.Wall().UnixMilli()}
		want(t, "error", cmd.Address(func() string { return "any" }), nil)
		d.p.Submit(partition.Decode(caller, &api.Call{Tag: number + 1, Command: api.Encode(cmd)}))
		d.advance()
		d.now += replica.TickInterval
	}
	d.commit()
	want(t, "answers", caller.all, 3)
	want(t, "late answers", caller.late, 0)
}

// On narrow links each copy would take as long as the first, and the client would give up on each in turn.
func TestALargeCommandThatIsSentAgainOnItsWayIsLoggedOnce(t *testing.T) {
	d := newDesk(t)
	large := func() *api.Command {
		return only(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k", Value: make([]byte, 1<<20)}}})
	}
	cmd := large()
	first := d.send(cmd)
	again, other := d.send(cmd), d.send(large())
	want(t, "answers before the disk has it", len(d.answers), 0)
	d.commit()
	want(t, "entry of the copy", d.answers[again].Index, d.answers[first].Index)
	want(t, "reply to the copy", d.reply(again).String(), d.reply(first).String())
	want(t, "entry of a like command with another id", d.answers[other].Index, d.answers[first].Index+1)
	late := d.send(cmd)
	d.commit()
	want(t, "reply to a later copy", d.reply(late).String(), d.reply(first).String())
}
