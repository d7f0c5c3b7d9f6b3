// Package view turns a partition's log into keys, streams, queues and workflows. It is a
// deterministic function of the log: nothing here or below does I/O, reads a clock, starts a
// goroutine or lets map order reach a result.
package view

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/view/relay"
	"keelson.dev/keelson/internal/view/session"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
	"keelson.dev/keelson/internal/view/workflow"
)

// An entry handles dueRowsPerEntry rows of chores, and more for the rows that it has added, so that
// they keep up with any load. Deadlines make work for others, so their pace is for the leader to set.
const (
	dueRowsPerEntry    = 256
	choreRowsPerInsert = 2
)

// replyBytesPerEntry bounds what one entry's commands can make a replica read, store and send: a pop
// of a few bytes may have a reply of megabytes. Those after it are refused, and leave no record.
// Pops and claims get only half, so that a flood of them keeps out nothing else.
const replyBytesPerEntry = 12 << 20

var noRoomForReply = api.Errorf(api.Code_CODE_OVERLOADED, "the partition has more large replies to make than it can hold: try again").Encoded()

// Machine is all the views of one partition. Commands and queries must have passed their Check.
type Machine struct {
	tx       *state.Tx
	sessions session.Cache
	applied  Applied
	// commands spares most entries the allocation of their list.
	commands [256][]byte
	// replyBytes counts the replies of the present entry.
	replyBytes int
}

// Applied is what an entry gave. It is valid until the next Apply.
type Applied struct {
	// An encoded Reply for each of the entry's relayed batches, commands and polls. That of a poll
	// is nil if it found no work.
	Relayed, Commands, Polls [][]byte
	// Awaited has a topic for each command, which is 0 unless the command has just sent its step to
	// another partition. Its reply then stays up to date until that topic is woken.
	Awaited []state.Topic
	Woken   []state.Topic
	// Behind says that it left deadlines that were due.
	Behind bool
	// Split says that the partition has given up some of its slots.
	Split bool
	Tally state.Tally
}

// New continues from the state in s.
func New(s *store.Store) *Machine {
	return &Machine{tx: state.Open(s)}
}

// Config is the newest that the log has carried. It must not be changed.
func (m *Machine) Config() *viewpb.Config { return m.tx.Config() }

// NextDue gives the times before which no deadline and no chore needs an entry.
func (m *Machine) NextDue() (deadline, chore int64) {
	if m.tx.Sweeping() {
		return 0, 0
	}
	return m.nextDeadline(), m.tx.NextDue(state.Chores)
}

func (m *Machine) nextDeadline() int64 {
	return min(m.tx.NextDue(state.Deadlines), m.tx.NextDue(state.LeaseEnds))
}

// Sweeping tells whether rows of the other half of a split are left.
func (m *Machine) Sweeping() bool { return m.tx.Sweeping() }

// Apply applies one entry. An error means that this code cannot, and that nothing has changed.
func (m *Machine) Apply(at state.Time, term uint64, data []byte) (*Applied, error) {
	entry := viewpb.Entry{Commands: m.commands[:0]}
	defer func() { clear(m.commands[:min(len(entry.Commands), len(m.commands))]) }()
	if err := entry.UnmarshalVTUnsafe(data); err != nil {
		return nil, fmt.Errorf("decode entry: %w", err)
	}
	tx, out := m.tx, &m.applied
	*out = Applied{Relayed: out.Relayed[:0], Commands: out.Commands[:0], Polls: out.Polls[:0], Awaited: out.Awaited[:0]}

	m.replyBytes = 0
	tx.Begin(at, term)
	tx.Claiming = entry.Claiming
	out.Split = entry.Split != nil
	if out.Split {
		tx.Cede(entry.Split)
		out.Woken = tx.End()
		return out, nil
	}
	if entry.Config != nil {
		configure(tx, entry.Config)
	}
	for _, batch := range entry.Relayed {
		out.Relayed = append(out.Relayed, m.receive(batch))
	}
	for _, number := range entry.Delivered {
		tx.Enter("")
		relay.Delivered(tx, number)
	}
	for _, command := range entry.Commands {
		out.Commands = append(out.Commands, m.command(command, false))
		out.Awaited = append(out.Awaited, tx.Awaited)
	}
	m.sessions.Close(tx)
	inserted := tx.Inserted()
	ration := cmp.Or(int(entry.DeadlineRows), dueRowsPerEntry)
	tx.RunDue(state.LeaseEnds, ration, handleDue)
	tx.RunDue(state.Deadlines, ration, handleDue)
	out.Behind = m.nextDeadline() <= tx.Now
	tx.RunDue(state.Chores, dueRowsPerEntry+inserted*choreRowsPerInsert, handleDue)
	for _, poll := range entry.Polls {
		out.Polls = append(out.Polls, m.command(poll, true))
	}
	m.sessions.Close(tx)
	tx.Sweep(uncount)
	out.Woken, out.Tally = tx.End(), tx.Tally
	return out, nil
}

// Leap is for a state that goes on without entries which came after it. It is no entry, so only one replica may do it.
func (m *Machine) Leap(by uint64) {
	m.tx.Leap(by)
	workflow.Bereave(m.tx)
	m.tx.End()
}

func (m *Machine) command(data []byte, poll bool) []byte {
	tx := m.tx
	tx.Enter("")
	cmd, err := decodeCommand(tx, data)
	if err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the command cannot be decoded: %v", err).Encoded()
	}
	if m.replyBytes >= replyBytesPerEntry || m.replyBytes >= replyBytesPerEntry/2 && slices.ContainsFunc(cmd.Effects, takesWork) {
		return noRoomForReply
	}
	if err := m.owns(cmd.Slot, cmd.Slot+1); err != nil {
		return err.Encoded()
	}
	tx.Namespace, tx.Trace = cmd.Namespace, cmd.Trace
	reply := m.sessions.Once(tx, cmd, func() []byte {
		var reply *api.Reply
		if err := guarded(tx, func() (err *api.Error) {
			reply, err = perform(tx, cmd)
			return err
		}); err != nil {
			return err.Encoded()
		}
		if poll && foundNoWork(reply) {
			return nil
		}
		return api.Encode(reply)
	})
	// A claim's reply is short until Complete has added what the claim took room for.
	m.replyBytes += max(len(reply), tx.Room.Bytes())
	return reply
}

// decodeCommand decodes into borrowed memory, as far as the generated code allows.
func decodeCommand(tx *state.Tx, data []byte) (*api.Command, error) {
	parts := state.Borrow[struct {
		api.Command
		id         api.RequestId
		step       api.Step
		hold       api.Hold
		place      api.Place
		conditions [2]*api.Condition
		effects    [2]*api.Effect
	}](tx)
	cmd := &parts.Command
	cmd.Id = &parts.id
	cmd.Step = &parts.step
	cmd.Conditions = parts.conditions[:0]
	cmd.Effects = parts.effects[:0]
	cmd.Step.Hold, cmd.Step.Place = &parts.hold, &parts.place
	err := cmd.UnmarshalVTUnsafe(data)
	if parts.hold.RunId == "" { // Every step names its run.
		cmd.Step = nil
	}
	return cmd, err
}

func takesWork(effect *api.Effect) bool { return effect.GetPop() != nil || effect.GetClaim() != nil }

func foundNoWork(reply *api.Reply) bool {
	result := reply.Results[0]
	return len(result.GetPop().GetJobs())+len(result.GetClaim().GetRuns()) == 0
}

func (m *Machine) receive(data []byte) []byte {
	tx, batch := m.tx, new(viewpb.RelayBatch)
	if err := batch.UnmarshalVTUnsafe(data); err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the relay batch cannot be decoded: %v", err).Encoded()
	}
	err := relay.Receive(tx, batch, func(message *viewpb.RelayMessage) {
		tx.Enter(message.Namespace)
		deliver(tx, message)
	})
	return api.Encode(&api.Reply{Error: err})
}

// guarded makes fn all or nothing. A bug that panics would do so on every replica, and again at
// every restart, so it costs only the one request, message or due row.
func guarded(tx *state.Tx, fn func() *api.Error) *api.Error {
	return tx.Atomically(func() (err *api.Error) {
		defer recoverBug(&err)
		return fn()
	})
}

// OnBug hears of each panic in a view. It is set once, before any Machine runs.
var OnBug = func(cause any, stack []byte) { panic(fmt.Sprintf("%v\n%s", cause, stack)) }

func recoverBug(err **api.Error) {
	switch cause := recover().(type) {
	case nil:
	case store.Failure:
		panic(cause)
	default:
		OnBug(cause, debug.Stack())
		// The reply is stored, so it must not hold anything that could differ between replicas.
		*err = api.Errorf(api.Code_CODE_INTERNAL, "the request met a bug in Keelson: see the node's log")
	}
}

func (m *Machine) owns(slot, end uint32) *api.Error {
	if m.tx.Owns(slot) && m.tx.Owns(end-1) {
		return nil
	}
	return api.Errorf(api.Code_CODE_MOVED, "partition %d does not own all of the slots %d to %d", m.Config().Partition, slot, end-1)
}

// Query answers from the state as of the last entry. If the answer is only "nothing yet", it also
// gives the topic to wait on, and may have changed the query so that the next try goes on from here.
func (m *Machine) Query(q *api.Query) (reply *api.Reply, wait state.Topic) {
	m.tx.Enter(q.Namespace)
	return m.query(q)
}

func (m *Machine) query(q *api.Query) (reply *api.Reply, wait state.Topic) {
	err := m.owns(q.Slot, q.SlotEnd)
	if err == nil {
		err = guarded(m.tx, func() (err *api.Error) {
			reply, wait, err = answer(m.tx, q)
			return err
		})
	}
	if err != nil {
		return &api.Reply{Error: err}, 0
	}
	return reply, wait
}

// HasAnswer tells whether a poll would be answered without looking for work, as a retry is.
func (m *Machine) HasAnswer(poll *api.Command) bool {
	m.tx.Enter(poll.Namespace)
	return !m.tx.Owns(poll.Slot) || session.HasAnswer(m.tx, poll)
}

// EstimateWork estimates how many jobs or runs a poll would find.
func (m *Machine) EstimateWork(poll *api.Command) int {
	m.tx.Enter(poll.Namespace)
	return work(m.tx, poll)
}

// Unsent yields the outbox above a number, in order.
func (m *Machine) Unsent(after uint64, yield func(*viewpb.RelayMessage) bool) {
	m.tx.Enter("")
	relay.Unsent(m.tx, after)(yield)
}
