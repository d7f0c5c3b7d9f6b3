package workflow

import (
	"bytes"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/cron"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// loggedOffsets are those that the leader has put into the present entry for a schedule's zone, or nil for UTC.
func loggedOffsets(tx *state.Tx, s *api.Schedule) (*viewpb.TimeZone, *api.Error) {
	switch {
	case !tx.HasFormat(13):
		return nil, nil
	case strings.Contains(s.Cron, "TZ="):
		return nil, api.Errorf(api.Code_CODE_INVALID, "the cron expression %q has a time zone in it: give that as the schedule's zone", s.Cron)
	case s.Zone == "":
		return nil, nil
	}
	for _, logged := range tx.TimeZones {
		if logged.Name == s.Zone {
			offsets := &viewpb.TimeZone{FromS: logged.FromS, OffsetS: logged.OffsetS, Changes: logged.Changes}
			if tx.HasFormat(14) {
				offsets.Edition = logged.Edition
			}
			return offsets, nil
		}
	}
	return nil, api.Errorf(api.Code_CODE_INVALID, "the time zone %q is unknown: give its name as the IANA spells it, such as America/Chicago", s.Zone)
}

// refreshOffsets keeps the next time by the zone's clocks. If it kept the instant, a change of the law could give one day two runs.
func refreshOffsets(tx *state.Tx, key state.Key, row *pb.Schedule, fresh *viewpb.TimeZone) {
	if fresh == nil || row.NextAtMs/1000-cron.MaxOffsetS < fresh.FromS || bytes.Equal(api.Encode(fresh), api.Encode(row.Offsets)) {
		return
	}
	wasDueAt := onAgendaAt(row)
	if expression, err := expressionOf(tx, row); err == nil && row.UncertainUpToMs == 0 {
		row.NextAtMs = expression.Carry(time.UnixMilli(row.NextAtMs), row.Offsets, fresh).UnixMilli()
	}
	row.Offsets = fresh
	tx.Reschedule(state.Deadlines, key, wasDueAt, onAgendaAt(row))
}

// StaleSchedules looks at the next schedules, and calls found for each whose offsets are of an earlier edition than the leader's.
// It gives where to go on, or nil.
func StaleSchedules(tx *state.Tx, from state.Key, edition string, found func(key state.Key, zone string)) (next state.Key) {
	all, rows, size := tx.BareKey(Schedules), 0, 0
	if from == nil {
		from = all
	}
	gaveUpAt := tx.ScanAcross(from, all.End(), func(key state.Key, value []byte) bool {
		if rows++; rows > state.StepRows || size > state.YieldWork/4 {
			next = bytes.Clone(key)
			return false
		}
		size += len(value)
		row := new(pb.Schedule)
		if state.Decode(value, row); row.Offsets != nil && row.Offsets.Edition < edition {
			found(bytes.Clone(key), strings.Clone(row.Schedule.Zone))
		}
		return true
	})
	if next == nil {
		return bytes.Clone(gaveUpAt)
	}
	return next
}

// RefreshSchedule gives one of those the entry's offsets, unless it has since been removed or put in another zone.
func RefreshSchedule(tx *state.Tx, key state.Key) {
	tx.Enter(key.Namespace())
	if row := new(pb.Schedule); tx.Owns(key.Slot()) && tx.Load(key, row) {
		fresh, _ := loggedOffsets(tx, row.Schedule)
		refreshOffsets(tx, key, row, fresh)
		tx.Save(key, row)
	}
}
