package partition

import (
	"keelson.dev/keelson/api"
)

// Caller is where calls come from, usually one connection.
type Caller interface {
	// Answer gets all the answers to one entry, or to one round of reads, at once. It must not block or keep the slice.
	Answer([]*api.Answer)
}

// answers gathers answers, so that each caller gets them in one write.
type answers struct {
	partition uint32
	callers   []Caller
	byCaller  map[Caller][]*api.Answer
}

func (a *answers) add(r *Request, answer *api.Answer) {
	a.addFor(callerTag{r.caller, r.tag}, answer)
	for _, twin := range r.twins {
		a.addFor(twin, &api.Answer{Reply: answer.Reply, Index: answer.Index})
	}
}

func (a *answers) addFor(r callerTag, answer *api.Answer) {
	if a.byCaller == nil {
		a.byCaller = map[Caller][]*api.Answer{}
	}
	answer.Tag, answer.Partition = r.tag, a.partition
	earlier := a.byCaller[r.caller]
	if earlier == nil {
		a.callers = append(a.callers, r.caller)
	}
	a.byCaller[r.caller] = append(earlier, answer)
}

func (a *answers) flush() {
	for _, caller := range a.callers {
		caller.Answer(a.byCaller[caller])
	}
	clear(a.byCaller)
	clear(a.callers)
	a.callers = a.callers[:0]
}

// ShownIndex is the applied index as clients are told it, and as they ask for it. A vouch can take the log's own index
// back, but never this. So a client that has seen lost entries is still answered, and once it has heard from the
// new history, no replica of the lost one is new enough for it.
func (p *Partition) ShownIndex() uint64 { return p.Applied() + p.views.IndexLeap() }

func (p *Partition) refuse(r *Request, err *api.Error) {
	p.out.add(r, &api.Answer{Reply: err.Encoded()})
}

var (
	errNotLeader  = api.Errorf(api.Code_CODE_UNAVAILABLE, "the replica does not lead its partition")
	errOverloaded = api.Errorf(api.Code_CODE_OVERLOADED, "the partition has more requests than it can queue: try again")
	// errNoRoomForReply is for a command that was applied. Its next copy gets the stored reply.
	errNoRoomForReply = &api.Error{
		Code: api.Code_CODE_OVERLOADED, Message: "the partition has too many large replies to make at once: try again", OutcomeUnknown: true,
	}
)

func errTooNew(needed, clusters uint32) *api.Error {
	if needed <= clusters {
		return api.Errorf(api.Code_CODE_UNAVAILABLE, "the partition is about to be raised to format %d, which the command needs", needed)
	}
	refusal := api.Errorf(api.Code_CODE_INVALID,
		"the command uses something of format %d, and the cluster has format %d: see `keelson cluster upgrade`", needed, clusters)
	refusal.NeedsFormat = needed
	return refusal
}
