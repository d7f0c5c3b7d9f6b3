package kv

import (
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// Schemas describes the view's tables.
var Schemas = state.Schemas{
	Values:     {Name: "keys", Parts: "nn", Value: new(viewpb.KeyWrite)},
	ChangeLogs: {Name: "change-logs", Parts: "n", Value: new(viewpb.ChangeLog)},
	changes:    {Name: "changes", Parts: "nun", Value: new(viewpb.KeyWrite)},
}
