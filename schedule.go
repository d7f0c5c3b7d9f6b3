package keelson

import (
	"context"
	"iter"
	"time"

	"keelson.dev/keelson/api"
)

// ScheduleOptions say when a schedule starts its runs.
type ScheduleOptions struct {
	// Zone is the time zone whose clocks the expression goes by, such as "America/Chicago". Empty means UTC.
	// A time that the clocks skip runs at the end of the gap, and one that they repeat runs the first time.
	// An expression for all hours runs whenever the clocks show its time.
	Zone string
	// OnlyLatest starts one run after an outage or a restore, for the latest time that was missed. Otherwise each gets its run.
	OnlyLatest bool
}

// Schedule starts a run at each time that a cron expression names, such as "0 6 * * 1-5" or
// "@hourly". It replaces any schedule of the same name.
func (wf Workflow[In, Out]) Schedule(ctx context.Context, c *Client, name, cron string, input In, options ...ScheduleOptions) error {
	if cron == "" {
		return invalidf("the schedule %q has no cron expression: to remove it, use Unschedule", name)
	}
	opts, err := optionsOf(options)
	if err != nil {
		return err
	}
	data, err := encodeInput(input)
	schedule := &api.Schedule{Name: name, Cron: cron, Workflow: wf.name, Input: data, Zone: opts.Zone, OnlyLatest: opts.OnlyLatest}
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Schedule{Schedule: schedule}}, err: err})
}

// ScheduledAt is the time for which a schedule has started the run, in UTC, however late it runs. It is no step, but reads
// the run's id, such as "{nightly}@2027-03-14T08:00:00Z". So it reports false for any run without such an id, even a fork of one.
func (r *Run) ScheduledAt() (time.Time, bool) { return api.ScheduledAt(r.ID()) }

// ScheduleInfo is what [Workflow.Schedule] has set up.
type ScheduleInfo struct {
	Name, Cron, Workflow string
	// NextAt is when it will next start a run.
	NextAt time.Time
	ScheduleOptions
}

// Schedules yields all schedules in name order. An error is the last thing yielded.
func (c *Client) Schedules(ctx context.Context) iter.Seq2[ScheduleInfo, error] {
	entries := c.cluster().Schedules(ctx, c.namespace, &api.ListSchedules{})
	return converted(entries, func(entry *api.ListSchedulesResult_Entry) ScheduleInfo {
		s := entry.Schedule
		return ScheduleInfo{
			Name: s.GetName(), Cron: s.GetCron(), Workflow: s.GetWorkflow(), NextAt: timeOf(entry.NextAtMs),
			ScheduleOptions: ScheduleOptions{Zone: s.GetZone(), OnlyLatest: s.GetOnlyLatest()},
		}
	})
}

// Unschedule removes a schedule, if it is there. The runs that it has started go on.
func (c *Client) Unschedule(ctx context.Context, name string) error {
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Schedule{Schedule: &api.Schedule{Name: name}}}})
}
