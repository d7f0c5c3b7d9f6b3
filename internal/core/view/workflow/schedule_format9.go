package workflow

import (
	"fmt"

	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// scheduleDueInFormat9 skips what is left of an outage after one batch.
func scheduleDueInFormat9(tx *state.Tx, key state.Key, row *pb.Schedule) {
	s, at := row.Schedule, row.NextAtMs
	next, err := nextTime(tx, row, at)
	if row.MadeUp++; err == nil && next <= tx.Now && row.MadeUp >= maxMadeUp {
		reportUnstarted(tx, s, next, fmt.Sprintf(
			"the schedule %q has made up for %d missed starts, which is the limit, and has skipped those from %s to %s: start any that you need yourself",
			s.Name, maxMadeUp, scheduleTime(next), scheduleTime(tx.Now)))
		next, err = nextTime(tx, row, tx.Now)
	}
	if next > tx.Now {
		row.MadeUp = 0
	}
	if err == nil {
		row.NextAtMs = next
		tx.Reschedule(state.Deadlines, key, 0, next)
		tx.Save(key, row)
	} else {
		tx.Delete(key)
	}
	row.NextAtMs = at
	startScheduled(tx, row.Schedule, row, tx.RepetitionAt(at))
}
