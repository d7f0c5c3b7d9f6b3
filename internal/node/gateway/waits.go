package gateway

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
)

// refusedWaitBytes is about what a wait takes until its refusal is sent, with its share of the timer.
const refusedWaitBytes = 32

var (
	commandWait  = new(api.Command).ProtoReflect().Descriptor().Fields().ByName("wait_ms").Number()
	tooManyWaits = api.Errorf(api.Code_CODE_OVERLOADED, "the node has no memory for more requests that wait: try again").Encoded()
)

// countingWaits gives the client whose waits must be counted, or nil.
func countingWaits(from Sender) *served {
	if client, ok := from.(*served); ok && client.Memory != nil && client.Memory.CountsWaits() {
		return client
	}
	return nil
}

// mayWait is false of claims. They are few, and others may be waiting for their runs.
func (p *pending) mayWait() bool {
	if p.kind == queryBody {
		return rawField(p.body, queryWait, protowire.VarintType) != nil
	}
	return p.abandonOnClose && rawField(p.body, commandWait, protowire.VarintType) != nil
}

// admitWait reports false for a call that waits, if its client has no room for another. s may be nil.
// Such a call is passed on as surplus, since it may not have to wait.
func (s *served) admitWait(p *pending) bool {
	if s == nil || !p.mayWait() {
		return true
	}
	p.counted = s.Memory.BeginWait(costOf(p.weight))
	return p.counted
}

// endWait is for a call that leaves its route.
func (p *pending) endWait() {
	if p.counted {
		p.counted = false
		p.from.(*served).Memory.EndWait(costOf(p.weight))
	}
}

// isBareRefusal is true of an answer that says no more than tooManyWaits does.
func isBareRefusal(answer *api.Answer) bool {
	if !isOverloaded(answer) || answer.Resent || answer.Withheld != 0 {
		return false
	}
	var reply api.Reply
	return reply.UnmarshalVTUnsafe(answer.Reply) == nil && !reply.Error.GetOutcomeUnknown() && !reply.Error.GetDiskFull()
}

// refuseWaits delays like delayRefusals. It keeps only the tags, or the refusals would take the room that their calls were denied.
func (s *served) refuseWaits(waits []pending) {
	tags, cost := make([]uint64, len(waits)), 0
	for i, p := range waits {
		tags[i], cost = p.tag, cost+costOf(p.weight)
	}
	delay := refusalDelay(s.unanswered.Add(-int64(cost)))
	s.release(cost - len(tags)*refusedWaitBytes)
	time.AfterFunc(delay, func() {
		answers := make([]*api.Answer, len(tags))
		for i, tag := range tags {
			answers[i] = &api.Answer{Tag: tag, Reply: tooManyWaits}
		}
		s.release(len(tags) * refusedWaitBytes)
		s.send(answers, true)
	})
}
