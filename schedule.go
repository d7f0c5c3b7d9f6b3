package keelson

import (
	"context"
	"iter"
	"time"

	"keelson.dev/keelson/api"
)

// Schedule starts a run at each time that a cron expression names, in UTC, such as "0 6 * * 1-5" or
// "@hourly". It replaces any schedule of the same name.
func (wf Workflow[In, Out]) Schedule(ctx context.Context, c *Client, name, cron string, input In) error {
	if cron == "" {
		return invalidf("the schedule %q has no cron expression: to remove it, use Unschedule", name)
	}
	data, err := encodeForRun(input)
	schedule := &api.Schedule{Name: name, Cron: cron, Workflow: wf.name, Input: data}
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Schedule{Schedule: schedule}}, err: err})
}

// ScheduleInfo is what [Workflow.Schedule] has set up.
type ScheduleInfo struct {
	Name, Cron, Workflow string
	// NextAt is when it will next start a run.
	NextAt time.Time
}

// Schedules yields all schedules in name order. An error is the last thing yielded.
func (c *Client) Schedules(ctx context.Context) iter.Seq2[ScheduleInfo, error] {
	entries := c.cluster().Schedules(ctx, c.namespace, &api.ListSchedules{})
	return converted(entries, func(entry *api.ListSchedulesResult_Entry) ScheduleInfo {
		s := entry.Schedule
		return ScheduleInfo{Name: s.GetName(), Cron: s.GetCron(), Workflow: s.GetWorkflow(), NextAt: timeOf(entry.NextAtMs)}
	})
}

// Unschedule removes a schedule, if it is there. The runs that it has started go on.
func (c *Client) Unschedule(ctx context.Context, name string) error {
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: name}}}})
}
