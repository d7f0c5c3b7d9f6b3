package workflow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/flat"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A remote step takes three entries. Home opens the step and sends the request. The site applies it
// or refuses it, and sends the outcome in the same entry. Home records the outcome. After the first,
// nothing can stop the other two, and so whatever would end the run waits for them.
//
// So the event is final after the second, and the worker may be told of it then: see PeekOutcome. If its
// next step reaches home before the outcome does, it is too early. The worker then waits with AwaitStep, and sends it again.
//
// A message for a slot of this partition is handled at once, unless the entry should leave it to a later one.
// relay.Direct decides that, and keeps the messages for one slot in order.

// DecodeMessage takes a malformed message for a bug.
func DecodeMessage(tx *state.Tx, body []byte) *pb.Message {
	message, err := tx.Decoder.Message(body)
	if err != nil {
		panic(err)
	}
	return message
}

// Deliver handles a message from another partition.
func Deliver(tx *state.Tx, message *pb.Message, execute Executor) {
	tx.Origin, tx.Trace = message.Origin, message.Trace
	tx.Repetition = state.Either(message.Repetition, tx.RepetitionAt(message.SentMs))
	switch kind := message.Kind.(type) {
	case *pb.Message_Request:
		serveRequest(tx, kind.Request, tx.Now-cmp.Or(message.SentMs, tx.Now), execute)
	case *pb.Message_Outcome:
		takeOutcome(tx, kind.Outcome, execute)
	case *pb.Message_Sent:
		applySent(tx, kind.Sent, execute)
	case *pb.Message_Notice:
		kind.Notice.Repetition = state.Either(kind.Notice.Repetition, tx.Repetition)
		sendNotice(tx, takeNotice(tx, kind.Notice, message.Origin)...)
	case *pb.Message_Probe:
		passProbe(tx, kind.Probe, execute)
	case *pb.Message_Vacated:
		queue.Vacate(tx, kind.Vacated)
	case *pb.Message_Bulk:
		takeBulkOrder(tx, kind.Bulk)
	case *pb.Message_Recheck:
		restartRecheck(tx)
		limit.Probe(tx)
		askToRecheck(tx, tx.Config().SlotEnd)
	}
}

// send gives the relay a message for the partition that has a slot.
func send(tx *state.Tx, slot uint32, message *pb.Message) {
	relay.Send(tx, viewpb.RelayMessage_VIEW_WORKFLOW, slot, tx.Encode(message))
}

// post is send for a message that would have been handled at once if relay.Direct had allowed it.
func post(tx *state.Tx, slot uint32, message *pb.Message) {
	relay.Post(tx, viewpb.RelayMessage_VIEW_WORKFLOW, slot, tx.Encode(message))
}

// tooEarly is the answer to a step that has overtaken the outcome of the one before. It must not be changed.
var tooEarly = &api.StepOutcome{TooEarly: true}

// isTooEarly tells whether a step at a place that is not yet written must wait for the outcome of one that is out.
func (r *run) isTooEarly(place *api.Place) bool {
	return slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Remote && r.mayFollow(place, o) })
}

// mayFollow tells whether a place that is not yet written may come after an open step. It does if the step is in a
// branch that began at the place. And if the place is not next, any open step may be the one before it.
func (r *run) mayFollow(place *api.Place, o *pb.Open) bool {
	return strings.HasPrefix(o.Step.Place.Branch, innerPrefix(place)) || !r.isNext(place.Branch, place.Number)
}

// sendRequest opens a step at home, and sends it to its site.
func (r *run) sendRequest(site uint32, request *pb.Request) *api.StepOutcome {
	step := request.Step
	o := r.open(step)
	o.Step.Remote, o.Site, o.Request = true, site, r.tx.Last()
	o.Recovered = r.tx.Config().Recovered
	if i := r.refusalAt(step.Place); i >= 0 {
		request.RefusedUnder = new(r.RefusedPlaces[i].Recovered)
	}
	request.Number, request.Recovered, request.Vouch = o.Request, o.Recovered, r.tx.VouchAt(site)
	reserve(o, request)
	message := state.Borrow[pb.Message](r.tx)
	message.Origin, request.StartedBefore = r.stepOrigin(step, site)
	message.Trace, message.Repetition, message.SentMs = r.Trace, r.repetition(step.Kind, step.Place), r.tx.Now
	message.Kind = state.Lend(r.tx, pb.Message_Request{Request: request})
	send(r.tx, site, message)
	outcome := r.leaveOpen(step)
	outcome.OpenAtSite = step.OpenAt != ""
	if !outcome.OpenAtSite {
		r.tx.Awaited = stepTopic(r.tx.Namespace, r.id)
	}
	return outcome
}

// spareBytes are kept for a branch's event on top of what it seems to need.
const spareBytes = 4 << 10

// reserve keeps room in the history for a step that goes out. Home cannot know what a pop will take, or what
// a later attempt in a visit will bring. The main line is out alone, and may use all that there is. Branches
// are out side by side, so each may use only what is kept for it. If that is too little, it is tried again.
func reserve(o *pb.Open, request *pb.Request) {
	own := uint32(eventBytes(request.Step))
	o.ReservedBytes = own + uint32(api.RecordBytes(request.Effects))
	if request.Step.Place.Branch != "" {
		request.Room = min(request.Room, max(o.ReservedBytes, o.NeededBytes)+spareBytes-own)
		o.ReservedBytes = own + request.Room
	}
}

// mayReserveMore is false once a step has been given less than it was known to need.
func mayReserveMore(o *pb.Open) bool {
	return o.Step.Place.Branch != "" && o.ReservedBytes >= o.NeededBytes
}

var errTooLittleReserved = api.Errorf(api.Code_CODE_CONFLICT, "the step needs more room in the history than was kept for it")

// serveRequest is the site's part. A request that asks for it, or loses a conflict on a key, begins a visit.
func serveRequest(tx *state.Tx, request *pb.Request, lagMs int64, execute Executor) {
	if mustSkip(tx, request) {
		skipRequest(tx, request, execute)
		return
	}
	if route := request.Step.OpenAt; route != "" {
		beginVisit(tx, request, api.RouteSlot(tx.Namespace, route), askedVisitMs(lagMs))
		return
	}
	outcome := attemptRequest(tx, request, execute)
	if lost := outcome.Refusal.GetCurrent(); lost != nil && outcome.Refusal.Code == api.Code_CODE_CONFLICT && len(request.Conditions) > 0 {
		beginVisit(tx, request, api.NameSlot(tx.Namespace, lost.Key), visitMs)
		tx.Contended = append(tx.Contended, state.KeyName{Namespace: strings.Clone(tx.Namespace), Key: strings.Clone(lost.Key)})
		outcome.OpenAtSite = true
	}
	sendHome(tx, outcome, execute)
}

// attemptRequest applies a request, or else changes nothing.
func attemptRequest(tx *state.Tx, request *pb.Request, execute Executor) *pb.Outcome {
	outcome := state.Borrow[pb.Outcome](tx)
	step := state.Borrow[api.Step](tx)
	outcome.Step, step.Hold, step.Place = step, request.Step.Hold, request.Step.Place
	outcome.Request = request.Number
	outcome.Refusal = tx.Atomically(func() (err *api.Error) {
		outcome.Event, outcome.ExcessBytes, err = applyAtSite(tx, request, execute)
		return err
	})
	noteRefusedStarts(tx)
	if bindRefusal(tx, outcome.Refusal); outcome.Refusal == nil {
		step.Sent, outcome.StartMarks = request.Step.Sent, marksAtSite(tx, request)
	} else if current := outcome.Refusal.Current; current != nil {
		// Home keeps a refusal in the run's row, for each of hundreds of branches. A worker needs only the key's name.
		current.Value = nil
	}
	return outcome
}

// PeekOutcome reads a message that is on its way into home's log. If it is a step's outcome, it gives
// that, and the topic that the step was awaited on when it was sent.
func PeekOutcome(d *flat.Decoder, namespace string, body []byte) (*pb.Outcome, state.Topic) {
	// An outcome has no origin in front of it, so other messages need not be decoded.
	const outcomeTag = 3<<3 | 2
	if len(body) == 0 || body[0] != outcomeTag {
		return nil, 0
	}
	message, err := d.Message(body)
	if err != nil {
		return nil, 0
	}
	outcome := message.GetOutcome()
	return outcome, stepTopic(namespace, outcome.GetStep().GetHold().GetRunId())
}

func sendHome(tx *state.Tx, outcome *pb.Outcome, execute Executor) {
	if home := api.NameSlot(tx.Namespace, outcome.Step.Hold.RunId); tx.Owns(home) {
		takeOutcome(tx, outcome, execute)
	} else {
		message := state.Borrow[pb.Message](tx)
		message.Kind = state.Lend(tx, pb.Message_Outcome{Outcome: outcome})
		send(tx, home, message)
	}
}

// takeOutcome is home's last part. It needs no hold: the step was accepted when it was sent.
func takeOutcome(tx *state.Tx, outcome *pb.Outcome, execute Executor) {
	r := load(tx, outcome.Step.Hold.RunId)
	if outcome.Skipped != 0 {
		r.takeSkip(outcome)
		return
	}
	o := r.remoteStepOf(outcome.Step)
	if o == nil {
		r.takeStrayOutcome(outcome)
		return
	}
	if outcome.Request < o.Request { // A recovery has brought back an earlier attempt.
		if outcome.Refusal != nil {
			return
		}
		r.OvertakenRequests = append(r.OvertakenRequests, o.Request)
	}
	r.addNews()
	if outcome.Refusal == nil {
		r.recordSuccess(outcome.Event, outcome.StartMarks, outcome.Step.Sent, execute)
		return
	}
	o.Refusal = outcome.Refusal
	o.Refusal.Message = api.CleanText(o.Refusal.Message) // The run's row must have room for one in each branch.
	r.noteRefusal(o)
	if outcome.ExcessBytes > 0 && mayReserveMore(o) {
		o.Refusal, o.NeededBytes = errTooLittleReserved, o.ReservedBytes+outcome.ExcessBytes
	}
	if !outcome.OpenAtSite {
		o.Step.Remote, o.ReservedBytes = false, 0
	}
	r.save()
}

// remoteStepOf gives the step that is out at a place, or nil if there is none or the run has another holder by now.
func (r *run) remoteStepOf(step *api.Step) *pb.Open {
	if o := r.openAt(step.Place); o.GetStep().GetRemote() && (r.Epoch == 0 || r.Epoch == step.Hold.Epoch) {
		return o
	}
	return nil
}

// sendEffect takes an effect from a step's outbox to its route.
func sendEffect(tx *state.Tx, effect *api.Effect, origin []byte, execute Executor) {
	if slot := api.RouteSlot(tx.Namespace, effect.Route()); !relay.Direct(tx, slot) || kv.UnsureOf(tx, effect) != nil {
		post(tx, slot, &pb.Message{Origin: origin, Trace: tx.Trace, Repetition: tx.Repetition, SentMs: tx.Now, Kind: &pb.Message_Sent{Sent: effect}})
		return
	}
	tx.Origin = origin
	applySent(tx, effect, execute)
}

// applySent has nobody to refuse to, since the sender's step is already recorded. So a signal is
// kept whatever else its run has unread, and an effect that fails all the same becomes a dead letter.
func applySent(tx *state.Tx, effect *api.Effect, execute Executor) {
	switch kind := effect.Kind.(type) {
	case *api.Effect_Signal:
		err := checkUnbound(tx, kind.Signal)
		if err == nil {
			r, signal := readerOf(tx, kind.Signal)
			_, err = deliverTo(r, signal, kind.Signal)
		}
		if err == nil {
			return
		}
		reason := api.Undelivered_REASON_ID_TAKEN
		switch err.Code {
		case api.Code_CODE_RUN_ENDED, api.Code_CODE_NOT_FOUND:
			reason = api.Undelivered_REASON_RUN_ENDED
		case api.Code_CODE_IDEMPOTENCY_MISMATCH:
			reason = api.Undelivered_REASON_FAILED
		}
		undeliveredSignal(tx, addresseeOf(tx, kind.Signal), kind.Signal, reason, err.Message)
	case *api.Effect_Start:
		takeNotice(tx, &pb.Notice{RunId: kind.Start.RunId, Kind: &pb.Notice_Start{Start: kind.Start}, Repetition: tx.Repetition}, tx.Origin)
	default:
		if _, err := execute(tx, api.EntryItem_KIND_SENT_WRITE, nil, []*api.Effect{effect}); err != nil {
			undeliveredEffect(tx, effect, err)
		}
	}
}

// DeadLetter is for a message that could not be handled. It makes a dead letter of a write or a start, and
// sees to it that no run waits for ever for what the message should have led to.
func DeadLetter(tx *state.Tx, body []byte, why *api.Error) {
	var message pb.Message
	if message.UnmarshalVTUnsafe(body) != nil {
		return
	}
	tx.Origin = message.Origin
	switch kind := message.Kind.(type) {
	case *pb.Message_Request:
		failRequest(tx, kind.Request, why)
	case *pb.Message_Outcome:
		load(tx, kind.Outcome.Step.Hold.RunId).dropOutcome(kind.Outcome)
	case *pb.Message_Sent:
		undeliveredEffect(tx, kind.Sent, why)
	case *pb.Message_Vacated:
		vacateLater(tx, kind.Vacated)
	case *pb.Message_Notice:
		notice := kind.Notice
		if start := notice.GetStart(); start != nil {
			undeliveredEffect(tx, &api.Effect{Kind: &api.Effect_Start{Start: start}}, why)
			limit.Return(tx, notice.Permits)
			vacate(tx, notice.OrderPlace)
			declineMembership(tx, notice)
		}
		if notice.GetLeft() {
			sendNotice(tx, takeLeft(tx, notice.Membership)...)
		}
		if notice.Follower != nil && (notice.GetStart() != nil || notice.GetFollow() || notice.GetEnded() != nil) {
			refuseFollower(tx, notice.RunId, notice.Follower, why)
		}
	}
}

// failRequest fails a step of which nothing has been applied, as if its effects had met a bug. Such an outcome sends nothing.
func failRequest(tx *state.Tx, request *pb.Request, why *api.Error) {
	if mustSkip(tx, request) {
		skipRequest(tx, request, nil)
		return
	}
	event := newEvent(tx, request.Step)
	event.TimeMs, event.Result, event.Failure = tx.Now, nil, why.AsFailure()
	sendHome(tx, &pb.Outcome{Step: &api.Step{Hold: request.Step.Hold, Place: request.Step.Place}, Request: request.Number, Event: event}, nil)
}

// dropOutcome closes a step whose outcome cannot be recorded, and pauses the run if the step has succeeded.
func (r *run) dropOutcome(outcome *pb.Outcome) {
	o := r.remoteStepOf(outcome.Step)
	if o == nil || outcome.OpenAtSite {
		return
	}
	if outcome.Event != nil && r.Ending.GetStatus() != api.RunStatus_RUN_STATUS_TERMINATED {
		// This comes first, since format 9 keeps only the first reason for a pause.
		r.pause(overEffectsInDoubt, failure(api.Failure_KIND_REFUSED, fmt.Sprintf("step %q has been decided in another partition, but the message that says so "+
			"was refused or met a bug: resume the run to do the step again, perhaps for the second time, or terminate it", o.Step.Name)))
	}
	if max(outcome.Request, outcome.Skipped) >= o.Request { // After an earlier attempt's outcome, the present one's is still to come.
		r.closeAsLost(o, false)
	}
	r.save()
}

func undeliveredEffect(tx *state.Tx, effect *api.Effect, why *api.Error) {
	what, payload := &api.Undelivered{Reason: api.Undelivered_REASON_FAILED}, []byte(nil)
	what.Kind, what.Target = effect.Describe()
	switch kind := effect.Kind.(type) {
	case *api.Effect_Signal:
		what.Uid, what.Signal, what.SignalKey, payload = kind.Signal.Uid, kind.Signal.Name, kind.Signal.Key, kind.Signal.Payload
	case *api.Effect_Start:
		what.Workflow, payload = kind.Start.Workflow, kind.Start.Input
	default:
		payload = api.Encode(effect)
	}
	queue.PushUndelivered(tx, effect.Route(), what, payload, why.Message)
}
