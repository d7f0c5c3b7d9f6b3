package partition_test

import (
	"math"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

func (d *desk) fillDisk(leeway int64) {
	d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64, Short: true, Leeway: leeway})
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
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: "r", Workflow: "w"}}})
			want(t, "the first copy's code", d.codeOf(command("old")), 0)
			d.fillDisk(0)
			want(t, "the repeat's code", d.codeOf(command("old")), 0)
			want(t, "another's code", d.codeOf(command("new")), api.Code_CODE_OVERLOADED)
		})
	}
}

func TestANearlyFullDiskTakesMessagesWithoutData(t *testing.T) {
	p := newTrip(t)
	step, back := p.leave(p.add("", 0, 10))
	p.home.fillDisk(0)
	tag := p.home.submit(back)
	p.home.pass(time.Second)
	want(t, "the outcome's code", p.home.refusal(tag).GetCode(), 0)
	want(t, "the step has ended", p.home.reply(step).GetStep().GetEvent() != nil, true)
}

func TestANearlyFullDiskTakesOnlyALittleDataInMessages(t *testing.T) {
	p := newTrip(t)
	p.site.fillDisk(1)
	for i, code := range []api.Code{0, api.Code_CODE_OVERLOADED} {
		step := &api.Step{Hold: p.hold, Place: &api.Place{Number: uint32(i)}, Name: "send", Kind: api.StepKind_STEP_KIND_COMMIT}
		step.Sent = []*api.Effect{putLarge(p.key)}
		p.home.send(&api.Command{Step: step})
		p.home.commit()
		tag := p.site.submit(p.home.lastBatch())
		p.site.pass(time.Second)
		want(t, "the batch's code", p.site.refusal(tag).GetCode(), code)
	}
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
		d.fillDisk(0)
		want(t, "runs without room", runsAfter(190), 0)
		d.p.LimitDisk(replica.DiskLimits{KeepLog: math.MaxInt64})
		set(later)
		want(t, "runs with room", runsAfter(80), map[string]int{"@every 1m": 4, "@every 1h": 3}[later])
	}
}
