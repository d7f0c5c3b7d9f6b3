package simulation

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// client is the program of a user's node, and stands in for the driver.
type client struct {
	*virtual.Process
	c        *cluster
	id       uint32
	link     *link
	sessions map[uint32]*session // by partition
	seen     map[uint32]uint64   // by partition: the highest index in any answer
	tasks    []*task
	// duty has been begun for each of the known partitions.
	duty  func(*api.Partition)
	known map[uint32]bool
	// highest is the version of each key, and the end of each stream, that it has heard of.
	highest map[string]uint64
	// pages has the last answer to a read of each stream.
	pages map[string]*api.ReadResult
}

type session struct {
	id   []byte
	last uint64
	open []uint64
}

func (c *cluster) startClient(id uint32) *client {
	c.Node(id).Start(func(p *virtual.Process) virtual.Program {
		cl := &client{
			Process: p, c: c, id: id, known: map[uint32]bool{},
			sessions: map[uint32]*session{}, seen: map[uint32]uint64{}, highest: map[string]uint64{}, pages: map[string]*api.ReadResult{},
		}
		cl.link, c.clients[id] = newLink(c, id, p, c.layout, cl.beginDuties), cl
		return cl
	})
	return c.clients[id]
}

// forEachPartition begins a duty for each partition that there is, or will be.
func (cl *client) forEachPartition(duty func(*api.Partition)) {
	cl.duty = duty
	cl.beginDuties()
}

func (cl *client) beginDuties() {
	for _, p := range cl.link.layout.DataPartitions() {
		if cl.duty != nil && !cl.known[p.Id] {
			cl.known[p.Id] = true
			cl.duty(p)
		}
	}
}

// owner is the slot's partition, as far as the client knows.
func (cl *client) owner(slot uint32) uint32 { return cl.link.layout.Owner(slot).Id }

func (cl *client) Receive(_ uint32, message any) { cl.link.receive(message.(*api.Answer)) }
func (cl *client) Unreachable(node uint32)       { cl.link.broke(node) }
func (cl *client) Advance()                      {}

func (cl *client) Stop() {
	for _, t := range slices.Clone(cl.tasks) {
		t.stop()
	}
}

// exchange sends a call until it gets a reply other than "try again", or gives nil after that many copies.
func (t *task) exchange(call func() *api.Call, waitMs uint32, copies int) *api.Reply {
	for n := range copies {
		var answer *api.Answer
		t.link.attempt(call(), time.Duration(waitMs)*time.Millisecond, func(a *api.Answer) {
			answer = a
			t.wake()
		})
		t.block()
		if answer != nil && !answer.Behind {
			if reply := replyOf(answer); !t.mayPass(reply.Error) {
				t.seen[answer.Partition] = max(t.seen[answer.Partition], answer.Index)
				return reply
			}
		}
		t.sleep(t.c.Draw(virtual.Span{Max: time.Millisecond << min(n, 8)}))
	}
	return nil
}

// do sends a command until it is answered. Any refusal but the expected ones is a failure.
func (t *task) do(cmd *api.Command, expected ...api.Code) *api.Reply {
	return t.try(cmd, math.MaxInt, expected...)
}

// try is do for a caller with a deadline, and gives nil if the outcome is unknown.
func (t *task) try(cmd *api.Command, copies int, expected ...api.Code) *api.Reply {
	cmd.Namespace = namespace
	err := cmd.Address(func() string { return pick(t.c, t.c.routes) })
	t.c.require(err == nil, protocol, "address %v: %v", cmd, err)
	s := t.session(t.owner(cmd.Slot))
	s.last++
	s.open = append(s.open, s.last)
	cmd.Id = &api.RequestId{Session: s.id, Number: s.last, DoneBelow: s.open[0], FirstSentMs: t.Wall().UnixMilli()}

	call := &api.Call{Slot: cmd.Slot, Command: api.Encode(cmd)}
	reply := t.exchange(func() *api.Call { return call }, cmd.WaitMs, copies)
	s.open = slices.DeleteFunc(s.open, func(number uint64) bool { return number == cmd.Id.Number })
	t.c.counts["commands"]++
	return t.heard(cmd, reply, expected)
}

// mayPass tells, as an SDK does, whether to send a refused request again. A leader may hear of a raise after the client.
func (t *task) mayPass(refusal *api.Error) bool {
	return refusal.GetCode().Retryable() || refusal.GetNeedsFormat() != 0 && refusal.NeedsFormat <= t.c.layout.Format
}

func (cl *client) session(partition uint32) *session {
	if cl.sessions[partition] == nil {
		cl.sessions[partition] = &session{id: binary.BigEndian.AppendUint64(make([]byte, api.SessionBytes-8), cl.c.next())}
	}
	return cl.sessions[partition]
}

// ask is do for a query.
func (t *task) ask(q *api.Query, expected ...api.Code) *api.Reply {
	q.Namespace = namespace
	q.Address()
	t.c.counts["queries"]++
	return t.heard(q, t.exchange(func() *api.Call {
		if owner := t.owner(q.Slot); q.Consistency != api.Consistency_CONSISTENCY_LINEARIZABLE && q.Partition != owner {
			q.Partition, q.MinIndex = owner, t.seen[owner]
		}
		return &api.Call{Slot: q.Slot, Query: api.Encode(q), Stale: q.Consistency == api.Consistency_CONSISTENCY_STALE}
	}, q.WaitMs, math.MaxInt), expected)
}

// heard logs a reply, and fails the run for a refusal that was not expected.
func (t *task) heard(request proto.Message, reply *api.Reply, expected []api.Code) *api.Reply {
	if t.c.verbose {
		t.c.note("    client %d: %s => %s", t.id, brief(request), brief(reply))
	}
	if err := reply.GetError(); err != nil {
		t.c.require(slices.Contains(expected, err.Code), protocol, "%v was refused: %v", request, err)
	}
	return reply
}

// brief leaves out the padding of records, and the end of a long message.
func brief(m proto.Message) string {
	return fmt.Sprintf("%.600s", strings.Join(strings.Fields(fmt.Sprint(m)), " "))
}

// someCopies is how often a user sends a command before it gives up. Most never do.
func (t *task) someCopies() int {
	if t.c.Chance(0.1) {
		return 1 + t.c.Rand.IntN(3)
	}
	return math.MaxInt
}

// someConsistency is for a read that may or may not be stale.
func (t *task) someConsistency() api.Consistency {
	return pick(t.c, []api.Consistency{api.Consistency_CONSISTENCY_LINEARIZABLE, api.Consistency_CONSISTENCY_STALE})
}

func command(effects ...*api.Effect) *api.Command { return &api.Command{Effects: effects} }

func within(route, name string) string { return "{" + route + "}/" + name }
