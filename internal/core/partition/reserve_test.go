package partition_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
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
