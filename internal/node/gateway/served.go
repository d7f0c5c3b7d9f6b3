package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/wire/transport"
)

// Memory is one client's account in the budget for all of them.
type Memory interface {
	transport.Meter
	// Fits tells whether TryReserve would succeed.
	Fits(size int) bool
	// FitsAnswer is Fits, but now and then true even if waiting calls have taken all room.
	FitsAnswer(size int) bool
	// ReserveForMany is Reserve for a batch of calls.
	ReserveForMany(ctx context.Context, size int) error
	// Release gives memory back, without counting that as progress by the client.
	Release(size int)
	// While CountsWaits is true, a call that waits needs BeginWait's consent. EndWait undoes that.
	CountsWaits() bool
	BeginWait(size int) bool
	EndWait(size int)
}

// callBytes is about what an unanswered call costs besides its weight, here and at a leader on the same node.
const callBytes = 1 << 10

// costOf is for a call of the weight that weigh gives, and so counts what a leader makes of it by decoding.
func costOf(weight uint32) int { return int(weight) + callBytes }

// memoryPatience is how long a client's calls wait for their memory. Then its connection is closed, and it sends them again.
const memoryPatience = 30 * time.Second

// served is a client while it is connected. It is the Sender of that client's calls.
type served struct {
	Client
	conn   *transport.Conn
	rounds *beat.Rounds
	number uint64
	// unanswered is the cost of its calls. settled is the part of that which the next Answer gives back.
	unanswered, settled atomic.Int64
	// gone is set once its connection has ended.
	gone atomic.Bool

	gateway   *Gateway
	withdrawn withdrawn
}

// reserve waits for the memory to decode and keep the calls in some messages, and returns how much that is.
// Nothing is read from the client meanwhile.
func (s *served) reserve(ctx context.Context, messages [][]byte, mayWait bool) (cost int, err error) {
	for _, message := range messages {
		cost += costOf(uint32(len(message) + framingBytes))
	}
	cost += len(messages) * s.Grant.SizeVT()
	switch {
	case s.Memory == nil:
	case len(messages[0]) > transport.LargeBytes:
		s.Memory.Hold(cost) // It has waited for its buffer, which the connection gives back before it reads again.
	default:
		err = s.await(ctx, cost, mayWait)
	}
	return cost, err
}

func (s *served) await(ctx context.Context, cost int, mayWait bool) error {
	if s.Memory == nil || cost <= 0 {
		return nil
	}
	if !mayWait {
		if s.Memory.Scarce() || !s.Memory.TryReserve(cost) {
			return errMustWait
		}
		return nil
	}
	if !s.Memory.Fits(cost) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, memoryPatience)
		defer cancel()
	}
	return s.Memory.ReserveForMany(ctx, cost)
}

// introduce tells OnNamespace of the first call that names one.
func (s *served) introduce(calls []*api.Call) {
	for i := 0; i < len(calls) && s.OnNamespace != nil; i++ {
		if namespace := NamespaceOf(calls[i]); namespace != "" {
			s.OnNamespace(namespace)
			s.OnNamespace = nil
		}
	}
}

var (
	commandNamespace = new(api.Command).ProtoReflect().Descriptor().Fields().ByName("namespace").Number()
	queryNamespace   = new(api.Query).ProtoReflect().Descriptor().Fields().ByName("namespace").Number()
)

// NamespaceOf decodes nothing else of a call, and gives "" for one that is malformed.
func NamespaceOf(call *api.Call) string {
	body, field := call.Command, commandNamespace
	if len(body) == 0 {
		body, field = call.Query, queryNamespace
	}
	namespace := bytesField(body, field)
	return string(namespace[:min(len(namespace), api.MaxNamespaceBytes)])
}

// bytesField finds one field of an encoded message, or gives nil.
func bytesField(body []byte, field protowire.Number) []byte {
	value, _ := protowire.ConsumeBytes(rawField(body, field, protowire.BytesType))
	return value
}

// rawField is bytesField for any type, and leaves the value encoded.
func rawField(body []byte, field protowire.Number, wanted protowire.Type) []byte {
	for {
		number, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			return nil
		}
		if number == field && kind == wanted {
			return body[protowire.SizeTag(number):]
		}
		body = body[size:]
	}
}

func (s *served) release(cost int) {
	if s.Memory != nil && cost > 0 {
		s.Memory.Release(cost)
	}
}

// accept refuses the calls that are malformed, and strips the others of all that a client has no business to send.
func (s *served) accept(calls []*api.Call) (accepted []*api.Call, cost int) {
	accepted = slices.DeleteFunc(calls, func(call *api.Call) bool {
		if body, _ := bodyOf(call); len(body) == 0 {
			s.withdraw(call.Tag)
		}
		if err := check(call, s.Trusted); err != nil {
			s.Answer([]*api.Answer{{Tag: call.Tag, Reply: err.Encoded()}})
			return true
		}
		*call = api.Call{
			Tag: call.Tag, Slot: call.Slot, Command: call.Command, Query: call.Query, Stale: call.Stale,
			AbandonOnClose: call.AbandonOnClose, Direct: call.Direct, Suspect: call.Suspect, Grant: s.Grant, Client: s.number,
		}
		cost += costOf(weigh(call))
		return false
	})
	s.unanswered.Add(int64(cost))
	return accepted, cost
}

func (s *served) Answer(answers []*api.Answer) { s.answer(answers, true) }

// answer refuses the large replies that the client has no memory for. It will ask for them again.
func (s *served) answer(answers []*api.Answer, writeNow bool) {
	settled := s.settled.Swap(0)
	unanswered := s.unanswered.Add(-settled) + settled
	s.release(int(settled))
	if s.Memory != nil {
		size := 0
		for _, answer := range answers {
			if len(answer.Reply) > smallReplyBytes && !s.Memory.FitsAnswer(size+len(answer.Reply)) {
				withhold(answer)
			}
			size += len(answer.Reply)
		}
		if slices.ContainsFunc(answers, isOverloaded) {
			answers = s.delayRefusals(answers, refusalDelay(unanswered))
		}
	}
	s.send(answers, writeNow)
}

func (s *served) send(answers []*api.Answer, writeNow bool) {
	Answers{s.conn}.answer(answers, writeNow, s.rounds) // which may turn more of them into refusals
	for _, answer := range answers {
		if code := api.CodeOf(answer.Reply); code != 0 {
			s.Refusals.Add(code)
		}
	}
}

// A client hears that it was refused as OVERLOADED only after delayPerCall for each callBytes that it has under way.
// The longest delay is well below the time after which an SDK takes a call for lost.
const (
	delayPerCall    = time.Millisecond
	maxRefusalDelay = time.Second
)

func refusalDelay(unanswered int64) time.Duration {
	return min(time.Duration(unanswered/callBytes)*delayPerCall, maxRefusalDelay)
}

func isOverloaded(answer *api.Answer) bool {
	return api.CodeOf(answer.Reply) == api.Code_CODE_OVERLOADED
}

// delayRefusals returns the answers that can be sent now. A client that follows each refusal with another call at once
// would keep the link to the leader full, and every other client's calls would stand behind its own. Holding back the
// refusals slows it down, and unlike not reading from its connection, does not hold up its other calls.
func (s *served) delayRefusals(answers []*api.Answer, delay time.Duration) (prompt []*api.Answer) {
	var late []*api.Answer
	for _, a := range answers {
		if isOverloaded(a) {
			late = append(late, &api.Answer{
				Tag: a.Tag, Reply: bytes.Clone(a.Reply), Index: a.Index, Partition: a.Partition, Resent: a.Resent, Withheld: a.Withheld,
			})
		} else {
			prompt = append(prompt, a)
		}
	}
	cost := len(late) * callBytes
	s.unanswered.Add(int64(cost))
	s.Memory.Hold(cost) // Their calls have just given back as much.
	time.AfterFunc(delay, func() {
		s.unanswered.Add(int64(-cost))
		s.release(cost)
		s.send(late, true)
	})
	return prompt
}
