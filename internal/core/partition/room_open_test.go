//go:build open

package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAScheduleStartsNoRunOnANearlyFullDisk(t *testing.T) {
	d := newDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: "s", Cron: "* * * * *", Workflow: "w"}}})
	d.fillDisk(0)
	d.pass(3 * time.Minute)
	tag := d.ask(&api.Query{Namespace: "test", SlotEnd: api.Slots, Kind: &api.Query_ListRuns{ListRuns: &api.ListRuns{}}})
	d.commit()
	want(t, "runs", len(d.reply(tag).GetListRuns().GetRuns()), 0)
}
