package partition_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view/state"
)

func putLarge(key string) *api.Effect {
	return &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: bytes.Repeat([]byte("0"), api.MaxValueBytes)}}}
}

// costly has a few hundred bytes, and reads the key "large" so often that it uses up an entry's budget.
func costly() *api.Command {
	cmd := only(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: "{large}/count", Delta: 1}}})
	cmd.Conditions = slices.Repeat([]*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "large", AtLeast: new(int64(0))}}}}, 20)
	return cmd
}

func TestCommandsBeyondAnEntrysBudgetApplyOnceLaterAndHoldUpNoOthers(t *testing.T) {
	const flood = 100
	d := newDesk(t)
	d.do(putLarge("large"))
	d.jam()
	var tags []uint64
	for range flood {
		tags = append(tags, d.send(d.from(2, costly())))
	}
	other := d.send(d.from(3, push()))
	d.commit()
	for i, tag := range tags {
		want(t, "count", d.reply(tag).Results[0].GetAdd().Number, int64(i+1))
		want(t, "entry", d.answers[tag].Index, d.answers[tags[0]].Index+uint64(i))
	}
	want(t, "entry of the other client's push", d.answers[other].Index, d.answers[tags[1]].Index)
}

func TestACheapCommandDoesNotWaitForARoundOfCostlyClients(t *testing.T) {
	const clients = 20
	d := newDesk(t)
	d.do(putLarge("large"))
	flood := func() (first uint64) {
		d.jam()
		for client := range byte(clients) {
			first = cmp.Or(first, d.send(d.from(3+client, costly())))
			d.send(d.from(3+client, costly()))
		}
		return first
	}
	flood()
	d.commit()
	first := flood()
	cheap := d.send(d.from(2, push()))
	d.commit()
	want(t, "the cheap command is in one of the first two entries", d.answers[cheap].Index <= d.answers[first].Index+1, true)
}

// The crowd has more commands than fit in an entry, and none of its clients has been seen before.
func TestCheapCommandsDoNotWaitForARoundOfCostlyClients(t *testing.T) {
	d := newDesk(t)
	d.do(putLarge("large"))
	d.jam()
	var first uint64
	for client := range byte(200) {
		for range 8 {
			first = cmp.Or(first, d.send(d.from(3+client, costly())))
		}
	}
	var last uint64
	for range 500 {
		last = d.send(d.from(2, push()))
	}
	d.commit()
	want(t, "the cheap commands are in the first ten entries", d.answers[last].Index < d.answers[first].Index+10, true)
}

func TestARenewalOvertakesTheCostlyCommandsOfManyClients(t *testing.T) {
	d := newDesk(t)
	d.do(putLarge("large"))
	d.jam()
	first := d.send(d.from(2, costly()))
	for client := range byte(50) {
		d.send(d.from(3+client, costly()))
	}
	renewed := d.send(renewal())
	d.commit()
	want(t, "entry of the renewal", d.answers[renewed].Index, d.answers[first].Index+1)
}

func TestPollsBeyondAnEntrysBudgetGetTheirJobsLater(t *testing.T) {
	const jobs = 20
	d := newDesk(t)
	for range jobs {
		d.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q", Payload: make([]byte, api.MaxValueBytes)}}})
	}
	d.jam()
	var tags []uint64
	for range jobs {
		tags = append(tags, d.send(pop(api.MaxWait)))
	}
	d.commit()
	for _, tag := range tags {
		want(t, "jobs", d.jobs(tag), 1)
	}
	want(t, "they took several entries", d.answers[tags[jobs-1]].Index > d.answers[tags[0]].Index, true)
}

func TestReadersInLineForALargeKeyGetOnlySoManyBytesAtOnce(t *testing.T) {
	d := newDesk(t)
	d.do(putLarge("large"))
	var tags []uint64
	for range 100 {
		tags = append(tags, d.ask(&api.Query{
			Namespace: "test", Consistency: api.Consistency_CONSISTENCY_HINT, Turn: api.Turn_TURN_AFTER_CONFLICT,
			Kind: &api.Query_Get{Get: &api.Get{Key: "large"}},
		}))
	}
	d.now += 2 * time.Second // They all lose their patience together.
	d.advance()
	var size int
	for _, tag := range tags {
		size += len(d.answers[tag].Reply)
	}
	want(t, "the answers are bounded", size < 20<<20, true)
}

func TestCostlyReadsAreSpreadOverTurnsOfTheLoop(t *testing.T) {
	d := newDesk(t)
	workflows := make([]string, api.MaxOperations)
	for i := range workflows {
		workflows[i] = fmt.Sprintf("%0*d", api.MaxNameBytes, i)
	}
	for range 30 { // To describe the first run of a workflow is to read these.
		d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000, Workflows: workflows}}})
	}
	const readers = 50
	for i := range readers {
		name := fmt.Sprint("run", i)
		d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: name, Workflow: name}}})
		q := &api.Query{Namespace: "test", WaitMs: 100, Consistency: api.Consistency_CONSISTENCY_HINT}
		q.Kind = &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: name}}
		d.ask(q)
	}
	d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}) // They must then be read again.
	clear(d.answers)
	d.now += time.Second
	if _, err := d.p.Advance(); err != nil || len(d.answers) > readers/4 {
		t.Fatalf("one turn gave %d answers, and the error %v", len(d.answers), err)
	}
	d.advance()
	want(t, "answers in the end", len(d.answers), readers)
}

func TestManyWideClaimsAreLookedAtOverTurnsOfTheLoop(t *testing.T) {
	d := newDesk(t)
	lease := d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}).GetRenew().Lease
	park := func(prefix string) uint64 {
		claim := &api.Claim{Lease: lease}
		for i := range api.MaxOperations {
			claim.Sources = append(claim.Sources, &api.Claim_Source{Workflow: fmt.Sprint(prefix, i)})
		}
		return d.send(&api.Command{WaitMs: 30_000, Effects: []*api.Effect{{Kind: &api.Effect_Claim{Claim: claim}}}})
	}
	for i := range 200 {
		park(fmt.Sprint("idle", i, "/"))
	}
	last := park("busy")
	d.commit()
	d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "run", Workflow: "busy0", DelayMs: 1000}}}))
	d.commit()
	d.now += 2 * time.Second
	for turns := 0; d.answers[last] == nil; turns++ {
		before := d.p.ViewsWork()
		wait, err := d.p.Advance()
		if work := d.p.ViewsWork() - before; err != nil || work > 2*state.PhaseWork || turns > 1000 {
			t.Fatalf("turn %d did %d bytes of work, with the error %v", turns, work, err)
		}
		d.now += min(wait, time.Millisecond)
		d.runWork()
	}
	want(t, "runs claimed", len(d.reply(last).Results[0].GetClaim().Runs), 1)
}

func TestALongOutboxOfLargeMessagesIsReadInShares(t *testing.T) {
	const messages = 64
	p := newTrip(t)
	for i := range uint32(messages) {
		step := &api.Step{Hold: p.hold, Place: &api.Place{Number: i}, Name: "send", Kind: api.StepKind_STEP_KIND_COMMIT}
		step.Sent = []*api.Effect{putLarge(p.key)}
		p.home.send(&api.Command{Step: step})
		p.home.commit()
	}
	before := p.home.p.ViewsWork()
	for i := 0; i < len(p.home.relayed); i++ {
		p.site.submit(&api.Call{Relay: p.home.relayed[i]})
		p.site.commit()
		p.home.receipts[i](nil)
		p.home.commit()
	}
	tag := p.site.ask(&api.Query{Namespace: "test", Kind: &api.Query_Get{Get: &api.Get{Key: p.key}}})
	p.site.commit()
	want(t, "writes that arrived", p.site.reply(tag).GetKey().Version, messages)
	want(t, "the outbox was read about once", p.home.p.ViewsWork()-before < 2*messages*api.MaxValueBytes, true)
}

func TestCopiesOfAClaimWhoseRunGrowsInTheirEntryGetOnlySoManyBytes(t *testing.T) {
	const copies = 200
	d := newDesk(t)
	lease := d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}).GetRenew().Lease
	d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "run", Workflow: "w"}}})
	claim := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{Lease: lease, Sources: []*api.Claim_Source{{Workflow: "w"}}}}})
	first := d.send(claim)
	d.commit()
	hold := d.reply(first).Results[0].GetClaim().Runs[0].Hold

	d.jam()
	var tags []uint64
	for range copies {
		tags = append(tags, d.send(claim))
	}
	result := make([]byte, api.MaxValueBytes/2)
	d.send(&api.Command{Step: &api.Step{Hold: hold, Place: new(api.Place), Name: "v", Kind: api.StepKind_STEP_KIND_VALUE, Result: result}})
	d.commit()
	var size int
	for _, tag := range tags {
		size += len(d.answers[tag].Reply)
	}
	t.Logf("the answers have %d MiB", size>>20)
	want(t, "the answers are bounded", size < 3*state.PhaseWork, true)
	refusal := d.refusal(tags[copies-1])
	want(t, "the last copy may be sent again", refusal.GetCode().Retryable() && refusal.OutcomeUnknown, true)
	again := d.send(claim)
	d.commit()
	want(t, "events that it then gets", len(d.reply(again).Results[0].GetClaim().Runs[0].History), 1)
}

func TestCostlyRenewalsKeepNoCommandOutForAsLongAsTheyLast(t *testing.T) {
	d := newDesk(t)
	workflows := make([]string, api.MaxOperations)
	for i := range workflows {
		workflows[i] = fmt.Sprintf("%0*d", api.MaxNameBytes, i)
	}
	for crew := range uint64(40) { // To open a lease is to look through these for its crew.
		d.do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000, Workflows: workflows, Crew: 1 + crew}}})
	}
	d.jam()
	var first uint64
	for range 200 {
		first = cmp.Or(first, d.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}})))
	}
	other := d.send(d.from(2, push()))
	d.commit()
	want(t, "entries that the push waited for", d.answers[other].Index-d.answers[first].Index, 1)
}

func TestAPopBehindManyJobsOfTheOtherHalfTakesManyEntriesAndHoldsUpNoOthers(t *testing.T) {
	const middle, crowd = api.Slots / 2, 4 * state.YieldWork / (api.MaxNameBytes + api.RowWorkBytes)
	routes := map[bool]string{}
	for i := 0; len(routes) < 2; i++ {
		routes[api.RouteSlot("test", fmt.Sprint(i)) < middle] = fmt.Sprint(i)
	}
	queue := strings.Repeat("q", api.MaxNameBytes)
	pushTo := func(kept bool) *api.Effect {
		return &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: queue, Route: routes[kept]}}}
	}
	d := newDesk(t)
	for range crowd / api.MaxOperations {
		d.send(&api.Command{Effects: slices.Repeat([]*api.Effect{pushTo(false)}, api.MaxOperations)})
		d.commit()
	}
	own := d.do(pushTo(true)).GetPush().JobId

	d.p.SetLayout(&api.Layout{Version: 2, Settings: api.DefaultSettings(), Partitions: []*api.Partition{
		{Id: 1, SlotEnd: middle}, {Id: 2, Parent: 1, Slot: middle, SlotEnd: api.Slots},
	}})
	d.now += time.Second
	d.advance()
	popped := d.send(d.from(2, only(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: queue}}})))
	other := d.send(d.from(3, only(pushTo(true))))
	d.pass(time.Second)
	want(t, "job", d.reply(popped).Results[0].GetPop().Jobs[0].Id, own)
	want(t, "the later push is answered first", d.reply(other) != nil && d.answers[other].Index < d.answers[popped].Index, true)
}

func TestReadersOfABusyKeyDoNotEachGoThroughAllItsWrites(t *testing.T) {
	const readers, writes = 100, 50
	d := newDesk(t)
	var tags []uint64
	for range readers {
		tags = append(tags, d.read(api.Turn_TURN_AFTER_CONFLICT))
	}
	d.jam()
	add := &api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: "k", Delta: 1}}}
	for range writes {
		d.send(&api.Command{Effects: slices.Repeat([]*api.Effect{add}, api.MaxOperations)})
	}
	d.now += 2 * time.Second // They all lose their patience together.
	d.advance()
	want(t, "the guess for an early reader", string(d.reply(tags[5]).GetKey().Value), fmt.Sprint(writes*api.MaxOperations))
	want(t, "the last reader gets a guess", d.reply(tags[readers-1]).GetKey().Version == api.Uncommitted, false)
}

func TestCopiesOfAPopWithALargeReplyAreLookedAtOverTurnsOfTheLoop(t *testing.T) {
	const copies = 100
	d := newDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q", Payload: make([]byte, api.MaxValueBytes)}}})
	cmd := pop(api.MaxWait)
	d.send(cmd)
	d.commit()
	for range copies {
		d.tags++
		d.p.Submit(partition.Decode(d, &api.Call{Tag: d.tags, Command: api.Encode(cmd)}))
	}
	before := d.p.ViewsWork()
	wait, err := d.p.Advance()
	if work := d.p.ViewsWork() - before; err != nil || wait != 0 || work > 2*state.PhaseWork {
		t.Fatalf("one turn did %d bytes of work, and asks for the next in %v, with the error %v", work, wait, err)
	}
	d.commit()
	want(t, "jobs of the last copy", d.jobs(d.tags), 1)
}
