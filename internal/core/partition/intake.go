package partition

import (
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// A partition is saturated while its entries take saturationDelay longer than the quickest.
	saturationDelay = 10 * time.Millisecond
	// A poll that leaves deepBacklog jobs or runs behind paces their intake for backlogMemory.
	deepBacklog   = 1024
	backlogMemory = 500 * time.Millisecond
	// backlogLooks bounds the backlogs that are measured after one entry.
	backlogLooks = 8
	// Each entry lets in leastIntake commands, which cost less than the entry itself.
	leastIntake = 16
	// A command that has been held for intakeTimeout is refused, well before its client would suspect the link.
	intakeTimeout = 400 * time.Millisecond
)

// intake paces clients' pushes and starts while the partition is saturated.
//
// Steps come only as fast as they are answered, and new work as fast as clients like. So new work would fill each
// entry, and use the time that the workers are waiting for, only to lie in a backlog. Where takers already leave a deep one
// behind, new work is therefore let in as fast as they take the old. It begins no later for that.
//
// journal/design/overload.md has the measurements.
type intake struct {
	// held has a line for each client, and the lines take turns.
	held queue
	// credit is how many jobs or runs may be let in.
	credit int
	// delay is a moving average of how much longer entries take than the quickest.
	delay time.Duration
	// pacedUntil has the backlogs that are deep.
	pacedUntil map[backlogName]time.Duration
}

// backlogName has either a queue or a workflow.
type backlogName struct{ namespace, queue, workflow string }

func newIntake() intake {
	return intake{held: queue{lines: map[lineName]*line{}}, pacedUntil: map[backlogName]time.Duration{}}
}

// paces tells whether a command only adds work, and some of that to a deep backlog.
func (in *intake) paces(cmd *api.Command) bool {
	return len(in.pacedUntil) > 0 && cmd.OnlyAddsWork() && slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool {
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

// next takes the first command of the line whose turn it is.
func (in *intake) next() *Request {
	q := &in.held
	l := q.order[0]
	r := in.takeFrom(l)
	if q.order = q.order[1:]; len(l.requests) > 0 {
		q.order = append(q.order, l)
	}
	return r
}

// takeFrom leaves it to its caller to take an empty line out of the order.
func (in *intake) takeFrom(l *line) *Request {
	q, r := &in.held, l.pop()
	q.len--
	q.bytes -= r.weight
	q.countHeavy(r, -1)
	if len(l.requests) == 0 {
		delete(q.lines, l.name)
	}
	return r
}

// holdIntake is for a command that the intake paces.
func (l *leader) holdIntake(r *Request) {
	if r.since = l.host.Mono(); l.intake.held.hasRoom(r, r.since, l.queueLimit-l.queue.memory()) {
		l.intake.held.add(r)
	} else {
		l.refuseAsOverloaded(r)
	}
}

// admitIntake queues the held commands that there is credit for.
func (l *leader) admitIntake() {
	in := &l.intake
	if l.queue.len+len(l.inFlight) == 0 { // No entry would bring more.
		in.credit = max(in.credit, leastIntake)
	}
	for in.held.len > 0 && in.credit > 0 {
		r := in.next()
		in.credit -= len(r.command.Effects)
		l.enqueueWithinLimit(r)
	}
}

// reviewIntake learns from an entry that has just been applied, and from the replies to its polls.
func (l *leader) reviewIntake(b *batch, replies [][]byte, now time.Duration) {
	in := &l.intake
	// One stall must not pass for saturation.
	in.delay += (min(now-b.proposedAt-l.pacer.quickest, 4*saturationDelay) - in.delay) / pacerMemory
	if in.delay >= saturationDelay {
		l.creditTakers(b.polls, replies, now)
	}
	if len(in.pacedUntil)+in.held.len == 0 {
		return
	}
	maps.DeleteFunc(in.pacedUntil, func(_ backlogName, until time.Duration) bool { return until <= now })
	if in.delay < saturationDelay || len(in.pacedUntil) == 0 {
		in.credit = entryRequests
	}
	in.credit = min(max(in.credit, min(in.credit, 0)+leastIntake), entryRequests)
	in.held.order = slices.DeleteFunc(in.held.order, func(held *line) bool {
		for len(held.requests) > 0 && now-held.requests[0].since >= intakeTimeout {
			l.refuseAsOverloaded(in.takeFrom(held))
		}
		return len(held.requests) == 0
	})
}

// creditTakers finds the polls that have taken work and left a deep backlog. Each has then taken all that it asked for.
func (l *leader) creditTakers(polls []*Request, replies [][]byte, now time.Duration) {
	type look struct {
		poll *Request
		deep bool
	}
	looks := make([]look, 0, backlogLooks)
	for i, reply := range replies {
		r := polls[i]
		at := slices.IndexFunc(looks, func(k look) bool { return k.poll.topic == r.topic && k.poll.sourceHash == r.sourceHash })
		if reply == nil || at < 0 && len(looks) == backlogLooks {
			continue
		}
		if at < 0 {
			at, looks = len(looks), append(looks, look{r, l.views.EstimateWork(r.command) >= deepBacklog})
			if looks[at].deep {
				l.intake.paceSourcesOf(r.command, now+backlogMemory)
			}
		}
		if looks[at].deep {
			l.intake.credit += r.limit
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
