package oracle

import (
	"maps"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/kv"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/limit"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/queue"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/stream"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/workflow"
)

// Schemas describes every table. The two rows of Meta each have a type of their own.
func Schemas() state.Schemas {
	all := state.Schemas{
		state.Meta:            {Name: "meta", Parts: "n"},
		state.Deadlines:       {Name: "deadlines", Parts: "uuk"},
		state.LeaseEnds:       {Name: "lease-ends", Parts: "uk"},
		state.Chores:          {Name: "chores", Parts: "uk"},
		state.LocalChores:     {Name: "local-chores", Parts: "uk"},
		state.Sessions:        {Name: "sessions", Parts: "ns", Value: new(viewpb.Session)},
		state.Replies:         {Name: "replies", Parts: "nsu", Value: new(api.Reply)},
		state.IdempotencyKeys: {Name: "idempotency-keys", Parts: "nnn", Value: new(viewpb.IdempotencyRecord)},
		state.Outbox:          {Name: "outbox", Parts: "u", Value: new(viewpb.RelayMessage)},
		state.Inbox:           {Name: "inbox", Parts: "uu"},
		state.Backlogs:        {Name: "backlogs", Parts: "n"},
		state.Census:          {Name: "census", Parts: "nun"},
	}
	for _, schemas := range []state.Schemas{kv.Schemas, stream.Schemas, queue.Schemas, workflow.Schemas, limit.Schemas} {
		maps.Copy(all, schemas)
	}
	return all
}
