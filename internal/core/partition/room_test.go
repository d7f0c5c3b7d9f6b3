package partition_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func (d *desk) fillDisk(shortage api.Shortage) {
	d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64, Shortage: replica.Shortage(shortage), ReserveRate: 1 << 20})
}

func (d *desk) codeOf(cmd *api.Command) api.Code {
	tag := d.send(cmd)
	d.commit()
	return d.refusal(tag).GetCode()
}

func TestARepeatIsAnsweredOnANearlyFullDisk(t *testing.T) {
	for name, command := range map[string]func(key string) *api.Command{
		"push": func(key string) *api.Command {
			return &api.Command{IdempotencyKey: key, Effects: push().Effects}
		},
		"start": func(key string) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: key, Workflow: "w"}}})
		},
		"signal": func(key string) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "s", Key: key}}})
		},
		"update": func(key string) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "s", UpdateId: key}}})
		},
		"schedule": func(key string) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: key, Cron: "@daily", Workflow: "w"}}})
		},
		"schedule's input": func(key string) *api.Command {
			return only(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: "s", Cron: "@daily", Workflow: "w", Input: []byte(key)}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "r", Workflow: "w"}}})
			want(t, "the first copy's code", d.codeOf(command("old")), 0)
			d.fillDisk(api.SevereShortage)
			want(t, "the repeat's code", d.codeOf(command("old")), 0)
			want(t, "another's code", d.codeOf(command("new")), api.Code_CODE_OVERLOADED)
		})
	}
}

func TestANearlyFullDiskTakesMessagesWithoutData(t *testing.T) {
	p := newTrip(t)
	step, back := p.leave(p.add("", 0, 10))
	p.home.fillDisk(api.SevereShortage)
	tag := p.home.submit(back)
	p.home.pass(time.Second)
	want(t, "the outcome's code", p.home.refusal(tag).GetCode(), 0)
	want(t, "the step has ended", p.home.reply(step).GetStep().GetEvent() != nil, true)
}

// carry takes the batches that a partition has sent to another, and their answers back.
func (d *desk) carry(to func(slot uint32) *desk) {
	batches, receipts := d.relayed, d.receipts
	d.relayed, d.receipts = nil, nil
	for i, data := range batches {
		batch := new(viewpb.RelayBatch)
		want(d.t, "the batch's error", batch.UnmarshalVT(data), nil)
		site := to(batch.Slot)
		tag := site.submit(&api.Call{Relay: data})
		for site.commit(); site.answers[tag] == nil; {
			site.pass(replica.TickInterval)
		}
		receipts[i](site.refusal(tag))
	}
}

func (p *trip) pass(span time.Duration) {
	for range span / replica.TickInterval {
		p.home.pass(replica.TickInterval)
		p.home.carry(func(uint32) *desk { return p.site })
	}
}

func (p *trip) sendEffect(number uint32, effect *api.Effect) *api.Error {
	tag := p.home.send(&api.Command{Step: &api.Step{
		Hold: p.hold, Place: &api.Place{Number: number}, Name: "send", Kind: api.StepKind_STEP_KIND_COMMIT, Sent: []*api.Effect{effect},
	}})
	p.home.commit()
	return p.home.refusal(tag)
}

func (d *desk) query(q *api.Query) *api.Reply {
	q.Namespace = cmp.Or(q.Namespace, "test")
	tag := d.ask(q)
	d.commit()
	return d.reply(tag)
}

func (d *desk) has(key string) bool {
	return d.query(&api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: key}}}).GetKey().GetVersion() != 0
}

func (d *desk) describe(id string) *api.RunInfo {
	return d.query(&api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}}).GetRun()
}

func putSmall(key string) *api.Effect {
	return &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: []byte("1")}}}
}

func TestADeleteReachesANearlyFullDiskBehindData(t *testing.T) {
	p := newTrip(t)
	old, older := "{"+p.key+"}/old", "{"+p.key+"}/older"
	remove := func(key string) *api.Effect {
		return &api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: key}}}
	}
	p.site.do(putSmall(old))
	p.site.do(putSmall(older))
	p.site.fillDisk(api.MildShortage)
	want(t, "the refusal of data before home knows", p.sendEffect(0, putLarge(p.key)), nil)
	want(t, "the refusal of the delete", p.sendEffect(1, remove(old)), nil)
	p.pass(4 * time.Second)
	want(t, "the key is there", p.site.has(old), false)

	for _, shortage := range []api.Shortage{api.MildShortage, api.TotalShortage} {
		p.site.fillDisk(shortage)
		p.pass(3 * time.Second)
		want(t, "more data is refused at home", p.sendEffect(2, putSmall(old)).GetDiskFull(), true)
	}
	want(t, "the description names the site", strings.HasPrefix(p.home.describe(p.hold.RunId).DiskFull, "partition 2 "), true)
	want(t, "the refusal of another delete", p.sendEffect(2, remove(older)), nil)
	p.pass(time.Second)
	want(t, "the other key is there", p.site.has(older), false)

	p.site.fillDisk(api.NoShortage)
	p.pass(2 * time.Second)
	want(t, "the description with room", p.home.describe(p.hold.RunId).DiskFull, "")
	want(t, "the refusal of data with room", p.sendEffect(3, putSmall(old)), nil)
}

func TestDataThatIsOnItsWayDoesNotTouchTheReserve(t *testing.T) {
	p := newTrip(t)
	p.site.fillDisk(api.SevereShortage)
	want(t, "the refusal of data before home knows", p.sendEffect(0, putSmall(p.key)), nil)
	p.pass(2 * time.Second)
	want(t, "it has arrived without room", p.site.has(p.key), false)
	p.site.fillDisk(api.NoShortage)
	p.pass(2 * time.Second)
	want(t, "it has arrived with room", p.site.has(p.key), true)
}

func TestAFinishIsJudgedByItsResult(t *testing.T) {
	p := newTrip(t)
	finish := func(bytes int) *api.Command {
		return only(&api.Effect{Kind: &api.Effect_Finish{Finish: &api.Finish{Hold: p.hold, Outcome: &api.Finish_Result{Result: make([]byte, bytes)}}}})
	}
	p.home.fillDisk(api.MildShortage)
	want(t, "a large one's code", p.home.codeOf(finish(100_000)), api.Code_CODE_OVERLOADED)
	want(t, "the description tells of the disk", strings.Contains(p.home.describe(p.hold.RunId).DiskFull, "node 1 is nearly full"), true)
	want(t, "a small one's code", p.home.codeOf(finish(100)), 0)
	want(t, "the ended run's description", p.home.describe(p.hold.RunId).DiskFull, "")
}

func TestANearlyFullDiskSavesAGroupsPositionsAndTakesNoNewStreams(t *testing.T) {
	d := newDesk(t)
	sync := func(group string, streams ...string) *api.Command {
		return only(&api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: &api.SyncGroup{
			Group: group, Member: "m", AddStreams: streams, Holding: []*api.Position{{Stream: "a", Offset: 1}},
		}}})
	}
	want(t, "the first sync's code", d.codeOf(sync("g", "a")), 0)
	d.fillDisk(api.MildShortage)
	want(t, "a new stream's code", d.codeOf(sync("g", "a", "b")), api.Code_CODE_OVERLOADED)
	want(t, "a new group's code", d.codeOf(sync("h")), api.Code_CODE_OVERLOADED)
	d.fillDisk(api.TotalShortage)
	want(t, "the same sync's code", d.codeOf(sync("g", "a")), 0)
}

func (d *desk) startMany(runs int, start *api.Start) {
	for i := range runs {
		start.RunId = fmt.Sprint(start.Workflow, i)
		d.send(only(&api.Effect{Kind: &api.Effect_Start{Start: start}}))
	}
	d.commit()
}

func (d *desk) beginBulk(bulk *api.Bulk) {
	d.do(&api.Effect{Kind: &api.Effect_Bulk{Bulk: bulk}})
}

func (d *desk) treatedBy(id string) uint64 {
	return d.query(&api.Query{SlotEnd: api.Slots, Kind: &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: id}}}).GetListBulks().Bulks[0].Treated
}

func TestABulkActionWaitsForTheRoomThatItsTurnsNeed(t *testing.T) {
	const runs = 20
	for _, c := range []struct {
		bulk    *api.Bulk
		waitsIn api.Shortage
	}{
		{&api.Bulk{Action: api.Bulk_ACTION_SIGNAL, Signal: "s", Payload: []byte("1")}, api.MildShortage},
		{&api.Bulk{Action: api.Bulk_ACTION_PAUSE, Reason: strings.Repeat("x", 4000)}, api.SevereShortage},
		{&api.Bulk{Action: api.Bulk_ACTION_PAUSE}, api.TotalShortage},
	} {
		d := newDesk(t)
		d.startMany(runs, &api.Start{Workflow: "w"})
		c.bulk.Id, c.bulk.Filter, c.bulk.Rate = "b", &api.ListRuns{Workflow: "w"}, 10
		d.beginBulk(c.bulk)
		d.fillDisk(c.waitsIn)
		before := d.treatedBy("b")
		d.pass(10 * time.Second)
		want(t, fmt.Sprint(c.bulk.Action, " has treated without room"), d.treatedBy("b"), before)
		d.fillDisk(c.waitsIn - 1)
		d.pass(30 * time.Second)
		want(t, fmt.Sprint(c.bulk.Action, " has treated with room"), d.treatedBy("b"), runs)
	}
}

func TestABulkCancelOrTerminationKeepsToTheReservesPaceAndEnds(t *testing.T) {
	const runs, pace, seconds = 500, 100_000, 4
	for _, action := range []api.Bulk_Action{api.Bulk_ACTION_CANCEL, api.Bulk_ACTION_TERMINATE} {
		for shortage, slowdown := range map[api.Shortage]int64{api.SevereShortage: 1, api.TotalShortage: 64} {
			d, name := newDesk(t), fmt.Sprint(action, " in shortage ", shortage)
			d.startMany(runs, &api.Start{Workflow: "w"})
			d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64, Shortage: replica.Shortage(shortage), ReserveRate: pace * slowdown})
			written := d.countWritten()
			d.beginBulk(&api.Bulk{Id: "b", Action: action, Filter: &api.ListRuns{Workflow: "w"}, Reason: strings.Repeat("x", 4000), Rate: runs})
			if d.pass(seconds * time.Second); *written > (seconds+2)*pace {
				t.Errorf("%s has written %d bytes in %d s, at a pace of %d", name, *written, seconds, pace)
			}
			d.pass(time.Minute)
			want(t, name+" has treated", d.treatedBy("b"), runs)
		}
	}
}

func TestABulkActionThatHasBegunReachesAPartitionThatHasOnlyItsReserve(t *testing.T) {
	p := newTrip(t)
	p.site.fillDisk(api.SevereShortage)
	p.home.beginBulk(&api.Bulk{Id: "b", Action: api.Bulk_ACTION_CANCEL, Filter: &api.ListRuns{Workflow: "w"}, Reason: strings.Repeat("x", 4000)})
	p.pass(time.Second)
	shares := p.site.query(&api.Query{Slot: api.Slots / 2, SlotEnd: api.Slots, Kind: &api.Query_ListBulks{ListBulks: new(api.ListBulks)}})
	want(t, "its shares there", len(shares.GetListBulks().Bulks), 1)
}

func TestTheTurnsOfABulkActionDoNotWriteItsRequestAgain(t *testing.T) {
	const runs, rate = 50, 25
	d := newDesk(t)
	d.startMany(runs, &api.Start{Workflow: "w"})
	bulk := &api.Bulk{Id: "b", Action: api.Bulk_ACTION_TERMINATE, Filter: &api.ListRuns{Workflow: "w"}, Rate: rate}
	for i := range 1000 {
		if bulk.Uids = append(bulk.Uids, fmt.Sprintf("%032x", i)); i < runs-1 {
			bulk.Uids[i] = d.describe(fmt.Sprint("w", i)).Uid
		}
	}
	d.beginBulk(bulk)
	written := d.countWritten()
	d.pass(runs / rate * time.Second / 2)
	if treated := d.treatedBy("b"); treated == 0 || *written > int(treated)*bulk.SizeVT()/4 {
		t.Errorf("treating %d runs has written %d bytes, for a request of %d", treated, *written, bulk.SizeVT())
	}
	d.pass(runs / rate * time.Second)
	want(t, "the runs treated", d.treatedBy("b"), runs-1)
}

type writeCounter struct {
	view.StateMachine
	written int
}

func (c *writeCounter) Apply(at state.Time, term uint64, data []byte) (*view.Applied, error) {
	applied, err := c.StateMachine.Apply(at, term, data)
	if err == nil {
		c.written += applied.Written
	}
	return applied, err
}

func (d *desk) countWritten() *int {
	c := new(writeCounter)
	d.p.WrapViews(func(views view.StateMachine) view.StateMachine {
		c.StateMachine = views
		return c
	})
	return &c.written
}

func TestAWaveOfTimersKeepsToTheReservesPaceAndKeepsOutNoTermination(t *testing.T) {
	const runs, rate = 3000, 100_000
	d := newDesk(t)
	d.startMany(runs, &api.Start{Workflow: "w", DelayMs: 5000, Input: make([]byte, 300)})
	d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64, Shortage: replica.Shortage(api.SevereShortage), ReserveRate: rate})
	d.pass(4 * time.Second)
	written := d.countWritten()
	for i := range 4 {
		d.pass(time.Second)
		terminate := &api.Control{RunId: fmt.Sprint("w", i), Action: api.Control_ACTION_TERMINATE}
		want(t, "a termination's code", d.codeOf(only(&api.Effect{Kind: &api.Effect_Control{Control: terminate}})), 0)
	}
	if *written < rate || *written > 5*rate {
		t.Errorf("%d bytes were written in 4 s, at a pace of %d", *written, rate)
	}
}

func TestWithoutAnyRoomTimersWaitAndDeletionsPassThem(t *testing.T) {
	const runs = 50
	d := newDesk(t)
	d.startMany(runs, &api.Start{Workflow: "ended"})
	d.beginBulk(&api.Bulk{Id: "end", Action: api.Bulk_ACTION_TERMINATE, Filter: &api.ListRuns{Workflow: "ended"}})
	d.startMany(runs, &api.Start{Workflow: "late", DelayMs: 2000})
	d.pass(time.Second)
	d.fillDisk(api.TotalShortage)
	d.pass(3 * time.Second)
	d.beginBulk(&api.Bulk{Id: "delete", Action: api.Bulk_ACTION_DELETE, Filter: &api.ListRuns{Workflow: "ended"}})
	d.pass(time.Second)
	want(t, "the runs deleted", d.treatedBy("delete"), runs)
	want(t, "a delayed run's status without room", d.describe("late0").Status, api.RunStatus_RUN_STATUS_WAITING)
	d.fillDisk(api.NoShortage)
	d.pass(2 * time.Second)
	want(t, "its status with room", d.describe("late0").Status, api.RunStatus_RUN_STATUS_READY)
}

func TestAScheduleStartsItsRunsOnlyOnceTheDiskHasRoom(t *testing.T) {
	for _, later := range []string{"@every 1m", "@every 1h"} {
		d := newDesk(t)
		set := func(cron string) {
			d.do(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: "s", Cron: cron, Workflow: "w"}}})
		}
		runsAfter := func(seconds int) int {
			for range seconds {
				d.pass(time.Second)
			}
			tag := d.ask(&api.Query{Namespace: "test", SlotEnd: api.Slots, Kind: &api.Query_ListRuns{ListRuns: &api.ListRuns{}}})
			d.commit()
			return len(d.reply(tag).GetListRuns().GetRuns())
		}
		set("@every 1m")
		d.fillDisk(api.SevereShortage)
		want(t, "runs without room", runsAfter(190), 0)
		d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64})
		set(later)
		want(t, "runs with room", runsAfter(80), map[string]int{"@every 1m": 4, "@every 1h": 3}[later])
	}
}

func TestADeleteReachesADiskWithoutLeewayBehindData(t *testing.T) {
	p := newTrip(t)
	old := "{" + p.key + "}/old"
	p.site.do(putSmall(old))
	p.site.fillDisk(api.SevereShortage)
	want(t, "the refusal of data before home knows", p.sendEffect(0, putLarge(p.key)), nil)
	want(t, "the refusal of the delete", p.sendEffect(1, deleteKey(old)), nil)
	p.pass(4 * time.Second)
	want(t, "the key is there", p.site.has(old), false)
}
