package limit

import (
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Schemas describes the view's tables.
var Schemas = ready.WithLines(lines, "gate", state.Schemas{
	rules:     {Name: "limits", Parts: "nnn", Value: new(viewpb.Rule)},
	versions:  {Name: "limit-versions", Parts: "n"},
	sent:      {Name: "limit-messages-sent", Parts: "uu", Value: new(count)},
	received:  {Name: "limit-messages-received", Parts: "uu", Value: new(count)},
	lastGap:   {Name: "limit-gap"},
	RollCalls: {Name: "roll-call", Parts: "n", Value: new(viewpb.LastRollCall)},
	Gates:     {Name: "gates", Parts: "nnn", Value: new(viewpb.Gate)},
	asks:      {Name: "asks", Parts: "nu", Value: new(viewpb.LimitMessage_Ask)},
	Reviews:   {Name: "reviews", Parts: "nu"},
	Reminders: {Name: "reminders", Parts: "nuu"},
	idlers:    {Name: "idle-permits", Parts: "nnnuu", Value: new(viewpb.Asker)},
	Retries:   {Name: "ask-retries", Parts: "n"},
})
