package driver

import "keelson.dev/keelson/api"

// StepReply is memory into which the reply to a step is decoded, so that a worker need not allocate its five messages
// anew for each step. It takes one reply, which is valid until the StepReply is overwritten. Later replies are allocated.
type StepReply struct {
	taken   bool
	reply   api.Reply
	kind    api.Reply_Step
	outcome api.StepOutcome
	event   api.Event
	place   api.Place
}

// decode may be called on nil.
func (r *StepReply) decode(data []byte) (*api.Reply, error) {
	if r == nil || r.taken {
		reply := new(api.Reply)
		return reply, reply.UnmarshalVT(data)
	}
	// Decoding fills in the messages that are there already.
	r.taken, r.reply.Kind, r.kind.Step, r.outcome.Event, r.event.Place = true, &r.kind, &r.outcome, &r.event, &r.place
	empty := r.event.SizeVT()
	err := r.reply.UnmarshalVT(data)
	if r.event.SizeVT() == empty {
		r.outcome.Event = nil
	}
	return &r.reply, err
}
