package partition_test

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// trip is a held run in one partition, and a key in another.
type trip struct {
	home, site *desk
	hold       *api.Hold
	key        string
}

func newTrip(t *testing.T) *trip {
	halves := []*api.Partition{{Id: 1, SlotEnd: api.Slots / 2}, {Id: 2, Slot: api.Slots / 2, SlotEnd: api.Slots}}
	var names [2]string
	for i := range 20 {
		names[api.NameSlot("test", strconv.Itoa(i))/(api.Slots/2)] = strconv.Itoa(i)
	}
	p := &trip{home: newDeskOf(t, 1, halves...), site: newDeskOf(t, 2, halves...), key: names[1]}
	p.home.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: names[0], Workflow: "w"}}})
	lease := p.home.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}).GetRenew().Lease
	claim := &api.Claim{Lease: lease, Sources: []*api.Claim_Source{{Workflow: "w"}}}
	p.hold = p.home.do(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}}).GetClaim().Runs[0].Hold
	return p
}

// add is a step that adds to the key, unless that would take it over a bound.
func (p *trip) add(branch string, number uint32, bound int64) *api.Command {
	return &api.Command{
		Step:    &api.Step{Hold: p.hold, Place: &api.Place{Branch: branch, Number: number}, Name: "add", Kind: api.StepKind_STEP_KIND_COMMIT},
		Effects: []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: p.key, Delta: 1, Max: &bound}}}},
	}
}

// leave has a step committed at home and at its site, and gives the batch that is on its way back.
func (p *trip) leave(cmd *api.Command) (tag uint64, back *api.Call) {
	tag = p.home.send(cmd)
	p.home.commit()
	p.site.submit(p.home.lastBatch())
	p.site.commit()
	return tag, p.site.lastBatch()
}

func (d *desk) lastBatch() *api.Call { return &api.Call{Relay: d.relayed[len(d.relayed)-1]} }

func (p *trip) wantOpen(what string, tag uint64) {
	p.home.t.Helper()
	outcome := p.home.reply(tag).GetStep()
	want(p.home.t, what, outcome != nil && outcome.Event == nil && outcome.Refusal == nil, true)
}

func TestAStepIsAnsweredWhenItsEventArrivesAndTheNextIsLoggedBehindThat(t *testing.T) {
	p := newTrip(t)
	first, back := p.leave(p.add("", 0, 9))
	want(t, "answered before the outcome came", p.home.reply(first) != nil, false)
	applied := p.home.p.Applied()
	p.site.pass(time.Second) // The two clocks differ.
	p.home.submit(back)
	told := p.home.reply(first).GetStep().GetEvent()
	want(t, "answered before home has logged it", told != nil && p.home.p.Applied() == applied, true)

	second, back := p.leave(p.add("", 1, 9))
	p.home.submit(back)
	p.home.commit()
	q := &api.Query{Namespace: "test", Kind: &api.Query_History{History: &api.History{RunId: p.hold.RunId}}}
	history := p.home.ask(q)
	p.home.commit()
	for i, tag := range []uint64{first, second} {
		want(t, "recorded as it was told", proto.Equal(p.home.reply(history).GetHistory().Events[i], p.home.reply(tag).GetStep().Event), true)
	}
}

// The steps in the queue may be the repeats of those that wait for this very batch.
func TestAQueueFullOfStepsLetsTheRelayThrough(t *testing.T) {
	p := newTrip(t)
	_, back := p.leave(p.add("", 0, 9))
	var last uint64
	for tag := p.home.send(finish()); !p.home.overloaded(tag); tag = p.home.send(finish()) {
		last = tag
	}
	batch := p.home.submit(back)
	want(t, "the batch is refused", p.home.overloaded(batch), false)
	want(t, "a renewal is refused", p.home.overloaded(p.home.send(renewal())), false)
	p.home.glance = time.Millisecond // A busy leader holds back its answer to a batch for a while.
	for p.home.answers[last] == nil {
		p.home.commit()
	}
	want(t, "entries ahead of the steps' end", p.home.answers[batch].Index+10 < p.home.answers[last].Index, true)
}

func TestAStepDoesNotOvertakeTheLastOnesOutcomeInACrowdedQueue(t *testing.T) {
	p := newTrip(t)
	_, back := p.leave(p.add("", 0, 9))
	p.home.jam()
	p.home.send(finish()) // So the steps' line has its turn before all of these clients', and the relay's has it after them.
	for i := range 3000 {
		cmd := p.home.from(2, push())
		binary.BigEndian.PutUint16(cmd.Id.Session, uint16(i))
		p.home.send(cmd)
	}
	p.home.submit(back)
	next := p.home.send(p.add("", 1, 9))
	p.home.pass(time.Second)
	want(t, "too early", p.home.reply(next).GetStep().TooEarly, false)
}

func TestAnEventAnswersOnlyItsOwnStep(t *testing.T) {
	p := newTrip(t)
	first, back := p.leave(p.add("0.0/", 0, 9))
	sibling := p.home.send(p.add("0.1/", 0, 9))
	p.home.commit()
	p.home.submit(back)
	want(t, "the step has its event", p.home.reply(first).GetStep().GetEvent() != nil, true)
	p.home.commit()
	p.wantOpen("the other branch's step", sibling)

	next := p.home.send(p.add("0.0/", 1, 9))
	p.home.commit()
	p.home.submit(back)
	want(t, "answered by a batch that came again", p.home.reply(next) != nil, false)
}

func TestARefusalIsLeftForTheViewsToTell(t *testing.T) {
	p := newTrip(t)
	refused, back := p.leave(p.add("", 0, 0))
	p.home.submit(back)
	p.wantOpen("the refused step", refused)
}

func TestAStepIsNotHeldBackPastNewsOrForLongOrTwice(t *testing.T) {
	p := newTrip(t)
	cmd := p.add("0.0/", 0, 9)
	slow, _ := p.leave(cmd)
	p.home.pass(time.Second)
	p.wantOpen("a step whose outcome is slow", slow)

	again := p.home.send(cmd)
	p.home.commit()
	p.wantOpen("a copy of it", again)

	ended, back := p.leave(p.add("0.1/", 0, 9))
	p.home.do(&api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: p.hold.RunId, Action: api.Control_ACTION_TERMINATE}}})
	p.home.submit(back)
	p.wantOpen("a step of a run that was terminated", ended)
}

func TestMessagesAreSentAgainOnlyForALayoutThatSplitsTheirReceiver(t *testing.T) {
	p := newTrip(t)
	p.home.send(p.add("", 0, 9))
	p.home.commit()
	layout := &api.Layout{Version: 1, Settings: api.DefaultSettings()}
	batchesAfter := func(partitions ...*api.Partition) int {
		layout = &api.Layout{Version: layout.Version + 1, Settings: layout.Settings, Partitions: partitions}
		p.home.p.SetLayout(layout)
		p.home.commit()
		return len(p.home.relayed)
	}
	const middle, last = api.Slots / 2, api.Slots - 1
	home := &api.Partition{Id: 1, SlotEnd: middle}
	want(t, "batches after no change", batchesAfter(home, &api.Partition{Id: 2, Slot: middle, SlotEnd: api.Slots}), 1)
	want(t, "batches after a split",
		batchesAfter(home, &api.Partition{Id: 2, Slot: middle, SlotEnd: last}, &api.Partition{Id: 3, Parent: 2, Slot: last, SlotEnd: api.Slots}), 2)
}

func TestAStepThatWasSlowAtHomeIsHeldBackForLonger(t *testing.T) {
	for took, held := range map[time.Duration]bool{0: false, 200 * time.Millisecond: true} {
		p := newTrip(t)
		tag := p.home.send(p.add("", 0, 9))
		p.home.now += took
		p.home.commit()
		p.home.pass(500 * time.Millisecond)
		want(t, "held back", p.home.answers[tag] == nil, held)
		p.home.pass(time.Second)
		p.wantOpen("the step", tag)
	}
}

func TestAStepIsNotHeldBackPastASplit(t *testing.T) {
	p := newTrip(t)
	tag, back := p.leave(p.add("", 0, 9))
	const middle = api.Slots / 2
	slot := api.NameSlot("test", p.hold.RunId)
	p.home.p.SetLayout(&api.Layout{Version: 2, Settings: api.DefaultSettings(), Partitions: []*api.Partition{
		{Id: 1, SlotEnd: slot}, {Id: 3, Parent: 1, Slot: slot, SlotEnd: middle}, {Id: 2, Slot: middle, SlotEnd: api.Slots},
	}})
	for _, end := p.home.p.Slots(); end != slot; _, end = p.home.p.Slots() {
		p.home.commit()
	}
	p.home.submit(back)
	p.home.commit()
	p.wantOpen("the step whose run is now in the other half", tag)
}

func TestABatchSaysWhereItsSenderWasSplit(t *testing.T) {
	p := newTrip(t)
	const middle = api.Slots / 2
	p.home.p.SetLayout(&api.Layout{Version: 2, Settings: api.DefaultSettings(), Partitions: []*api.Partition{
		{Id: 1, SlotEnd: middle - 1}, {Id: 3, Parent: 1, Slot: middle - 1, SlotEnd: middle}, {Id: 2, Slot: middle, SlotEnd: api.Slots},
	}})
	for _, end := p.home.p.Slots(); end == middle; _, end = p.home.p.Slots() {
		p.home.commit()
	}
	p.leave(p.add("", 0, 9))
	var batch viewpb.RelayBatch
	want(t, "error", batch.UnmarshalVT(p.home.lastBatch().Relay), nil)
	want(t, "splits", len(batch.Splits), 1)
	want(t, "partition", batch.Splits[0].Partition, 1)
	want(t, "term", batch.Splits[0].Term, p.home.p.Status().Term)
}

// A client that sends a step again withdraws the first copy, or has lost its connection.
func TestTheCopyOfALargeStepIsAnsweredThoughTheFirstIsWithdrawn(t *testing.T) {
	p := newTrip(t)
	cmd := p.add("", 0, 9)
	cmd.Effects = []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: p.key, Value: make([]byte, 300<<10)}}}}
	first, again := p.home.send(cmd), p.home.send(cmd)
	p.home.commit()
	p.home.p.Submit(partition.Decode(p.home, &api.Call{Tag: first}))
	p.home.pass(time.Minute)
	p.wantOpen("the copy is told that the step is open", again)
}

func TestAKeyOnWhichARelayedStepHasLostIsBusy(t *testing.T) {
	p := newTrip(t)
	isBusy := func() bool {
		get := &api.Query_Get{Get: &api.Get{Key: p.key}}
		return p.site.reply(p.site.ask(&api.Query{Namespace: "test", Consistency: api.Consistency_CONSISTENCY_HINT, Turn: api.Turn_TURN_NOT_YET, Kind: get})).Busy
	}
	want(t, "busy at first", isBusy(), false)
	stale := p.add("", 0, 1)
	stale.Conditions = []*api.Condition{(&api.KeyValue{Key: p.key, Version: 1}).Unchanged()}
	p.leave(stale)
	want(t, "busy after the loss", isBusy(), true)
	p.site.pass(time.Minute)
	want(t, "busy much later", isBusy(), false)
}
