package stream

import (
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Schemas describes the view's tables.
var Schemas = state.Schemas{
	Heads:    {Name: "streams", Parts: "nn", Value: new(viewpb.StreamHead)},
	records:  {Name: "records", Parts: "nnu", Value: new(viewpb.StreamRecord)},
	Defaults: {Name: "stream-defaults", Parts: "n", Value: new(viewpb.StreamDefaults)},
	Groups:   {Name: "groups", Parts: "nn", Value: new(viewpb.Group)},
}

var _ = state.Dropped(Heads, records)
