package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/queue"
	"keelson.dev/keelson/internal/view/relay"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A remote step takes three entries. Home opens the step and sends the request. The site applies it
// or refuses it, and sends the outcome in the same entry. Home records the outcome. After the first,
// nothing can stop the other two, and so whatever would end the run waits for them.
//
// A message for a slot of this partition is handled at once. All messages for one slot go the same
// way, so they stay in order.

// Deliver handles a message from another partition.
func Deliver(tx *state.Tx, body []byte, execute Executor) {
	message := state.Borrow[pb.Message](tx)
	if err := message.UnmarshalVTUnsafe(body); err != nil {
		panic(err)
	}
	tx.Origin = message.Origin
	switch kind := message.Kind.(type) {
	case *pb.Message_Request:
		serve(tx, kind.Request, execute)
	case *pb.Message_Outcome:
		settle(tx, kind.Outcome, execute)
	case *pb.Message_Sent:
		applySent(tx, kind.Sent, execute)
	case *pb.Message_Notice:
		hear(tx, kind.Notice, message.Origin)
	}
}

func (r *run) sendRequest(site uint32, request *pb.Request) {
	o := r.open(request.Step)
	o.Step.Remote, o.ReservedBytes = true, uint32(eventBytes(request.Step)+recordBytes(request.Effects))
	message := state.Borrow[pb.Message](r.tx)
	message.Origin, message.Kind = r.origin(request.Step.Place), &pb.Message_Request{Request: request}
	relay.Send(r.tx, site, r.tx.Encode(message))
}

func serve(tx *state.Tx, request *pb.Request, execute Executor) {
	outcome := state.Borrow[pb.Outcome](tx)
	outcome.Step = request.Step
	outcome.Refusal = tx.Atomically(func() (err *api.Error) {
		outcome.Records, err = applyAtSite(tx, request, execute)
		return err
	})
	if outcome.Refusal != nil {
		outcome.Step = &api.Step{Hold: request.Step.Hold, Place: request.Step.Place}
		outcome.OpenAtSite = beginVisit(tx, request, outcome)
	}
	sendHome(tx, outcome, execute)
}

func sendHome(tx *state.Tx, outcome *pb.Outcome, execute Executor) {
	if home := api.NameSlot(tx.Namespace, outcome.Step.Hold.RunId); tx.Owns(home) {
		settle(tx, outcome, execute)
	} else {
		message := state.Borrow[pb.Message](tx)
		message.Kind = &pb.Message_Outcome{Outcome: outcome}
		relay.Send(tx, home, tx.Encode(message))
	}
}

// settle needs no hold: the step was accepted when it was sent.
func settle(tx *state.Tx, outcome *pb.Outcome, execute Executor) {
	r := load(tx, outcome.Step.Hold.RunId)
	o := r.openAt(outcome.Step.Place)
	if !o.GetStep().GetRemote() {
		panic("run " + r.id + " has no step out at " + placeName(outcome.Step.Place))
	}
	r.tell()
	if outcome.Refusal == nil {
		r.succeed(outcome.Step, outcome.Records, execute)
		return
	}
	if o.Refusal = outcome.Refusal; !outcome.OpenAtSite {
		o.Step.Remote, o.ReservedBytes = false, 0
	}
	r.save()
}

func sendEffect(tx *state.Tx, effect *api.Effect, origin []byte, execute Executor) {
	if slot := api.RouteSlot(tx.Namespace, effect.Route()); !tx.Owns(slot) {
		relay.Send(tx, slot, api.Encode(&pb.Message{Origin: origin, Kind: &pb.Message_Sent{Sent: effect}}))
		return
	}
	tx.Origin = origin
	applySent(tx, effect, execute)
}

// applySent has nobody to refuse to, since the sender's step is already recorded. So a signal is
// kept whatever else its run has unread, and an effect that fails all the same, such as an add to a
// key that holds no number, is put where an operator can find it.
func applySent(tx *state.Tx, effect *api.Effect, execute Executor) {
	if signal := effect.GetSignal(); signal != nil {
		load(tx, signal.RunId).signal(signal)
		return
	}
	if _, err := execute(tx, nil, []*api.Effect{effect}); err != nil {
		queue.PushDead(tx, &api.Push{Queue: api.UndeliveredQueue, Route: effect.Route(), Payload: api.Encode(effect)}, err.Message)
	}
}
