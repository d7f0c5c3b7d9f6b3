package partition

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// The reply to a step that was sent to another partition says only that the step is open. So the
// leader holds it back, and adds the event as soon as that arrives from the other partition, which has
// committed it. The worker goes on after two commits and one request, and since the batch with that
// event is already in the queue, its next step is logged behind it.
//
// Nothing here is needed for a right answer. After a refusal, after any other news of the run, or
// after remoteStepPatience, the reply leaves as it is, and the worker asks the views.

// holdBack reports false if the reply should be sent now. Those who have sent twins have waited long enough.
func (l *leader) holdBack(r *Request, reply []byte, topic state.Topic) bool {
	if topic == 0 || len(r.twins) > 0 || l.remoteSteps.len() >= parkedRequests {
		return false
	}
	r.reply, r.topic = reply, topic
	now := l.host.Mono()
	r.deadline = now + min(remoteStepPatience+remoteStepFactor*(now-r.since), maxRemoteStepPatience)
	l.remoteSteps.park(r)
	return true
}

// releaseArrived answers the steps whose outcomes are in a batch that has just been queued.
func (l *leader) releaseArrived(batch *Request) {
	var room [1]*Request // spares the usual case an allocation
	for _, arrival := range batch.arrivals {
		concerned := func(r *Request) bool { return arrival.Concerns(r.command.Step) }
		for _, r := range l.remoteSteps.take(room[:0], arrival.Topic, concerned) {
			l.release(r, arrival.Event)
		}
	}
}

func (l *leader) releaseWoken(topic state.Topic) {
	for _, r := range l.remoteSteps.take(nil, topic, every) {
		l.release(r, nil)
	}
}

func (l *leader) releaseOverdue() {
	now := l.host.Mono()
	for r := l.remoteSteps.takeOverdue(now); r != nil; r = l.remoteSteps.takeOverdue(now) {
		l.release(r, nil)
	}
}

func (l *leader) release(r *Request, event *api.Event) {
	var reply api.Reply
	if event != nil && reply.UnmarshalVTUnsafe(r.reply) == nil && reply.GetStep() != nil {
		reply.GetStep().Event = event
		r.reply = api.Encode(&reply)
	}
	l.out.add(r, &api.Answer{Reply: r.reply, Index: l.ShownIndex()})
}
