package kv

import (
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Schemas describes the view's tables.
var Schemas = state.Schemas{
	Values:     {Name: "keys", Parts: "nn", Value: new(viewpb.KeyWrite)},
	ChangeLogs: {Name: "change-logs", Parts: "n", Value: new(viewpb.ChangeLog)},
	changes:    {Name: "changes", Parts: "nun", Value: new(viewpb.KeyWrite)},
}
