package part

import (
	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// ErrandWorkflow is that of a workload's ended runs.
const ErrandWorkflow = "errand"

// An ended run comes from a job with an idempotency key, as a booking does, but has no step and next to no input or result.
var (
	Errands = keelson.NewQueue[int]("errands")
	Errand  = keelson.NewWorkflow[int, int](ErrandWorkflow)
)

// EndedID is the id of one of the ended runs.
func EndedID(s *workload.Schedule, run int) string {
	return tidewell.RunID(workload.TruckName(s.EndedTruck(run)), workload.EndedName(run))
}
