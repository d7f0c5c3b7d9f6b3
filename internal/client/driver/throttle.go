package driver

import (
	"container/list"
	"context"
	"sync"

	"keelson.dev/keelson/api"
)

const (
	// A throttle lets between leastUnderWay and mostUnderWay commands be under way. A lane has room for no more than that.
	leastUnderWay, mostUnderWay = 4, laneBytes / requestBytes
	// It grows by one for each answersPerGrowth.
	answersPerGrowth = 8
)

// throttles keep the commands that a busy leader paces in the client.
//
// The leader holds such a command briefly, and then refuses it. Thousands of them would be sent and refused again and again, in
// no order. And the partition would keep the replies to all that came after the oldest. So each refusal halves how many may be
// under way, and answers let that grow again. The others wait in line. docs/protocol.md has the rule, and
// journal/design/pushing-back.md the measurements.
type throttles struct {
	mu sync.Mutex
	// byBacklog has only those that some command has a pass for.
	byBacklog map[backlog]*throttle
	// spare is one that nobody uses, so that commands which come one at a time do not each make their own.
	spare *throttle
}

// backlog is what a command adds to: a queue, a workflow, or with neither, the runs that a namespace's signals wake.
type backlog struct{ namespace, queue, workflow string }

type throttle struct {
	backlog
	passes, underWay, limit, answers int
	// cuts counts the halvings. The commands that were under way at one do not cause another.
	cuts uint64
	// The lines have channels. Commands that have been refused go first.
	refused, fresh list.List
	// refusal is the last, and explains a command that is given up in line.
	refusal *api.Error
}

// pass is one command's way through a throttle.
type pass struct {
	all        *throttles
	throttle   *throttle
	underWay   bool
	cutsBefore uint64
}

// passFor takes a command that IsPaced. The pass must leave, whether or not it has entered.
func (all *throttles) passFor(cmd *api.Command) *pass {
	name := backlog{cmd.Namespace, cmd.Effects[0].GetPush().GetQueue(), cmd.Effects[0].GetStart().GetWorkflow()}
	all.mu.Lock()
	defer all.mu.Unlock()
	t := all.byBacklog[name]
	if t == nil {
		if t, all.spare = all.spare, nil; t == nil {
			t = new(throttle)
		}
		if *t = (throttle{backlog: name, limit: mostUnderWay}); all.byBacklog == nil {
			all.byBacklog = map[backlog]*throttle{}
		}
		all.byBacklog[name] = t
	}
	t.passes++
	return &pass{all: all, throttle: t}
}

// enter waits in line, unless ctx ends first.
func (p *pass) enter(ctx context.Context) error {
	t := p.throttle
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	if p.awaitLocked(ctx, &t.fresh); !p.underWay {
		return giveUp(withCause(ctx, ctx.Err()), t.refusal, false)
	}
	return nil
}

// noteBusy takes a busy leader's refusal, and returns when the command may be sent again or ctx has ended.
func (p *pass) noteBusy(ctx context.Context, refusal *api.Error) {
	t := p.throttle
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	if p.cutsBefore == t.cuts {
		t.limit, t.cuts = max(min(t.limit, t.underWay)/2, leastUnderWay), t.cuts+1
		t.refusal = &api.Error{Code: refusal.Code, Message: refusal.Message}
	}
	p.underWay, t.underWay = false, t.underWay-1
	p.awaitLocked(ctx, &t.refused)
}

// awaitLocked lets go of the mutex while it waits.
func (p *pass) awaitLocked(ctx context.Context, line *list.List) {
	t := p.throttle
	if t.underWay < t.limit && t.refused.Len() == 0 {
		p.underWay, p.cutsBefore, t.underWay = true, t.cuts, t.underWay+1
		return
	}
	turn := make(chan struct{})
	place := line.PushBack(turn)
	t.admit()
	p.all.mu.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
	}
	p.all.mu.Lock()
	select {
	case <-turn:
		p.underWay, p.cutsBefore = true, t.cuts
	default:
		line.Remove(place)
	}
}

func (t *throttle) admit() {
	for _, line := range [...]*list.List{&t.refused, &t.fresh} {
		for ; line.Len() > 0 && t.underWay < t.limit; t.underWay++ {
			close(line.Remove(line.Front()).(chan struct{}))
		}
	}
}

func (p *pass) leave() {
	t := p.throttle
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	if t.passes--; t.passes == 0 {
		delete(p.all.byBacklog, t.backlog)
		p.all.spare = t
	}
	if !p.underWay {
		return
	}
	if t.underWay, t.answers = t.underWay-1, t.answers+1; t.answers%answersPerGrowth == 0 {
		t.limit = min(t.limit+1, mostUnderWay)
	}
	t.admit()
}

// isBusy is true of the refusal of a leader that goes on, but has no time for a command.
func isBusy(refusal *api.Error) bool {
	return refusal.Code == api.Code_CODE_OVERLOADED && refusal.LeaderCommits && !refusal.DiskFull
}
