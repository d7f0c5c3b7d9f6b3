package gateway

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

// Client is who is at the other end of a connection.
type Client struct {
	// Grant goes along with each call, and is judged where that is decoded. Nil allows everything.
	Grant *api.Grant
	// Trusted is only for the node's own client, which may use the directory and see the tokens' hashes.
	Trusted bool
	// Refusals is where the client's are counted.
	Refusals *Refusals
	// Memory is where the connection's buffers and calls are counted. It is nil for the node's own clients.
	Memory Memory
}

// Memory is one client's account in the budget for all of them.
type Memory interface {
	transport.Meter
	// Fits tells whether TryReserve would succeed.
	Fits(bytes int) bool
	// Release gives memory back, without counting that as progress by the client.
	Release(bytes int)
}

// callBytes is about what an unanswered call costs besides its body, here and at a leader on the same node.
const callBytes = 1 << 10

func costOf(body []byte) int { return len(body) + callBytes }

// served is a client while it is connected. It is the Sender of that client's calls.
type served struct {
	Client
	conn   *transport.Conn
	number uint64
	// unanswered is the cost of its calls. settled is the part of that which the next Answer gives back.
	unanswered, settled atomic.Int64
}

// reserve waits for the memory to decode and keep the calls in some messages, and returns how much that is.
// Nothing is read from the client meanwhile.
func (s *served) reserve(ctx context.Context, messages [][]byte) (bytes int, err error) {
	for _, message := range messages {
		bytes += costOf(message)
	}
	switch {
	case s.Memory == nil:
	case len(messages[0]) > transport.LargeBytes:
		s.Memory.Hold(bytes) // It has waited for its buffer, which the connection gives back before it reads again.
	default:
		err = s.Memory.Reserve(ctx, bytes)
	}
	return bytes, err
}

func (s *served) release(bytes int) {
	if s.Memory != nil && bytes > 0 {
		s.Memory.Release(bytes)
	}
}

// accept refuses the calls that are malformed, and strips the others of all that a client has no business to send.
func (s *served) accept(calls []*api.Call) (accepted []*api.Call, cost int) {
	accepted = slices.DeleteFunc(calls, func(call *api.Call) bool {
		if err := check(call, s.Trusted); err != nil {
			s.Answer([]*api.Answer{{Tag: call.Tag, Reply: err.Encoded()}})
			return true
		}
		*call = api.Call{
			Tag: call.Tag, Slot: call.Slot, Command: call.Command, Query: call.Query, Stale: call.Stale,
			AbandonOnClose: call.AbandonOnClose, Grant: s.Grant, Client: s.number,
		}
		body, _ := bodyOf(call)
		cost += costOf(body)
		return false
	})
	s.unanswered.Add(int64(cost))
	return accepted, cost
}

// Answer refuses the large replies that the client has no memory for. It will ask for them again.
func (s *served) Answer(answers []*api.Answer) {
	settled := s.settled.Swap(0)
	s.unanswered.Add(-settled)
	s.release(int(settled))
	bytes := 0
	for _, answer := range answers {
		if s.Memory != nil && len(answer.Reply) > smallReplyBytes && !s.Memory.Fits(bytes+len(answer.Reply)) {
			answer.Reply, answer.Resent = crowded, true
		}
		bytes += len(answer.Reply)
	}
	Answers{s.conn}.Answer(answers) // which may turn more of them into refusals
	for _, answer := range answers {
		if code := api.CodeOf(answer.Reply); code != 0 {
			s.Refusals.Add(code)
		}
	}
}

func (c Client) sees(whole, public *api.Layout) *api.Layout {
	if c.Trusted {
		return whole
	}
	return public
}

// Serve answers a client's calls until its connection ends, or ctx does.
func (g *Gateway) Serve(ctx context.Context, conn *transport.Conn, client Client) {
	defer conn.Close()
	open := ctx
	if client.Memory != nil {
		open = conn.SetMeter(client.Memory)
	}
	if !g.enter(conn, client) {
		return
	}
	out, in := &served{Client: client, conn: conn, number: g.lastClient.Add(1)}, Calls{Conn: conn}
	defer g.leave(out)
	defer context.AfterFunc(g.ctx, func() { conn.Close() })()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	for {
		messages, err := in.next()
		if err != nil {
			return
		}
		reserved, err := out.reserve(open, messages)
		if err != nil {
			return
		}
		calls, err := in.decode(messages)
		if err != nil || ctx.Err() != nil {
			return
		}
		calls, cost := out.accept(calls)
		g.Forward(out, calls)
		out.release(reserved - cost)
	}
}

func check(call *api.Call, trusted bool) *api.Error {
	switch size := len(call.Command) + len(call.Query); {
	case (len(call.Command) == 0) == (len(call.Query) == 0) || len(call.Relay)+len(call.Cut) > 0:
		return api.Errorf(api.Code_CODE_INVALID, "a call needs either a command or a query")
	case call.Stale && len(call.Command) > 0:
		return api.Errorf(api.Code_CODE_INVALID, "only a query can be stale")
	case size > api.MaxCommandBytes:
		return api.Errorf(api.Code_CODE_TOO_LARGE, "the request has %d bytes, and the limit is %d", size, api.MaxCommandBytes)
	case call.Slot > api.DirectorySlot || call.Slot == api.DirectorySlot && !trusted:
		return api.Errorf(api.Code_CODE_INVALID, "slot %d is not open to clients: the last is %d", call.Slot, api.Slots-1)
	}
	return nil
}

func (g *Gateway) enter(conn *transport.Conn, client Client) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	greeting := &api.Answer{Layout: client.sees(g.layout.Load(), g.public), Grant: client.Grant, SessionPrefix: client.Grant.SessionPrefix()}
	if g.ctx.Err() != nil || conn.Send(greeting) != nil {
		return false
	}
	g.clients[conn] = client
	g.running.Add(1)
	return true
}

// leave withdraws a client's calls, so that no job is leased to a pop whose caller has gone.
func (g *Gateway) leave(client *served) {
	defer g.running.Done()
	g.mu.Lock()
	delete(g.clients, client.conn)
	routes := slices.Collect(maps.Values(g.routes))
	g.mu.Unlock()
	for _, r := range routes {
		r.withdraw(client)
	}
}
