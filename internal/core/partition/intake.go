package partition

import (
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// Pacing says when the intake holds commands back.
type Pacing struct {
	// A partition is saturated while its entries take Delay longer than the quickest.
	Delay time.Duration
	// A poll that leaves Backlog jobs or runs behind paces their intake for backlogMemory.
	Backlog int
	// One that also leaves Woken woken runs behind paces signals.
	Woken int
	// Each entry lets in Least commands, which cost less than the entry itself.
	Least int
}

var usualPacing = Pacing{Delay: 10 * time.Millisecond, Backlog: 256, Woken: 1024, Least: 16}

// SetPacing is for the simulator, whose loads would not reach the usual one.
func (p *Partition) SetPacing(pacing Pacing) { p.pacing = pacing }

// Paced counts the commands that the intake holds back: those that add work, and signals.
func (p *Partition) Paced() (work, signals int) {
	if p.leader == nil {
		return 0, 0
	}
	return p.leader.intake.work.held.len, p.leader.intake.signals.held.len
}

const (
	// A backlog is remembered for backlogMemory, and for at least backlogEntries.
	backlogMemory  = 500 * time.Millisecond
	backlogEntries = 16
	// While claims are held back it is remembered heldMemories times as long, which outlasts the window's patience.
	heldMemories = 4
	// A backlog that its takers could work off within drainTime is drained: for what they take, as little as leastIntake
	// eighths are let in. One that is deeper may be meant to be, and gets deepIntake eighths.
	drainTime               = 10 * time.Second
	leastIntake, deepIntake = 1, 6
	// backlogLooks bounds the backlogs that are measured after one entry.
	backlogLooks = 8
	// One paced signal is let in for each stepsPerSignal, which is about what a woken run takes.
	stepsPerSignal = 2
	// A command that has been held for intakeTimeout is refused, well before its client would suspect the link.
	intakeTimeout = 400 * time.Millisecond
)

// intake paces clients' pushes, starts and signals while the partition is saturated.
//
// Steps come only as fast as they are answered, and new work as fast as clients like. So new work would fill each
// entry, and use the time that the workers are waiting for, only to lie in a backlog. Where takers already leave a deep one
// behind, new work is therefore let in more slowly than they take the old. To let in as much would keep the backlog as deep as a
// stall has left it. All that passes through would be flushed, read again and deleted, and the partition might never catch up.
// In the clients, a backlog costs nothing.
//
// Signals would fill the entries in the same way. But one that is held may lose to its run's timer, so they are paced only
// where they would crowd out the steps: while the woken runs themselves are a deep backlog, and the host has no time to spare.
//
// journal/design/overload.md and paced-signals.md have the measurements.
type intake struct {
	work, signals gate
	// delay is a moving average of how much longer entries take than the quickest.
	delay time.Duration
	// taken is about what was taken from deep backlogs in the second before takenAt.
	taken   float64
	takenAt time.Duration
	// woken is how many woken runs the last look has found in a deep backlog.
	woken int
	// served is the time in which polls could have shown a backlog. It leaves out stalls, and most of the time for which claims are held back.
	// Otherwise each of those would end the pacing, and let in all that clients have.
	served, reviewedAt time.Duration
	// pacedUntil has the backlogs that are deep, by served.
	pacedUntil map[backlogName]time.Duration
}

// backlogName has either a queue or a workflow. With neither, it stands for a namespace's woken runs.
type backlogName struct{ namespace, queue, workflow string }

func newIntake() intake {
	return intake{work: newGate(), signals: newGate(), pacedUntil: map[backlogName]time.Duration{}}
}

func (in *intake) held() int   { return in.work.held.len + in.signals.held.len }
func (in *intake) memory() int { return in.work.held.memory() + in.signals.held.memory() }

// gateFor is nil for a command that is not paced.
func (in *intake) gateFor(cmd *api.Command) *gate {
	switch {
	case len(in.pacedUntil) == 0:
	case in.addsToBacklog(cmd):
		return &in.work
	case cmd.OnlySignals() && in.pacedUntil[backlogName{namespace: cmd.Namespace}] != 0:
		return &in.signals
	}
	return nil
}

// addsToBacklog tells whether a command only adds work, and some of that to a deep backlog.
func (in *intake) addsToBacklog(cmd *api.Command) bool {
	return cmd.OnlyAddsWork() && slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool {
		return in.pacedUntil[backlogName{cmd.Namespace, e.GetPush().GetQueue(), e.GetStart().GetWorkflow()}] != 0
	})
}

// sourcesOf names what a poll takes from. The names lie in the buffer that the poll came in.
func sourcesOf(poll *api.Command) (names []backlogName) {
	if pop := poll.Effects[0].GetPop(); pop != nil {
		names = append(names, backlogName{namespace: poll.Namespace, queue: pop.Queue})
	}
	for _, source := range poll.Effects[0].GetClaim().GetSources() {
		names = append(names, backlogName{namespace: poll.Namespace, workflow: source.Workflow})
		if source.Queue != "" {
			names = append(names, backlogName{namespace: poll.Namespace, queue: source.Queue})
		}
	}
	return names
}

func (in *intake) paces(name backlogName) bool { return in.pacedUntil[name] != 0 }

// admitIntake queues the held commands that there is credit for.
func (l *leader) admitIntake() {
	l.admitFrom(&l.intake.work)
	l.admitFrom(&l.intake.signals)
}

// reviewIntake learns from an entry that has just been applied, and from the replies to its polls.
func (l *leader) reviewIntake(b *batch, replies [][]byte, now time.Duration) {
	in := &l.intake
	// One stall must not pass for saturation.
	in.delay += (min(now-b.proposedAt-l.pacer.quickest, 4*usualPacing.Delay) - in.delay) / pacerMemory
	passed := min(now-in.reviewedAt, backlogMemory/backlogEntries)
	if len(l.held) > 0 {
		passed /= heldMemories
	}
	in.served += passed
	if in.reviewedAt = now; in.delay >= l.pacing.Delay {
		l.creditTakers(b, replies, now)
	}
	if len(in.pacedUntil)+in.held() == 0 {
		return
	}
	maps.DeleteFunc(in.pacedUntil, func(_ backlogName, until time.Duration) bool { return until <= in.served })
	open := in.delay < l.pacing.Delay || len(in.pacedUntil) == 0
	l.reviewGate(&in.work, open, now)
	steps := 0
	for _, r := range b.commands {
		if r.line == runsLine {
			steps++
		}
	}
	in.signals.credit += in.creditFor(steps/stepsPerSignal, in.woken, l.pacing.Woken)
	l.reviewGate(&in.signals, open || l.timeToSpare, now)
}

// creditTakers finds the polls that have taken work from a backlog that is deep, or lately was. It takes it that each has got all that it asked for.
func (l *leader) creditTakers(b *batch, replies [][]byte, now time.Duration) {
	type look struct {
		poll  *Request
		depth int
		paced bool
	}
	in, looks := &l.intake, make([]look, 0, backlogLooks)
	in.taken, in.takenAt = in.taken*max(1-(now-in.takenAt).Seconds(), 0), now
	for i, reply := range replies {
		r := b.polls[i]
		at := slices.IndexFunc(looks, func(k look) bool { return k.poll.topic == r.topic && k.poll.sourceHash == r.sourceHash })
		if reply == nil || at < 0 && len(looks) == backlogLooks {
			continue
		}
		if at < 0 {
			depth := l.workAheadOfNew(r.command)
			l.noteBacklog(r.command, depth)
			at, looks = len(looks), append(looks, look{r, depth, len(in.pacedUntil) > 0 && slices.ContainsFunc(sourcesOf(r.command), in.paces)})
		}
		if looks[at].paced {
			in.taken += float64(r.limit)
			in.work.credit += in.creditFor(r.limit, looks[at].depth, l.pacing.Backlog)
		}
	}
}

// noteBacklog paces what a poll of the entry has taken from, if it has left that deep.
func (l *leader) noteBacklog(poll *api.Command, depth int) {
	in := &l.intake
	if in.woken = 0; depth < l.pacing.Backlog {
		return
	}
	for _, name := range sourcesOf(poll) {
		in.pacedUntil[name] = in.served + backlogMemory
	}
	if in.woken = l.views.CountWoken(poll); in.woken >= l.pacing.Woken {
		in.pacedUntil[backlogName{namespace: poll.Namespace}] = in.served + backlogMemory
	}
}

// creditFor is what may be let in for so much that was taken from a backlog of that depth, which is to be drained down to goal.
func (in *intake) creditFor(taken, depth, goal int) int {
	switch {
	case depth <= goal:
		return taken
	case float64(depth) > in.taken*drainTime.Seconds():
		return (taken*deepIntake + 7) / 8
	}
	return max(taken*goal/depth, taken*leastIntake/8)
}

// refuseAsOverloaded tells the client whether the leader is only busy. One that is cut off has a full queue too.
func (l *leader) refuseAsOverloaded(r *Request) {
	if l.committedAt != 0 && l.host.Mono()-l.committedAt <= intakeTimeout {
		l.refuse(r, errBusy)
	} else {
		l.refuse(r, errOverloaded)
	}
}

var errBusy = &api.Error{Code: errOverloaded.Code, Message: errOverloaded.Message, LeaderCommits: true}
