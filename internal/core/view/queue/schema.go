package queue

import (
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Schemas describes the view's tables.
var Schemas = ready.WithLines(recalledLines, "recalled-job", ready.WithLines(lines, "job", state.Schemas{
	Jobs:         {Name: "jobs", Parts: "nu", Value: new(viewpb.JobRow)},
	payloads:     {Name: "payloads", Parts: "nu"},
	Counts:       {Name: "queues", Parts: "nn", Value: new(viewpb.QueueCounts)},
	orders:       {Name: "order-keys", Parts: "nnn"},
	Retired:      {Name: "unpopped-routes", Parts: "nnn"},
	retiredKeys:  {Name: "unpopped-keys", Parts: "nnn"},
	loneJobs:     {Name: "lone-jobs", Parts: "nnn"},
	LapsedLeases: {Name: "lapsed-leases", Parts: "nuu"},
	deadLetters:  {Name: "dead-letters", Parts: "nnu"},
}))
