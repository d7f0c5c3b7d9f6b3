package partition_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

// totalPace is the bytes a second that fillDisk allows in a total shortage.
const totalPace = 1 << 20 / 64

func TestAllThatLeadsToADeletionIsServedInAnyShortage(t *testing.T) {
	reason := strings.Repeat("x", 4000)
	control := func(action api.Control_Action) *api.Command {
		return only(&api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: "w0", Action: action, Reason: reason}}})
	}
	for shortage := api.MildShortage; shortage <= api.TotalShortage; shortage++ {
		d := newDesk(t)
		d.startMany(2, &api.Start{Workflow: "w"})
		d.do(push().Effects[0])
		uids := []string{d.describe("w0").Uid, d.describe("w1").Uid}
		for i := range 200 {
			uids = append(uids, fmt.Sprintf("%032x", i))
		}
		bulk := func(action api.Bulk_Action) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Bulk{Bulk: &api.Bulk{
				Id: action.String(), Action: action, Filter: &api.ListRuns{Workflow: "w"}, Uids: uids,
			}}})
		}
		keyed := only(&api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: "k"}}})
		keyed.IdempotencyKey = "once"
		d.fillDisk(shortage)
		for i, cmd := range []*api.Command{
			keyed, pop(0), control(api.Control_ACTION_CANCEL), control(api.Control_ACTION_TERMINATE),
			bulk(api.Bulk_ACTION_CANCEL), bulk(api.Bulk_ACTION_TERMINATE), bulk(api.Bulk_ACTION_DELETE),
		} {
			want(t, fmt.Sprint("the code of command ", i, " in shortage ", shortage), d.codeOf(cmd), 0)
			d.pass(5 * time.Second)
		}
		want(t, "the runs deleted", d.treatedBy(api.Bulk_ACTION_DELETE.String()), 2)
	}
}

func TestWaitingPopsGetTheirJobsAtThePaceOfATotalShortage(t *testing.T) {
	const jobs, seconds = 2000, 3
	d := newDesk(t)
	for range jobs {
		d.send(push())
	}
	d.pass(time.Second)
	d.fillDisk(api.TotalShortage)
	written, popped := d.countWritten(), 0
	for end := d.now + seconds*time.Second; d.now < end; popped++ {
		tag := d.send(pop(time.Minute))
		for d.commit(); d.answers[tag] == nil; {
			d.pass(50 * time.Millisecond)
		}
		want(t, "a pop's jobs", d.jobs(tag), 1)
	}
	if *written < totalPace || *written > (seconds+1)*totalPace {
		t.Errorf("%d pops have written %d bytes in %d s, at a pace of %d", popped, *written, seconds, totalPace)
	}
}

func TestHeldTimersMakeNoEntriesAndFireOnceThereIsRoom(t *testing.T) {
	entriesWith := func(delay time.Duration) (*desk, uint64) {
		d := newDesk(t)
		d.startMany(50, &api.Start{Workflow: "w", DelayMs: delay.Milliseconds()})
		d.fillDisk(api.TotalShortage)
		d.pass(10 * time.Second)
		before := d.p.Applied()
		d.pass(time.Minute)
		return d, d.p.Applied() - before
	}
	_, idle := entriesWith(24 * time.Hour)
	d, held := entriesWith(2 * time.Second)
	if held > idle+1 { // Their searches of the agenda are out of step.
		t.Errorf("held timers have made %d entries, and an idle partition %d", held, idle)
	}
	d.fillDisk(api.SevereShortage)
	d.pass(time.Second)
	want(t, "a run's status with room", d.describe("w0").Status, api.RunStatus_RUN_STATUS_READY)
}

func TestDelayedJobsAndThoseOfLapsedLeasesCanBePoppedInATotalShortage(t *testing.T) {
	const jobs = 300 // Their deadlines run ahead of the pace.
	d := newDesk(t)
	for range jobs {
		delayed := push()
		delayed.Effects[0].GetPush().DelayMs = 2000
		d.send(delayed)
	}
	d.commit()
	d.fillDisk(api.TotalShortage)
	for _, what := range []string{"delays", "leases"} {
		d.pass(time.Minute)
		all := pop(0)
		all.Effects[0].GetPop().Limit, all.Effects[0].GetPop().LeaseMs = jobs, 5000
		tag := d.send(all)
		d.commit()
		want(t, "the jobs after their "+what, d.jobs(tag), jobs)
	}
}

func TestTheAckOfALargeJobLetsTheNextBePoppedAtOnce(t *testing.T) {
	const jobs = 5
	d := newDesk(t)
	for range jobs {
		large := push().Effects[0]
		large.GetPush().Payload = make([]byte, 10*totalPace)
		d.do(large)
	}
	d.fillDisk(api.TotalShortage)
	for range jobs {
		tag := d.send(pop(0))
		d.commit()
		want(t, "the pop's refusal", d.refusal(tag), nil)
		want(t, "the next pop's code before the ack", d.codeOf(pop(0)), api.Code_CODE_OVERLOADED)
		d.do(&api.Effect{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: d.reply(tag).Results[0].GetPop().Jobs[0].Lease}}})
	}
}

func deleteKey(key string) *api.Effect {
	return &api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: key}}}
}

func TestNoKindOfWorkWaitsForTheDebtOfAnother(t *testing.T) {
	large := make([]byte, 60*totalPace)
	var lease string
	// Each kind has a command that runs up a debt of some seconds, and one that is small.
	kinds := map[string][2]func() *api.Command{
		"pops": {func() *api.Command { return pop(0) }, func() *api.Command { return pop(0) }},
		"deletes": {
			func() *api.Command {
				return &api.Command{Effects: slices.Repeat([]*api.Effect{deleteKey(strings.Repeat("k", 500))}, 100)}
			},
			func() *api.Command { return only(deleteKey("k")) },
		},
		"terminations and keyed acks": {
			func() *api.Command {
				control := &api.Control{RunId: "w0", Action: api.Control_ACTION_TERMINATE, Reason: strings.Repeat("x", 4000)}
				return only(&api.Effect{Kind: &api.Effect_Control{Control: control}})
			},
			func() *api.Command {
				return &api.Command{IdempotencyKey: "once", Effects: []*api.Effect{{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: lease}}}}}
			},
		},
	}
	for debtor, commands := range kinds {
		d := newDesk(t)
		d.startMany(1, &api.Start{Workflow: "w"})
		for range 3 {
			job := push().Effects[0]
			job.GetPush().Payload = large
			d.do(job)
		}
		tag := d.send(pop(0))
		d.commit()
		lease = d.reply(tag).Results[0].GetPop().Jobs[0].Lease
		d.fillDisk(api.TotalShortage)
		want(t, "the first of the "+debtor, d.codeOf(commands[0]()), 0)
		want(t, "the next of the "+debtor, d.codeOf(commands[1]()), api.Code_CODE_OVERLOADED)
		for other, commands := range kinds {
			if other != debtor {
				want(t, "one of the "+other+" behind the "+debtor, d.codeOf(commands[1]()), 0)
			}
		}
	}
}

func TestDeletesOfKeysKeepToThePaceOfATotalShortage(t *testing.T) {
	const keys, seconds, pace = 6000, 3, 8 * totalPace
	d := newDesk(t)
	for i := range keys {
		d.send(only(putSmall(fmt.Sprint(i))))
	}
	d.pass(time.Second)
	d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64, Shortage: replica.Shortage(api.TotalShortage), ReserveRate: 1 << 20, DeleteRate: pace})
	written, deleted := d.countWritten(), 0
	for end := d.now + seconds*time.Second; d.now < end; d.pass(100 * time.Millisecond) {
		var tags []uint64
		for i := deleted; i < min(deleted+keys/10, keys); i++ {
			tags = append(tags, d.send(only(deleteKey(fmt.Sprint(i)))))
		}
		d.commit()
		for _, tag := range tags {
			if d.refusal(tag) == nil {
				deleted++
			}
		}
	}
	if *written < pace/2 || *written > 2*pace { // Most of the pace goes to their log.
		t.Errorf("%d deletes have written %d bytes in %d s, at a pace of %d", deleted, *written, seconds, pace)
	}
}

func TestAQueueWithARateIsWorkedOffInATotalShortageAndItsLimitCanBeRemoved(t *testing.T) {
	const jobs, rate = 30, 2
	d := newDesk(t)
	limit := func(rate float64) *api.Command {
		scope := &api.LimitScope{Queue: push().Effects[0].GetPush().Queue}
		return only(&api.Effect{Kind: &api.Effect_SetLimit{SetLimit: &api.Limit{Scope: scope, Rate: rate}}})
	}
	popAfter := func(seconds int) (popped int) {
		for range 5 * seconds {
			d.pass(time.Second / 5)
			d.carry(func(uint32) *desk { return d })
			all := pop(0)
			all.Effects[0].GetPop().Limit, all.Effects[0].GetPop().LeaseMs = jobs, time.Hour.Milliseconds()
			tag := d.send(all)
			if d.commit(); d.refusal(tag) == nil {
				popped += d.jobs(tag)
			}
		}
		return popped
	}
	want(t, "the limit's code", d.codeOf(limit(rate)), 0)
	for range jobs {
		d.send(push())
	}
	d.commit()
	d.fillDisk(api.TotalShortage)
	first := popAfter(10)
	if first < 8 || first > 11*rate {
		t.Errorf("%d jobs were popped in 10 s, at a rate of %d", first, rate)
	}
	want(t, "the removal's code", d.codeOf(limit(0)), 0)
	want(t, "the jobs popped without the limit", popAfter(4), jobs-first)
}
