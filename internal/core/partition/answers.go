package partition

import (
	"slices"

	"keelson.dev/keelson/api"
)

// Caller is where calls come from, usually one connection.
type Caller interface {
	// Answer gets all the answers to one entry, or to one round of reads, at once. It must not block, or keep the slice or its answers.
	Answer([]*api.Answer)
}

// ReplyRoom bounds the large replies to reads that all of a node's partitions are making, and that no gateway counts yet.
type ReplyRoom interface {
	// Take does not wait. If it succeeds, Give must follow.
	Take(bytes int) bool
	Give(bytes int)
}

// LimitRepliesWith sets the ReplyRoom. Without one, only each round of reads is bounded.
func (p *Partition) LimitRepliesWith(room ReplyRoom) { p.replyRoom = room }

// answers gathers answers, so that each caller gets them in one write.
type answers struct {
	partition uint32
	callers   []callerAnswers
	// places finds each in callers, and last is the place of the latest answer.
	places map[Caller]int
	last   int
	// spare answers have been sent.
	spare []*api.Answer
}

type callerAnswers struct {
	caller Caller
	list   []*api.Answer
}

// Between flushes, a partition keeps so many answers, and the lists of so many callers.
const keptAnswers, keptLists = 512, 4

// add copies the answer.
func (a *answers) add(r *Request, answer *api.Answer) {
	a.addFor(callerTag{r.caller, r.tag}, answer)
	for _, twin := range r.twins {
		a.addFor(twin, answer)
	}
}

func (a *answers) addFor(r callerTag, answer *api.Answer) {
	if len(a.spare) == 0 {
		a.spare = append(a.spare, new(api.Answer))
	}
	own := a.spare[len(a.spare)-1]
	a.spare = a.spare[:len(a.spare)-1]
	own.Tag, own.Partition, own.Digest = r.tag, a.partition, answer.Digest
	own.Reply, own.Index, own.Term, own.TimeMs, own.Behind = answer.Reply, answer.Index, answer.Term, answer.TimeMs, answer.Behind
	to := a.of(r.caller)
	to.list = append(to.list, own)
}

func (a *answers) of(caller Caller) *callerAnswers {
	if a.last < len(a.callers) && a.callers[a.last].caller == caller {
		return &a.callers[a.last]
	}
	if a.places == nil {
		a.places = map[Caller]int{}
	}
	var known bool
	if a.last, known = a.places[caller]; !known {
		a.last = len(a.callers)
		a.callers = slices.Grow(a.callers, 1)[:a.last+1]
		a.places[caller], a.callers[a.last].caller = a.last, caller
	}
	return &a.callers[a.last]
}

func (a *answers) flush() {
	for i, to := range a.callers {
		to.caller.Answer(to.list)
		for _, answer := range to.list[:min(len(to.list), keptAnswers-len(a.spare))] {
			*answer = api.Answer{}
			a.spare = append(a.spare, answer)
		}
		a.callers[i] = callerAnswers{}
		if i < keptLists && len(to.list) <= keptAnswers {
			clear(to.list)
			a.callers[i].list = to.list[:0]
		}
	}
	clear(a.places)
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
	// errNoRoomForRead is for a query.
	errNoRoomForRead = api.Errorf(api.Code_CODE_OVERLOADED, "the node has too many large replies to make at once: try again")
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
