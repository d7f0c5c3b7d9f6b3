package workflow

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/cron"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

func scheduleKey(tx *state.Tx, name string) state.Key {
	return tx.Key(Schedules).Name(name).In(api.NameSlot(tx.Namespace, name))
}

// Schedule sets, replaces or removes a cron schedule.
func Schedule(tx *state.Tx, s *api.Schedule) *api.Error {
	key, old := scheduleKey(tx, s.Name), new(pb.Schedule)
	tx.Load(key, old)
	if s.Cron == "" {
		tx.Reschedule(state.Deadlines, key, onAgendaAt(old), 0)
		tx.Delete(key)
		return nil
	}
	offsets, refusal := loggedOffsets(tx, s)
	if refusal != nil {
		return refusal
	}
	// A program that sets its schedules each time it starts must not put off, skip or move their runs.
	if s.Cron == old.Schedule.GetCron() && s.Zone == old.Schedule.GetZone() && (!tx.HasFormat(12) || readsAsCrontab(tx, old)) {
		old.Schedule = s
		refreshOffsets(tx, key, old, offsets)
		tx.Save(key, old)
		return nil
	}
	row := &pb.Schedule{Schedule: s, Offsets: offsets, Crontab: true, UncertainUpToMs: tx.UncertainUpTo(), SetAgingMs: tx.Aging(), KeepsTimes: tx.HasFormat(12)}
	var err error
	if row.NextAtMs, err = nextTime(tx, row, tx.Now); err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the cron expression %q: %v", s.Cron, err)
	}
	if twin := twinOf(s.Name); old.Schedule == nil && twin != "" && tx.Load(scheduleKey(tx, twin), new(pb.Schedule)) {
		return api.Errorf(api.Code_CODE_ALREADY_EXISTS, "the schedules %q and %q would give their runs the same ids: choose another name", s.Name, twin)
	}
	wasDueAt := onAgendaAt(old)
	if row.Replaced = stillOwing(tx, old); len(row.Replaced) > maxReplaced {
		return api.Errorf(api.Code_CODE_TOO_LARGE, "the schedule %q is still making up for the missed times of %d earlier expressions: "+
			"change it once it has caught up, or remove it first to drop those times", s.Name, maxReplaced)
	}
	tx.Reschedule(state.Deadlines, key, wasDueAt, onAgendaAt(row))
	tx.Save(key, row)
	return nil
}

// maxReplaced bounds a schedule's row.
const maxReplaced = 64

// stillOwing gives the expressions of a row that is being replaced whose times have come and have no runs yet.
func stillOwing(tx *state.Tx, old *pb.Schedule) []*pb.Schedule {
	earlier := old.Replaced
	if old.Schedule == nil || old.NextAtMs > tx.Now || old.UncertainUpToMs != 0 || !tx.HasFormat(12) {
		return earlier
	}
	old.Schedule, old.Replaced, old.ReplacedAtMs = &api.Schedule{Cron: old.Schedule.Cron}, nil, tx.Now
	return append(earlier, old)
}

// makeUpForReplaced starts the run of the oldest such time.
func makeUpForReplaced(tx *state.Tx, key state.Key, row *pb.Schedule) {
	old := row.Replaced[0]
	startScheduled(tx, row.Schedule, old, scheduleRepetition(tx, old))
	if err := passTime(tx, old); err != nil || old.NextAtMs > old.ReplacedAtMs {
		row.Replaced = row.Replaced[1:]
	}
	tx.Reschedule(state.Deadlines, key, 0, onAgendaAt(row))
	tx.Save(key, row)
}

// readsAsCrontab is false for a schedule of format 5 whose expression would have other times if it were set now.
func readsAsCrontab(tx *state.Tx, row *pb.Schedule) bool {
	if row.Crontab {
		return true
	}
	tx.Spend(cronWork)
	then, _ := cron.Format5.Parse(row.Schedule.Cron)
	now, err := cron.Crontab.Parse(row.Schedule.Cron)
	return err == nil && now == then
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

// cronWork is about what it costs to parse the longest expression, and to search for a time that never comes.
const cronWork = 64 << 10

func expressionOf(tx *state.Tx, row *pb.Schedule) (cron.Expression, error) {
	tx.Spend(cronWork)
	if row.Crontab {
		return cron.Crontab.Parse(row.Schedule.Cron)
	}
	return cron.Format5.Parse(row.Schedule.Cron)
}

func nextTime(tx *state.Tx, row *pb.Schedule, afterMs int64) (int64, error) {
	expression, err := expressionOf(tx, row)
	if err != nil {
		return 0, err
	}
	next, ok := expression.NextIn(row.Offsets, time.UnixMilli(afterMs))
	if !ok {
		return 0, errors.New("none of its months has any of its days")
	}
	return next.UnixMilli(), nil
}

// A schedule makes up for all the times that it has missed, and rests after each batch of them, so that other work gets its turns.
// That is still a hundred times as fast as any schedule's own pace.
const (
	maxMadeUp    uint32 = 100
	madeUpRestMs int64  = 1000
)

// firstInTurn gives the expression whose time comes next.
func firstInTurn(row *pb.Schedule) *pb.Schedule {
	if len(row.Replaced) > 0 {
		return row.Replaced[0]
	}
	return row
}

// onAgendaAt is 0 for a schedule that has no row.
func onAgendaAt(row *pb.Schedule) int64 {
	row = firstInTurn(row)
	return cmp.Or(row.RestsUntilMs, row.NextAtMs)
}

// On nearly full disks a schedule looks again ever more seldom, since each look writes its row.
const (
	firstRoomRestMs   = 5000
	longestRoomRestMs = 60_000
)

// restForRoom keeps the schedule's time, which it then makes up for as after an outage.
func restForRoom(tx *state.Tx, key state.Key, row *pb.Schedule) {
	due := firstInTurn(row)
	due.RestsUntilMs = tx.Now + min(max(tx.Now-due.NextAtMs, firstRoomRestMs), longestRoomRestMs)
	tx.Reschedule(state.Deadlines, key, 0, due.RestsUntilMs)
	tx.Save(key, row)
}

// scheduleDue counts the next time from this one, so the times in an outage come due in turn.
func scheduleDue(tx *state.Tx, name string, due int64) {
	key, row := scheduleKey(tx, name), new(pb.Schedule)
	if !tx.Load(key, row) || onAgendaAt(row) != due {
		return
	}
	if tx.ShortOfRoom && tx.HasFormat(12) && (len(row.Replaced) > 0 || row.UncertainUpToMs == 0) {
		restForRoom(tx, key, row)
		return
	}
	if row.Schedule.OnlyLatest && tx.HasFormat(13) {
		skipToLatest(tx, row)
	}
	switch {
	case len(row.Replaced) > 0:
		makeUpForReplaced(tx, key, row)
	case row.UncertainUpToMs != 0:
		settleFirstTime(tx, key, row)
	case !tx.HasFormat(12):
		scheduleDueInFormat9(tx, key, row)
	default:
		startScheduled(tx, row.Schedule, row, scheduleRepetition(tx, row))
		advanceSchedule(tx, key, row)
	}
}

// skipToLatest passes over all times that have come but the last, whichever of the schedule's expressions has named that.
func skipToLatest(tx *state.Tx, row *pb.Schedule) {
	due, limit := row, tx.Now
	switch last := len(row.Replaced) - 1; {
	case row.UncertainUpToMs == 0 && row.NextAtMs <= tx.Now:
		row.Replaced = nil
	case last >= 0:
		row.Replaced, due, limit = row.Replaced[last:], row.Replaced[last], row.Replaced[last].ReplacedAtMs
	default:
		return
	}
	expression, err := expressionOf(tx, due)
	if err != nil { // passTime reports it.
		return
	}
	latest := expression.Latest(due.Offsets, time.UnixMilli(due.NextAtMs), time.UnixMilli(limit)).UnixMilli()
	if latest != due.NextAtMs && !due.KeepsTimes {
		due.MadeUp = max(due.MadeUp, maxMadeUp) // For scheduleRepetition, it may have come after any number of others.
	}
	due.NextAtMs = latest
}

func startScheduled(tx *state.Tx, s *api.Schedule, row *pb.Schedule, repetition *viewpb.Repetition) {
	start := &api.Start{RunId: scheduledID(s.Name, row.NextAtMs), Workflow: s.Workflow, Input: s.Input}
	sendStart(tx, start, scheduleOrigin(tx, row, row.NextAtMs), &pb.Notice{Repetition: repetition})
}

func advanceSchedule(tx *state.Tx, key state.Key, row *pb.Schedule) {
	if err := passTime(tx, row); err != nil {
		endSchedule(tx, key, row, err)
		return
	}
	tx.Reschedule(state.Deadlines, key, 0, onAgendaAt(row))
	tx.Save(key, row)
}

// passTime moves an expression on to its next time.
func passTime(tx *state.Tx, row *pb.Schedule) error {
	next, err := nextTime(tx, row, row.NextAtMs)
	if err != nil {
		return err
	}
	row.KeepsTimes = row.KeepsTimes || tx.RepetitionAt(row.NextAtMs) == nil
	row.NextAtMs, row.RestsUntilMs = next, 0
	if row.MadeUp++; next > tx.Now && row.KeepsTimes { // Until then scheduleRepetition needs the count.
		row.MadeUp = 0
	} else if next <= tx.Now && row.MadeUp%maxMadeUp == 0 {
		row.RestsUntilMs = tx.Now + madeUpRestMs
	}
	return nil
}

// scheduleRepetition says what a lost history may have made of the schedule's next time. After an outage, older formats counted an
// interval from the present: format 5 always, and format 9 after one batch. The same periods then had other runs, with other keys.
// That goes for the first time after the loss too, which may come less than an interval after the lost history's last.
func scheduleRepetition(tx *state.Tx, row *pb.Schedule) *viewpb.Repetition {
	if interval, isInterval := api.CronInterval(row.Schedule.Cron); isInterval && !row.KeepsTimes {
		last := row.NextAtMs - interval.Milliseconds()
		if repetition := tx.RepetitionAt(last); repetition != nil && (row.MadeUp >= maxMadeUp || row.MadeUp > 0 && last <= tx.RaisedAt()) {
			return moved(repetition)
		}
	}
	return tx.RepetitionAt(row.NextAtMs)
}

// endSchedule removes a schedule that has no next time, and leaves its input among the undelivered messages.
func endSchedule(tx *state.Tx, key state.Key, row *pb.Schedule, why error) {
	if tx.Delete(key); !tx.HasFormat(12) {
		return
	}
	reportUnstarted(tx, row.Schedule, row.NextAtMs,
		fmt.Sprintf("the schedule %q has been removed, since %q gives no further time: %v", row.Schedule.Name, row.Schedule.Cron, why))
}

func reportUnstarted(tx *state.Tx, s *api.Schedule, at int64, why string) {
	what := &api.Undelivered{Reason: api.Undelivered_REASON_FAILED, Kind: "start", Target: scheduledID(s.Name, at), Workflow: s.Workflow}
	queue.PushUndelivered(tx, api.Route(s.Name), what, s.Input, why)
}

func scheduledID(name string, at int64) string {
	carrier := name
	if api.Route(name) == name {
		carrier = "{" + name + "}"
	}
	return usableID(carrier+"@"+scheduleTime(at), api.Route(name))
}

func scheduleTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// uncertainPauseMs is how often a schedule or a wait looks whether the clocks agree again.
const uncertainPauseMs = 5000

// settleFirstTime is for a schedule that was set while log time may have been far behind. What was then its next time may lie
// before the moment at which it was really set. So it counts again from the latest that this can have been.
func settleFirstTime(tx *state.Tx, key state.Key, row *pb.Schedule) {
	first, err := nextTime(tx, row, tx.NoLaterThan(row.UncertainUpToMs, row.SetAgingMs))
	switch {
	case tx.Uncertain() && (err != nil || first > tx.Now):
		row.NextAtMs = tx.Now + uncertainPauseMs
	case err != nil:
		endSchedule(tx, key, row, err)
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
