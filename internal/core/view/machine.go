// Package view turns a partition's log into keys, streams, queues and workflows. It is a
// deterministic function of the log: nothing here or below does I/O, reads a clock, starts a
// goroutine or lets map order reach a result.
//
// This package only says which view handles what, and in which order. Begin with Machine.Apply.
// commands.go leads from there to each effect, and background.go to the work that no client waits for.
// lookahead.go decodes both, with package flat. queries.go and browse.go answer reads. polls.go and arrivals.go
// tell a leader what it needs to know about requests that wait, and shortage.go what it may log on nearly full disks.
//
// The views are the subpackages, and package state is what they are written against. Users see kv,
// stream, queue, workflow and limit. Under those, session applies each command once, relay carries
// messages between partitions, and ready is the line in which work waits for a taker.
package view

import (
	"cmp"
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/prefetch"
	"keelson.dev/keelson/internal/core/view/flat"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/storage/store"
)

// An entry handles dueRowsPerEntry rows of each agenda of chores, and more for the rows that it has added, so that
// they keep up with any load. Deadlines make work for others, so their pace is for the leader to set.
const (
	dueRowsPerEntry    = 256
	choreRowsPerInsert = 2
)

// outageTickMs is how often the views need to hear of the clocks while those disagree about an outage, since reads go by the last entry's stamp.
const outageTickMs int64 = 250

// Machine is all the views of one partition. Commands and queries must have passed their Check.
type Machine struct {
	// These are a leader's, after a split. No entry's result depends on them.
	scout   *state.Scout
	recount *state.Recount

	// Supervisor may be nil.
	Supervisor Supervisor

	tx       *state.Tx
	sessions *session.Cache
	applied  Applied
	// entries decodes an entry and its relay batches, which outlast its items.
	entries flat.Decoder
	next    lookahead
	replies replyBlock

	// items counts the present entry's, item is the one at hand, and refusing says that it is refused.
	items    uint32
	item     Item
	refusing bool
	// executor is executeGuarded, bound once, since binding a method allocates.
	executor workflow.Executor
}

// Applied is what an entry gave. It is valid until the next Apply.
type Applied struct {
	// An encoded Reply for each of the entry's relayed batches, commands and polls. That of a poll
	// is nil if it found no work. Commands and Polls end early if the entry's budget ran out. The rest
	// have had no effect that a client could see, so the leader logs them again.
	Relayed, Commands, Polls [][]byte
	// Awaited has a topic for each command, which is 0 unless the command has just sent its step to
	// another partition. Its reply then stays up to date until that topic is woken.
	Awaited []state.Topic
	// Contended has the keys on which steps from other partitions have lost.
	Contended []state.KeyName
	// CommandWork has the work that each command took.
	CommandWork []int
	Woken       []state.Topic
	// Unfinished says that the first of the commands that were not applied has used up the budget itself. It has only come some
	// way through rows of the other half of a split, or through jobs that a new limit holds back, and goes on from there when it is logged again.
	Unfinished bool
	// Behind says that its ration left deadlines that were due, or runs that a wave of them has woken.
	Behind bool
	// WaveInLine says that a claim has left such runs, for whatever reason.
	WaveInLine bool
	// Split says that the partition has given up some of its slots.
	Split bool
	Tally state.Tally
	// Work is what it took, and ItemWork what the costliest of its commands, messages and due rows took.
	Work, ItemWork int
	// Written is the bytes of the rows that it has written, and Freed of the jobs that it has acked.
	Written, Freed int
	WrittenBy      WrittenBy
}

// WrittenBy has most of Applied.Written, by the parts of the entry.
type WrittenBy struct {
	Relayed, Due, Polls int
	Commands            []int
}

// checkWork reports an entry that has overrun its budget as a bug. So it fails any test, fuzzer or simulation.
func (a *Applied) checkWork() {
	// Each phase may begin an item when its budget is almost spent. What lies outside the phases, such
	// as the sweep, the census and the delivery notes, counts as one more.
	const phases = 7 + 1
	if a.ItemWork > state.MaxItemWork || a.Work > phases*(state.PhaseWork+a.ItemWork) {
		OnBug(fmt.Sprintf("an entry did %d bytes of work, and its costliest item %d, where a phase may do %d and an item %d",
			a.Work, a.ItemWork, state.PhaseWork, state.MaxItemWork), nil)
	}
}

// New continues from the state in s.
func New(s *store.Store) *Machine {
	m := &Machine{tx: state.Open(s)}
	m.sessions, m.executor = session.Open(m.tx), m.executeGuarded
	return m
}

// Config is the newest that the log has carried. It must not be changed.
func (m *Machine) Config() *viewpb.Config { return m.tx.Config() }

// Now is the log time of the last entry.
func (m *Machine) Now() int64 { return m.tx.Now }

// StaleSchedules is workflow.StaleSchedules.
func (m *Machine) StaleSchedules(from state.Key, edition string, found func(key state.Key, zone string)) (next state.Key) {
	m.tx.Enter("")
	return workflow.StaleSchedules(m.tx, from, edition, found)
}

// NearMark tells whether the next term would pass over fewer numbers than usual. A leader then keeps few entries in flight.
func (m *Machine) NearMark() bool { return m.tx.NearMark() }

// EarliestBegin is the log time before which a term's first entry must not be made, or 0.
func (m *Machine) EarliestBegin(term uint64) int64 { return m.tx.EarliestBegin(term) }

// SettingsKnownUntil is the log time up to which the cluster's retentions have counted.
func (m *Machine) SettingsKnownUntil() int64 {
	return m.tx.Now - (m.tx.Aging() - m.tx.RetentionClock())
}

// NextDue gives the times before which no deadline and no chore needs an entry.
func (m *Machine) NextDue() (deadline, chore int64) {
	deadline = m.nextDeadline()
	if m.tx.SweepIsDue() {
		deadline = min(deadline, m.tx.Now+state.SweepEveryMs)
	}
	if m.tx.HasUnmeasuredOutage() {
		deadline = min(deadline, m.tx.Now+outageTickMs)
	}
	return deadline, min(m.NextChores())
}

// NextChores divides NextDue's time for chores between those that wait for the cluster's settings and those that do not.
func (m *Machine) NextChores() (bySettings, local int64) {
	return m.tx.NextDue(state.Chores), m.tx.NextDue(state.LocalChores)
}

// NextTimer is when the first delay of a job in a queue ends, and 0 if there is none.
func (m *Machine) NextTimer(namespace, name string) int64 {
	return m.tx.NextDueIn(state.FlowOf(queue.Jobs, namespace, name))
}

func (m *Machine) nextDeadline() int64 {
	return min(m.tx.NextDeadlineTurn(), m.tx.NextDue(state.LeaseEnds))
}

// IndexLeap is what to add to a log index before a client is told it.
func (m *Machine) IndexLeap() uint64 { return m.tx.IndexLeap() }

// Sweeping tells whether rows of the other half of a split are left.
func (m *Machine) Sweeping() bool { return m.tx.Sweeping() }

// Apply applies one entry. An error means that this code cannot, and that nothing has changed.
func (m *Machine) Apply(at state.Time, term uint64, data []byte) (*Applied, error) {
	prefetch.Bytes(data[:min(len(data), warmEntryBytes)])
	m.entries.Reset()
	entry, err := m.entries.Entry(data)
	if err != nil {
		return nil, fmt.Errorf("decode entry: %w", err)
	}
	if err := m.checkRefused(entry); err != nil {
		return nil, err
	}
	m.items = 0
	tx, out := m.tx, &m.applied
	*out = Applied{
		Relayed: out.Relayed[:0], Commands: out.Commands[:0], Polls: out.Polls[:0], Awaited: out.Awaited[:0], CommandWork: out.CommandWork[:0],
		WrittenBy: WrittenBy{Commands: out.WrittenBy.Commands[:0]},
	}

	lastLoss, lastFormat, written, freed := tx.LastLoss(), tx.Format, tx.Written(), tx.Freed()
	tx.WatchForOutage(at, term, entry.CountedSinceTerm, entry.MayHaveSlept)
	tx.Begin(at, term)
	tx.Shelve(workflow.Runs)
	queue.ClearRetiredAfter(tx, lastFormat)
	workflow.RecheckAfterRaise(tx, state.Time{Format: lastFormat})
	workflow.IndexReplacedAfter(tx, state.Time{Format: lastFormat})
	if tx.LastLoss() != lastLoss && tx.Config().LayoutVersion != 0 {
		tx.Enter("")
		workflow.NoteVouch(tx)
	}
	tx.Confirm(entry.ConfirmedMs)
	tx.HoldRetention(entry.SettingsKnownUntilMs)
	tx.Claiming, tx.TimeZones = entry.Claiming, entry.TimeZones
	tx.ShortOfRoom, tx.Shortage = entry.ShortOfRoom, api.Shortage(entry.Shortage)
	out.Split = entry.Split != nil
	if out.Split {
		tx.Cede(entry.Split)
		out.Woken = tx.End()
		return out, nil
	}
	if entry.Config != nil {
		configure(tx, entry.Config)
	}
	tx.BeginPhase()
	for _, key := range entry.StaleSchedules {
		workflow.RefreshSchedule(tx, key)
	}
	mark := tx.Written()
	sinceMark := func() (bytes int) {
		bytes, mark = tx.Written()-mark, tx.Written()
		return bytes
	}
	for _, batch := range entry.Relayed {
		out.Relayed = append(out.Relayed, m.receive(batch))
	}
	for _, number := range entry.Delivered {
		tx.Enter("")
		relay.Delivered(tx, number)
	}
	out.WrittenBy.Relayed = sinceMark()
	ration := cmp.Or(int(entry.DeadlineRows), dueRowsPerEntry)
	tx.RationWaves(ration)
	tx.BeginPacedPhase()
	for i := range entry.Commands {
		if tx.PhaseSpent() {
			break
		}
		before := tx.Work()
		reply, unfinished := m.command(entry.Commands, i, false)
		if out.Unfinished = unfinished; unfinished {
			break
		}
		out.Commands = append(out.Commands, reply)
		out.CommandWork = append(out.CommandWork, tx.Work()-before)
		out.WrittenBy.Commands = append(out.WrittenBy.Commands, sinceMark())
		out.Awaited = append(out.Awaited, tx.Awaited)
	}
	inserted := tx.Inserted()
	tx.RunDue(state.LeaseEnds, ration, m.handleDue)
	tx.RunDeadlines(ration, goesOnWithoutRoom, goesOnInTurn, m.handleDue)
	out.Behind = m.nextDeadline() <= tx.Now
	tx.RunDue(state.Chores, dueRowsPerEntry+inserted*choreRowsPerInsert, m.handleDue)
	tx.RunDue(state.LocalChores, dueRowsPerEntry+inserted*choreRowsPerInsert, m.handleDue)
	out.WrittenBy.Due = sinceMark()
	tx.BeginPacedPhase()
	for i := range entry.Polls {
		if tx.PhaseSpent() {
			break
		}
		reply, unfinished := m.command(entry.Polls, i, true)
		if unfinished {
			break
		}
		out.Polls = append(out.Polls, reply)
	}
	out.WrittenBy.Polls = sinceMark()
	out.Behind, out.WaveInLine = out.Behind || tx.Waves.Rationed, tx.Waves.Left
	m.sessions.Settle()
	m.followSplit(entry)
	out.Woken, out.Tally, out.Contended = tx.End(), tx.Tally, tx.Contended
	out.Work, out.ItemWork = tx.EntryWork()
	out.Written, out.Freed = tx.Written()-written, tx.Freed()-freed
	out.checkWork()
	tx.Rehearse(m.rehearse)
	tx.Enter("")
	if tx.Release(len(data)) {
		m.entries.Release()
		m.next = lookahead{}
	}
	return out, nil
}

// Leap is for a state that goes on without entries which came after it. It is no entry, so only one replica may do it.
func (m *Machine) Leap(by uint64, restoredMs, nowMs int64) {
	m.tx.Leap(by, restoredMs, nowMs)
	workflow.NoteLostEntries(m.tx)
	m.tx.End()
}

// command applies the next of some encoded commands, and gives its encoded reply. That is nil for a poll that found no work.
// A command that has found nothing only because its scan gave up is unfinished, and has no reply yet.
func (m *Machine) command(all [][]byte, i int, poll bool) (reply []byte, unfinished bool) {
	tx := m.tx
	tx.Enter("")
	cmd, err := m.next.command(tx, all, i)
	if err != nil {
		return api.Errorf(api.Code_CODE_INVALID, "the command cannot be decoded: %v", err).Encoded(), false
	}
	if err := m.owns(cmd.Slot, cmd.Slot+1); err != nil {
		return err.Encoded(), false
	}
	tx.Namespace, tx.Trace = cmd.Namespace, cmd.Trace
	tx.Lone = len(cmd.Effects) == 1 && cmd.Step == nil
	outer := m.beginItem(m.commandItem(cmd, poll))
	repeated := true
	var passing *api.Error // It is not stored, so that the client's next try is judged afresh.
	reply = m.sessions.Once(tx, cmd, func() []byte {
		repeated = false
		var reply *api.Reply
		err := m.unlessRefused(func() (err *api.Error) {
			reply, err = m.perform(tx, cmd)
			return err
		})
		if err.GetClocksDisagree() {
			passing = err
			return nil
		}
		if err != nil {
			if workflow.NoteRefusal(tx, cmd, err); !m.refusing {
				_ = guarded(tx, func() *api.Error { // It saves runs, and a bug in that must stop no replica.
					workflow.NoteRefusedStarts(tx, cmd)
					return nil
				})
			}
			return err.Encoded()
		}
		unfinished = tx.GaveUp() && foundNoWork(reply)
		if unfinished || poll && foundNoWork(reply) {
			return nil
		}
		return m.replies.keep(tx.EncodeForCopy(reply))
	})
	if passing != nil {
		reply = passing.Encoded()
	}
	if cmd.Abandoned && !m.refusing {
		reply = abandon(tx, reply)
	}
	// A reply counts as work, since it is stored. But that of a claim is short until the leader has added the runs'
	// histories. A new claim has taken room for those. For a repeated one, every replica reads what the leader will.
	tx.Spend(tx.Room.Bytes())
	if repeated && !m.refusing {
		m.CompleteReply(cmd, reply)
	}
	m.endItem(outer)
	return reply, unfinished
}

func (m *Machine) owns(slot, end uint32) *api.Error {
	if m.tx.Owns(slot) && m.tx.Owns(end-1) {
		return nil
	}
	return api.Errorf(api.Code_CODE_MOVED, "partition %d does not own all of the slots %d to %d", m.Config().Partition, slot, end-1)
}

// Counter is the last number that the partition has given out.
func (m *Machine) Counter() uint64 { return m.tx.Last() }

// Standpoint is how far a copy of another partition has come.
type Standpoint = relay.Standpoint

// Standpoints and Overtaken are the question and the answer of HeardAfter.
type (
	Standpoints = relay.Standpoints
	Overtaken   = relay.Overtaken
)

// HeardAfter is relay.HeardAfter.
func (m *Machine) HeardAfter(asked relay.Standpoints, found relay.Overtaken) {
	m.tx.Enter("")
	relay.HeardAfter(m.tx, asked, found)
}

// FindMessagesAfter is HeardAfter for an entry that has not been applied. What cannot be decoded shows nothing.
func FindMessagesAfter(data []byte, asked relay.Standpoints, found relay.Overtaken) {
	var entry viewpb.Entry
	if entry.UnmarshalVTUnsafe(data) != nil {
		return
	}
	for _, data := range entry.Relayed {
		if batch := new(viewpb.RelayBatch); batch.UnmarshalVTUnsafe(data) == nil {
			relay.SentAfter(batch, asked, found)
		}
	}
}

// Unsent yields the outbox above a number, in order.
func (m *Machine) Unsent(after uint64, yield func(*viewpb.RelayMessage) bool) {
	m.tx.Enter("")
	relay.Unsent(m.tx, after)(yield)
}
