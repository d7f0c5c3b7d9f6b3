package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Schemas describes the view's tables.
var Schemas = ready.WithLines(readyRuns, "run", state.Schemas{
	Runs:      {Name: "runs", Parts: "nn", Value: new(pb.Run)},
	chunks:    {Name: "chunks", Parts: "nuu"},
	signals:   {Name: "signals", Parts: "nunu", Value: new(pb.Arrival)},
	Children:  {Name: "children", Parts: "nnnn", Value: new(pb.Child)},
	Leases:    {Name: "leases", Parts: "nu", Value: new(pb.Lease)},
	HeldRuns:  {Name: "held", Parts: "nun"},
	Listed:    {Name: "listed", Parts: "nun"},
	troubled:  {Name: "troubled", Parts: "nun"},
	Schedules: {Name: "schedules", Parts: "nn", Value: new(pb.Schedule)},
	Visits:    {Name: "visits", Parts: "nnnu", Value: new(pb.Visit)},
	Rechecks:  {Name: "recheck", Parts: "n", Value: new(pb.Recheck)},
	cohorts:   {Name: "cohorts", Parts: "nu"},

	tagged:    {Name: "tagged", Parts: "nnnun"},
	Timelines: {Name: "timelines", Parts: "nu"},
	Bulks:     {Name: "bulks", Parts: "nn", Value: new(pb.Bulk)},
	bulkLoads: {Name: "bulk-loads", Parts: "nn", Value: new(api.Bulk)},
	Replaced:  {Name: "replaced", Parts: "nnnnn"},

	signalStarts:    {Name: "signal-starts", Parts: "nuu", Value: new(pb.PendingStart)},
	ClosedMailboxes: {Name: "closed-mailboxes", Parts: "nu", Value: new(pb.ClosedMailbox)},
	PastRuns:        {Name: "past-runs", Parts: "nnn", Value: new(pb.Run)},
	Endings:         {Name: "endings", Parts: "nnu", Value: new(pb.Run)},
	releases:        {Name: "releases", Parts: "nn", Value: new(pb.Release)},
	Scopes:          {Name: "scopes", Parts: "nu", Value: new(pb.Scope)},
	Members:         {Name: "scope-members", Parts: "nuu", Value: new(pb.Member)},
	Jams:            {Name: "jams", Parts: "nnnnn", Value: new(pb.Grace)},
	Refusals:        {Name: "refused-signals", Parts: "nnnnn", Value: new(pb.OldSignalKey)},
	BoundKeys:       {Name: "bound-keys", Parts: "nnnnn", Value: new(pb.OldSignalKey)},
	KeyCopies:       {Name: "key-copies", Parts: "nnuu", Value: new(pb.KeyCopies)},
	RepeatedStarts:  {Name: "repeated-starts", Parts: "nu"},
	RoomKeepers:     {Name: "room-keepers", Parts: "nnn", Value: new(pb.Grace)},
	SparedHolds:     {Name: "spared-holds", Parts: "nnuu", Value: new(pb.Grace)},
	heirs:           {Name: "heirs", Parts: "nn"},
	Vacancies:       {Name: "vacancy-retries", Parts: "nuu"},
	Updates:         {Name: "updates", Parts: "nnnn", Value: new(pb.Update)},
	OldSignalKeys:   {Name: "old-signal-keys", Parts: "nuuu", Value: new(pb.OldSignalKey)},
})
