package partition_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

// The first copy came through a connection that is dead, though the leader does not know it yet.
func TestACopyOfAPollIsAnsweredAsSoonAsTheOriginalIs(t *testing.T) {
	d := newDesk(t)
	cmd := pop(api.MaxWait)
	original, again := d.send(cmd), d.send(cmd)
	d.send(push())
	d.commit()
	want(t, "jobs of the original", d.jobs(original), 1)
	want(t, "jobs of the copy", d.jobs(again), 1)
}

// The original is logged as a plain command, and finds work after all. Its caller listens only to the copy.
func TestACopyOfAPollIsAnsweredWhenTheOriginalFindsWorkAtItsDeadline(t *testing.T) {
	d := newDesk(t)
	cmd := pop(10 * time.Second)
	original := d.send(cmd)
	d.pass(9 * time.Second)
	d.send(pop(api.MaxWait)) // so that the copy is not the next in line
	again := d.send(cmd)
	d.commit()
	d.now += time.Second
	d.send(push())
	d.commit()
	want(t, "jobs of the original", d.jobs(original), 1)
	want(t, "jobs of the copy", d.jobs(again), 1)
}

func TestACopyOfAPollIsAnsweredFromBehindAFullEntry(t *testing.T) {
	d := newDesk(t)
	const jobs = 3000 // for more polls than two entries hold
	cmd := pop(api.MaxWait)
	d.send(cmd)
	for range 2 * jobs {
		d.send(pop(api.MaxWait))
	}
	again := d.send(cmd)
	d.commit()
	for range jobs / 100 {
		d.send(&api.Command{Effects: slices.Repeat(push().Effects, 100)})
	}
	d.commit()
	want(t, "jobs of the copy", d.jobs(again), 1)
}

func TestAClaimGoesOnPastJobsWhoseRunsExist(t *testing.T) {
	d := newDesk(t)
	d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "old", Workflow: "other"}}}))
	for _, id := range []string{"old", "old", "new"} {
		d.send(only(&api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q", RunId: id}}}))
	}
	opened := d.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: time.Hour.Milliseconds()}}}))
	d.commit()

	claim := only(&api.Effect{Kind: &api.Effect_Claim{Claim: &api.Claim{
		Lease: d.reply(opened).Results[0].GetRenew().Lease, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w", Queue: "q"}},
	}}})
	claim.WaitMs = uint32(api.MaxWait.Milliseconds())
	claimed := d.send(claim)
	d.commit()
	want(t, "answered", d.reply(claimed) != nil, true)
	want(t, "run", d.reply(claimed).Results[0].GetClaim().Runs[0].Hold.RunId, "new")
}

func TestAWaveOfDeadlinesIsLetOutByManyEntriesWithoutAnyRequest(t *testing.T) {
	d := newDesk(t)
	const wave = 1000
	var pushed uint64
	for range wave {
		cmd := push()
		cmd.Effects[0].GetPush().DelayMs = 5000
		pushed = d.send(cmd)
	}
	d.commit()
	first := pop(api.MaxWait)
	first.Effects[0].GetPop().Limit = wave
	popped := d.send(first)
	d.pass(6 * time.Second)
	rest := pop(0)
	rest.Effects[0].GetPop().Limit = wave
	poppedRest := d.send(rest)
	d.commit()
	want(t, "jobs", d.jobs(popped)+d.jobs(poppedRest), wave)
	want(t, "the first pop got only a few", d.jobs(popped) < 100, true)
	want(t, "many entries", d.answers[poppedRest].Index-d.answers[pushed].Index > 10, true)
}

func TestADozingLeaseIsOfTheCrewOnlyWhileItHasAClaimWaiting(t *testing.T) {
	d := newDesk(t)
	open := func(spare bool) uint64 {
		renew := &api.Renew{LeaseMs: 1000, DozeMs: time.Hour.Milliseconds(), Spare: spare}
		tag := d.send(only(&api.Effect{Kind: &api.Effect_Renew{Renew: renew}}))
		d.commit()
		return d.reply(tag).Results[0].GetRenew().Lease
	}
	for range api.CrewSize {
		claim := &api.Claim{Lease: open(false), Sources: []*api.Claim_Source{{Workflow: "w"}}}
		d.send(&api.Command{WaitMs: uint32(api.MaxWait.Milliseconds()), Effects: []*api.Effect{{Kind: &api.Effect_Claim{Claim: claim}}}})
	}
	d.pass(2 * time.Second)
	want(t, "a spare lease is opened while the crew waits", open(true) != 0, false)
	d.p.Forget(d)
	want(t, "a spare lease is opened once the crew has gone", open(true) != 0, true)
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

func abandoned(pop *api.Command) *api.Command {
	again := proto.CloneOf(pop)
	again.Abandoned = true
	return again
}

func TestAbandonedPopsTakeNoJobAndHoldUpNoOther(t *testing.T) {
	d := newDesk(t)
	for range 3 {
		cmd := pop(api.MaxWait)
		d.send(cmd)
		d.commit()
		d.send(abandoned(cmd))
	}
	live := d.send(pop(api.MaxWait))
	d.commit()
	pushed := d.send(push())
	d.commit()
	want(t, "jobs of the pop that is still wanted", d.jobs(live), 1)
	want(t, "its entry", d.answers[live].Index, d.answers[pushed].Index)
}

func TestAbandoningAPopGivesBackItsJobUnlessThatWasExtended(t *testing.T) {
	for _, extended := range []bool{false, true} {
		d := newDesk(t)
		job, cmd := push(), pop(0)
		job.Effects[0].GetPush().MaxAttempts = 1
		d.send(job)
		first := d.send(cmd)
		d.commit()
		if extended {
			lease := d.reply(first).Results[0].GetPop().Jobs[0].Lease
			d.send(only(&api.Effect{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: lease}}}))
		}
		d.send(abandoned(cmd))
		second := d.send(pop(0))
		d.send(abandoned(cmd)) // A straggler must not end the next lease.
		third := d.send(pop(0))
		d.commit()
		want(t, "the next pop has the job", d.jobs(second) == 1, !extended)
		want(t, "jobs of the pop after that", d.jobs(third), 0)
		if !extended {
			want(t, "its attempt", d.reply(second).Results[0].GetPop().Jobs[0].Attempt, 1)
		}
	}
}

// Claims take the same way as pops.
func TestAPollThatIsWithdrawnBeforeItIsParkedTakesNoWork(t *testing.T) {
	for _, leave := range []func(*desk, uint64){
		func(d *desk, tag uint64) { d.p.Submit(partition.Decode(d, &api.Call{Tag: tag})) },
		func(d *desk, _ uint64) { d.p.Forget(d) },
	} {
		d := newDesk(t)
		cmd := pop(api.MaxWait)
		d.send(cmd) // gives it an id
		d.commit()
		d.p.Forget(d)
		d.tags++
		d.p.Submit(partition.Decode(d, &api.Call{Tag: d.tags, Slot: cmd.Slot, Command: api.Encode(cmd)}))
		gone := d.tags
		leave(d, gone)
		d.commit()
		d.send(push())
		d.commit()
		want(t, "jobs of the pop that was withdrawn", d.jobs(gone), unanswered)
	}
}

func TestAJobThatIsGivenBackGoesToTheNewestPop(t *testing.T) {
	d := newDesk(t)
	first := pop(api.MaxWait)
	d.send(first)
	older, newest := d.send(pop(api.MaxWait)), d.send(pop(api.MaxWait))
	d.send(push())
	d.commit()
	d.send(abandoned(first))
	d.commit()
	want(t, "jobs of the older pop", d.jobs(older), unanswered)
	want(t, "jobs of the newest", d.jobs(newest), 1)
}

// When a consumer with many pops dies, they are all abandoned at once.
func TestALineOfPopsIsWalkedOnceForAllThatAnEntryAbandons(t *testing.T) {
	const gone, parked = 100, 300
	d := newDesk(t)
	var served []*api.Command
	for range gone {
		served = append(served, pop(api.MaxWait))
		d.send(served[len(served)-1])
		d.send(push())
	}
	d.commit()
	var waiting []uint64
	for range parked {
		waiting = append(waiting, d.send(pop(api.MaxWait)))
	}
	d.commit()

	var abandons []uint64
	for _, cmd := range served {
		abandons = append(abandons, d.send(abandoned(cmd)))
	}
	d.commit()
	entries := map[uint64]bool{}
	for _, tag := range abandons {
		entries[d.answers[tag].Index] = true
	}
	if walked := d.p.PollsWalked(); walked == 0 || walked > len(entries)*parked || len(entries) > gone/10 {
		t.Errorf("it went past %d pops in a line of %d, for %d that were abandoned in %d entries", walked, parked, gone, len(entries))
	}
	for i, tag := range waiting {
		want(t, "a pop has got a job", d.jobs(tag) == 1, i >= parked-gone)
	}
}
