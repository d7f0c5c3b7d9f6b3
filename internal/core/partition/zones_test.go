package partition_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// olderLaws stands for a build of format 13, in whose data every zone lies an hour further east.
type olderLaws struct{ view.StateMachine }

func (v olderLaws) Apply(at state.Time, term uint64, data []byte) (*view.Applied, error) {
	entry := new(viewpb.Entry)
	if state.Decode(data, entry); !at.HasFormat(14) && len(entry.TimeZones) > 0 {
		entry.TimeZones[0].OffsetS += 3600
		data = api.Encode(entry)
	}
	return v.StateMachine.Apply(at, term, data)
}

func TestSchedulesGetTheLawsOfALaterBuild(t *testing.T) {
	const schedules = 3 * state.StepRows
	whole := &api.Partition{Id: 1, SlotEnd: api.Slots}
	d := foundDesk(t, 13, replica.Config{Group: 1}, whole)
	for !d.leading {
		d.pass(replica.TickInterval)
	}
	d.pass(time.Second)
	d.p.WrapViews(func(views view.StateMachine) view.StateMachine { return olderLaws{views} })
	for i := range schedules {
		d.do(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: fmt.Sprint(i), Cron: "0 6 * * *", Workflow: "w", Zone: "Asia/Tokyo"}}})
	}
	wantNextAt := func(hourInUTC int) {
		t.Helper()
		tag := d.ask(&api.Query{Namespace: "test", SlotEnd: api.Slots, Kind: &api.Query_ListSchedules{ListSchedules: &api.ListSchedules{Limit: schedules}}})
		d.pass(time.Second)
		listed := d.reply(tag).GetListSchedules().Schedules
		for _, s := range listed {
			if next := time.UnixMilli(s.NextAtMs).UTC(); next.Hour() != hourInUTC || len(listed) != schedules {
				t.Fatalf("%s of %d schedules starts next at %v", s.Schedule.Name, len(listed), next)
			}
		}
	}
	wantNextAt(20)
	d.p.SetLayout(&api.Layout{Version: 2, Format: format.Newest, Settings: api.DefaultSettings(), Partitions: []*api.Partition{whole}})
	d.pass(10 * time.Second)
	wantNextAt(21)
}
