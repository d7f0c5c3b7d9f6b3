package queue

import (
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/ready"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// Schemas describes the view's tables.
var Schemas = ready.WithLines(recalledLines, "recalled-job", ready.WithLines(lines, "job", state.Schemas{
	Jobs:        {Name: "jobs", Parts: "nu", Value: new(viewpb.JobRow)},
	payloads:    {Name: "payloads", Parts: "nu"},
	Counts:      {Name: "queues", Parts: "nn", Value: new(viewpb.QueueCounts)},
	orders:      {Name: "order-keys", Parts: "nnn"},
	Retired:     {Name: "unpopped-routes", Parts: "nnn"},
	retiredKeys: {Name: "unpopped-keys", Parts: "nnn"},
	deadLetters: {Name: "dead-letters", Parts: "nnu"},
}))
