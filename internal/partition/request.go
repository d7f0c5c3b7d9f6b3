package partition

import (
	"container/list"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/view"
	"keelson.dev/keelson/internal/view/state"
)

// Caller is where calls come from, usually one connection.
type Caller interface {
	// Answer gets all of one Advance's answers at once. It must not block or keep the slice.
	Answer([]*api.Answer)
}

// Request is a call that has been decoded and checked.
type Request struct {
	caller Caller
	tag    uint64
	// body is a command or a relay batch as it goes into the log.
	body []byte
	// format is the oldest that has all which the command uses.
	format uint32

	// At most one of these is set. With none, the request withdraws the parked one with its tag.
	command *api.Command
	query   *api.Query
	relayed bool
	cut     *api.CutOrder
	refusal *api.Error

	// busy is set on a read that only asks whether its key is.
	busy bool
	// For a query that browses: its answer so far, and reads.answered when it joined the line.
	draft          *view.Draft
	answeredBefore int
	// arrivals are those of a relay batch, and reply is that of a step, while it is held back.
	arrivals []view.Arrival
	reply    []byte

	queuedAt, deadline time.Duration
	// Where it stands in the queue.
	line   lineName
	number uint64

	// Where it is parked.
	topic  state.Topic
	inLine *list.Element
	inHeap int

	// For a poll: how much work it would take, and a hash that is equal for polls after the same work.
	limit int
	wants uint64
	// sum is a hash of a poll's body, which its copies share.
	sum uint64
}

var (
	commandShape = format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())
	queryShape   = format.ShapeOf(new(api.Query).ProtoReflect().Descriptor())
)

// Decode needs no partition, so that connections can do this work beside its loop.
func Decode(caller Caller, call *api.Call) *Request {
	r := &Request{caller: caller, tag: call.Tag}
	switch {
	case len(call.Command) > api.MaxCommandBytes:
		r.refusal = api.Errorf(api.Code_CODE_TOO_LARGE, "the command has %d bytes, and the limit is %d",
			len(call.Command), api.MaxCommandBytes)
	case len(call.Command) > 0:
		command := new(api.Command)
		r.format, r.refusal = decode(call.Command, commandShape, command, call)
		if r.refusal == nil {
			r.command, r.body, r.line = command, call.Command, lineOf(command)
		}
	case len(call.Query) > 0:
		query := new(api.Query)
		_, r.refusal = decode(call.Query, queryShape, query, call)
		if r.refusal == nil {
			r.query = query
		}
	case len(call.Relay) > 0:
		r.relayed, r.body, r.line, r.arrivals = true, call.Relay, runsLine, view.Arrivals(call.Relay)
	case len(call.Cut) > 0:
		r.cut = new(api.CutOrder)
		if err := r.cut.UnmarshalVT(call.Cut); err != nil {
			r.refusal = api.Errorf(api.Code_CODE_INVALID, "the order cannot be decoded: %v", err)
		}
	}
	return r
}

// decode judges rights on the very message that will be acted on, so no way of encoding one gets past it.
func decode(data []byte, shape *format.Shape, body interface {
	proto.Message
	UnmarshalVTUnsafe([]byte) error
	Check() *api.Error
	Permitted(*api.Grant) *api.Error
	GetNamespace() string
}, call *api.Call) (needs uint32, refusal *api.Error) {
	if refusal := api.CheckFields(data, body); refusal != nil {
		return 0, refusal
	}
	if err := body.UnmarshalVTUnsafe(data); err != nil {
		return 0, api.Errorf(api.Code_CODE_INVALID, "the request cannot be decoded: %v", err)
	}
	// A gateway keeps clients from the directory's slot. But a command without a route can be sent to any.
	if body.GetNamespace() == api.DirectoryNamespace && call.Slot != api.DirectorySlot {
		return 0, api.Errorf(api.Code_CODE_INVALID, "the namespace %q is the cluster's own", api.DirectoryNamespace)
	}
	if refusal := body.Permitted(call.Grant); refusal != nil {
		return 0, refusal
	}
	needs, err := shape.Needs(data)
	if err != nil {
		return 0, api.Errorf(api.Code_CODE_INVALID, "the request uses something that this node does not know, "+
			"so the client may be newer than the cluster: %v", err)
	}
	return needs, body.Check()
}

func waitOf(ms uint32) time.Duration {
	return min(time.Duration(ms)*time.Millisecond, api.MaxWait)
}

// outbox gathers the answers of one Advance, so that each caller gets them in one write.
type outbox struct {
	partition uint32
	callers   []Caller
	answers   map[Caller][]*api.Answer
}

func (o *outbox) add(r *Request, answer *api.Answer) {
	if o.answers == nil {
		o.answers = map[Caller][]*api.Answer{}
	}
	answer.Tag, answer.Partition = r.tag, o.partition
	earlier := o.answers[r.caller]
	if earlier == nil {
		o.callers = append(o.callers, r.caller)
	}
	o.answers[r.caller] = append(earlier, answer)
}

func (o *outbox) flush() {
	for _, caller := range o.callers {
		caller.Answer(o.answers[caller])
	}
	clear(o.answers)
	clear(o.callers)
	o.callers = o.callers[:0]
}
