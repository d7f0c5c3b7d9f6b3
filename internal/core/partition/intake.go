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
	// Each entry lets in Least commands, which cost less than the entry itself.
	Least int
}

var usualPacing = Pacing{Delay: 10 * time.Millisecond, Backlog: 1024, Least: 16}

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
	backlogMemory = 500 * time.Millisecond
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
// behind, new work is therefore let in as fast as they take the old. It begins no later for that.
//
// Signals would fill the entries in the same way. But one that is held may lose to its run's timer, so they are paced only
// where they would crowd out the steps: while the woken runs themselves are a deep backlog, and the host has no time to spare.
//
// journal/design/overload.md and paced-signals.md have the measurements.
type intake struct {
	work, signals gate
	// delay is a moving average of how much longer entries take than the quickest.
	delay time.Duration
	// pacedUntil has the backlogs that are deep.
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
	case onlySignals(cmd) && in.pacedUntil[backlogName{namespace: cmd.Namespace}] != 0:
		return &in.signals
	}
	return nil
}

func onlySignals(cmd *api.Command) bool {
	return len(cmd.GetEffects()) > 0 && len(cmd.Conditions) == 0 && cmd.Step == nil &&
		!slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool { return e.GetSignal() == nil })
}

// addsToBacklog tells whether a command only adds work, and some of that to a deep backlog.
func (in *intake) addsToBacklog(cmd *api.Command) bool {
	return cmd.OnlyAddsWork() && slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool {
		return in.pacedUntil[backlogName{cmd.Namespace, e.GetPush().GetQueue(), e.GetStart().GetWorkflow()}] != 0
	})
}

// paceSourcesOf notes that what a poll takes from has a deep backlog.
func (in *intake) paceSourcesOf(poll *api.Command, until time.Duration) {
	// The names lie in the buffer that the poll came in, which is so kept for no longer than backlogMemory.
	if pop := poll.Effects[0].GetPop(); pop != nil {
		in.pacedUntil[backlogName{namespace: poll.Namespace, queue: pop.Queue}] = until
	}
	for _, source := range poll.Effects[0].GetClaim().GetSources() {
		in.pacedUntil[backlogName{namespace: poll.Namespace, workflow: source.Workflow}] = until
		if source.Queue != "" {
			in.pacedUntil[backlogName{namespace: poll.Namespace, queue: source.Queue}] = until
		}
	}
}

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
	if in.delay >= l.pacing.Delay {
		l.creditTakers(b, replies, now)
	}
	if len(in.pacedUntil)+in.held() == 0 {
		return
	}
	maps.DeleteFunc(in.pacedUntil, func(_ backlogName, until time.Duration) bool { return until <= now })
	open := in.delay < l.pacing.Delay || len(in.pacedUntil) == 0
	l.reviewGate(&in.work, open, now)
	steps := 0
	for _, r := range b.commands {
		if r.line == runsLine {
			steps++
		}
	}
	in.signals.credit += steps / stepsPerSignal
	l.reviewGate(&in.signals, open || l.timeToSpare, now)
}

// creditTakers finds the polls that have taken work and left a deep backlog. Each has then taken all that it asked for.
func (l *leader) creditTakers(b *batch, replies [][]byte, now time.Duration) {
	type look struct {
		poll *Request
		deep bool
	}
	looks := make([]look, 0, backlogLooks)
	for i, reply := range replies {
		r := b.polls[i]
		at := slices.IndexFunc(looks, func(k look) bool { return k.poll.topic == r.topic && k.poll.sourceHash == r.sourceHash })
		if reply == nil || at < 0 && len(looks) == backlogLooks {
			continue
		}
		if at < 0 {
			at, looks = len(looks), append(looks, look{r, l.views.EstimateWork(r.command) >= l.pacing.Backlog})
			if looks[at].deep {
				l.intake.paceSourcesOf(r.command, now+backlogMemory)
			}
			if looks[at].deep && l.views.CountWoken(r.command) >= l.pacing.Backlog {
				// The next claim waits for its place in an entry, and then for that entry.
				l.intake.pacedUntil[backlogName{namespace: r.command.Namespace}] = now + backlogMemory + 2*(now-b.proposedAt)
			}
		}
		if looks[at].deep {
			l.intake.work.credit += r.limit
		}
	}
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
