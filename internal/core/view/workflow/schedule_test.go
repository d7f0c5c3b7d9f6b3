package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view5"
)

func (c *cluster) nextStart() int64 {
	return c.ask(&api.ListSchedules{}).GetListSchedules().Schedules[0].NextAtMs - dawn
}

func TestAScheduleOfFormat5KeepsItsDaysUntilItsExpressionChanges(t *testing.T) {
	const hour = 60 * minute
	c := newCluster(t)
	s := &api.Schedule{Name: in(home, "report"), Cron: "*/90 14 */10 * 3", Workflow: flow}
	_, data := c.prepare(&api.Command{Effects: effects(s)})
	p, at := c.partitions[home], c.at
	at.Format = view5.Format
	_, err := view5.New(p.store).Apply(at, c.term, api.Encode(&viewpb.Entry{Config: p.config, Commands: [][]byte{data}}))
	want(t, "the error", err, nil)
	p.machine = view.New(p.store)

	for _, days := range []int64{2, 7, 9} { // a Wednesday, the 11th, and a Wednesday
		want(t, "the next start", c.nextStart(), days*day+14*hour)
		c.pass(dawn + c.nextStart() - c.at.Now)
		c.do(s)
	}
	s.Cron = "0 14 */10 * 3"
	c.do(s)
	want(t, "the first Wednesday that is a 31st", c.nextStart(), 86*day+14*hour)
	s.Cron = "*/90 14 */10 * 3"
	c.refused(c.tryEffect(s), api.Code_CODE_INVALID)
}

func TestAScheduleReportsTheStartsThatItDoesNotMakeUpFor(t *testing.T) {
	c := newCluster(t)
	name := in(home, "report")
	c.do(&api.Schedule{Name: name, Cron: "@every 1m", Workflow: flow, Input: []byte("input")})
	letters := func() []*api.Job { return c.ask(&api.ListDead{Queue: api.UndeliveredQueue}).GetListDead().Jobs }
	for reports, missed := range []int64{100, 500} {
		c.pass(missed * minute)
		c.settle()
		want(t, "all runs so far", len(c.worker(home, minute).claim(1000)), 100*(reports+1))
		want(t, "the reports", len(letters()), reports)
	}
	want(t, "the first that was skipped", letters()[0].Undelivered.Target, name+"@2027-01-04T03:21:00Z")
	want(t, "it names the last", strings.Contains(letters()[0].LastError, "to 2027-01-04T10:00:00Z"), true)
	want(t, "its input", string(letters()[0].Payload), "input")
	want(t, "the next start", c.nextStart(), 601*minute)
}
