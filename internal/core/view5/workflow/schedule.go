package workflow

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"time"

	"github.com/robfig/cron/v3"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/core/view5/state"
)

func scheduleKey(tx *state.Tx, name string) state.Key {
	return tx.Key(Schedules).Name(name).In(api.NameSlot(tx.Namespace, name))
}

// Schedule sets, replaces or removes a cron schedule.
func Schedule(tx *state.Tx, s *api.Schedule) *api.Error {
	key, old := scheduleKey(tx, s.Name), new(pb.Schedule)
	tx.Load(key, old)
	if s.Cron == "" {
		tx.Reschedule(state.Deadlines, key, old.NextAtMs, 0)
		tx.Delete(key)
		return nil
	}
	next, err := nextTime(tx, s.Cron, tx.Now)
	if err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the cron expression %q: %v", s.Cron, err)
	}
	if twin := twinOf(s.Name); old.Schedule == nil && twin != "" && tx.Load(scheduleKey(tx, twin), new(pb.Schedule)) {
		return api.Errorf(api.Code_CODE_ALREADY_EXISTS, "the schedules %q and %q would give their runs the same ids: choose another name", s.Name, twin)
	}
	// A program that sets its schedules each time it starts must not put off, or skip, their next run.
	row := &pb.Schedule{Schedule: s, NextAtMs: next, UncertainUpToMs: tx.UncertainUpTo(), SetAgingMs: tx.Aging()}
	if s.Cron == old.Schedule.GetCron() {
		row.NextAtMs, row.UncertainUpToMs, row.SetAgingMs = old.NextAtMs, old.UncertainUpToMs, old.SetAgingMs
	}
	tx.Reschedule(state.Deadlines, key, old.NextAtMs, row.NextAtMs)
	tx.Save(key, row)
	return nil
}

// twinOf is the other name whose runs would have the same ids, or empty. Both have one route, and so lie in one slot.
func twinOf(name string) string {
	switch route := api.Route(name); {
	case name == "{"+route+"}" && api.Route(route) == route:
		return route
	case name == route && api.Route("{"+name+"}") == route:
		return "{" + name + "}"
	}
	return ""
}

// cronWork is about what it costs to parse the longest expression, and to search five years for its next time.
const cronWork = 64 << 10

func nextTime(tx *state.Tx, expression string, afterMs int64) (int64, error) {
	tx.Spend(cronWork)
	// The parser would read a zone's rules from the node's files, which may differ between replicas.
	if strings.Contains(expression, "TZ=") {
		return 0, errors.New("schedules are in UTC, and take no time zone")
	}
	schedule, err := cron.ParseStandard(expression)
	if err != nil {
		return 0, err
	}
	// The parser would take an interval that is not positive for one second.
	if interval, ok := strings.CutPrefix(expression, "@every "); ok {
		if d, _ := time.ParseDuration(interval); d <= 0 {
			return 0, errors.New("its interval must be above 0")
		}
	}
	// The parser accepts a field such as "," that allows no value. The search would then try every minute of five years.
	if spec, ok := schedule.(*cron.SpecSchedule); ok && min(spec.Minute, spec.Hour, spec.Dom, spec.Month, spec.Dow) == 0 {
		return 0, errors.New("one of its fields has no value")
	}
	next := schedule.Next(time.UnixMilli(afterMs).UTC())
	if next.IsZero() {
		return 0, errors.New("it names no time in the next five years")
	}
	return next.UnixMilli(), nil
}

// scheduleDue counts the next time from now, so an outage is made up for with one start at most.
func scheduleDue(tx *state.Tx, name string, at int64) {
	key, row := scheduleKey(tx, name), new(pb.Schedule)
	if !tx.Load(key, row) || row.NextAtMs != at {
		return
	}
	if row.UncertainUpToMs != 0 {
		settleFirstTime(tx, key, row)
		return
	}
	s := row.Schedule
	if next, err := nextTime(tx, s.Cron, tx.Now); err == nil {
		row.NextAtMs = next
		tx.Reschedule(state.Deadlines, key, 0, next)
		tx.Save(key, row)
	} else {
		tx.Delete(key)
	}
	carrier := name
	if api.Route(name) == name {
		carrier = "{" + name + "}"
	}
	id := usableID(carrier+"@"+time.UnixMilli(at).UTC().Format(time.RFC3339), api.Route(name))
	sendStart(tx, &api.Start{RunId: id, Workflow: s.Workflow, Input: s.Input}, nil, &pb.Notice{Repetition: tx.RepetitionAt(at)})
}

// uncertainPauseMs is how often a schedule or a wait looks whether the clocks agree again.
const uncertainPauseMs = 5000

// settleFirstTime is for a schedule that was set while log time may have been far behind. What was then its next time may lie
// before the moment at which it was really set. So it counts again from the latest that this can have been.
func settleFirstTime(tx *state.Tx, key state.Key, row *pb.Schedule) {
	first, err := nextTime(tx, row.Schedule.Cron, tx.NoLaterThan(row.UncertainUpToMs, row.SetAgingMs))
	switch {
	case tx.Uncertain() && (err != nil || first > tx.Now):
		row.NextAtMs = tx.Now + uncertainPauseMs
	case err != nil:
		tx.Delete(key)
		return
	default:
		row.NextAtMs, row.UncertainUpToMs = first, 0
	}
	tx.Reschedule(state.Deadlines, key, 0, row.NextAtMs)
	tx.Save(key, row)
}

// usableID takes a run id that was made to carry a route. For the odd route that no id can carry,
// because it has a closing brace or is too long, it gives a hash, and the run may live anywhere.
func usableID(id, route string) string {
	if api.Route(id) != route || len(id) > api.MaxNameBytes {
		return hex.EncodeToString(hash(nil, id))
	}
	return id
}

// sendStart puts a start into a notice, and sends that to whichever partition is the run's home.
func sendStart(tx *state.Tx, start *api.Start, origin []byte, notice *pb.Notice) {
	notice.RunId, notice.Kind = start.RunId, &pb.Notice_Start{Start: start}
	sendNotice(tx, noticeMessage(notice, origin))
}

// ListSchedules lists the schedules of some slots by name.
func ListSchedules(tx *state.Tx, slots state.Slots, q *api.ListSchedules) *api.ListSchedulesResult {
	result := &api.ListSchedulesResult{After: q.After}
	page := tx.Page(q.Limit)
	for key, value := range tx.Browse(tx.Key(Schedules).Named("", q.After)) {
		wanted := slots.Has(key.Slot())
		if !page.Consider(wanted, len(value)) {
			break
		}
		parts := key.Parts()
		result.After = parts.Name()
		if wanted {
			row := new(pb.Schedule)
			state.Decode(bytes.Clone(value), row)
			result.Schedules = append(result.Schedules, &api.ListSchedulesResult_Entry{Schedule: row.Schedule, NextAtMs: row.NextAtMs})
		}
	}
	result.More, result.After = page.End(result.After)
	return result
}
