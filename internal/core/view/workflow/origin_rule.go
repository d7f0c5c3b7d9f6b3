package workflow

import (
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// incarnationOf is that of the run which an origin starts. It is the same under either rule for the run's own steps.
func incarnationOf(origin []byte, id string) []byte { return appendIncarnation(nil, origin, id) }

func appendIncarnation(to, origin []byte, id string) []byte {
	bare, _ := state.CutNamed(origin)
	return appendHash(to, bare, id)
}

// oldScheduleMs is how long after the raise a schedule of format 5 keeps that format's rule. Its times have no row of their own,
// and a restore of a backup from before the raise moves the raise. The lost history agrees unless it went on for longer.
const oldScheduleMs = 7 * 24 * 60 * 60 * 1000

// scheduleOrigin has only the rule in it, since the run's id has the time.
func scheduleOrigin(tx *state.Tx, row *pb.Schedule, at int64) []byte {
	if row.Crontab || tx.NamesOriginsAt(at, oldScheduleMs) {
		return []byte(state.NamedPrefix)
	}
	return nil
}
