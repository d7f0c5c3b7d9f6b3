package remote

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/client/driver"
)

const (
	// Nothing is renewed or claimed for a process that has been silent for quietTime. The link ends after
	// silentTicks such times in a row. They are counted, so that a node which was frozen blames nobody.
	quietTime   = time.Second
	silentTicks = 4
	// A process whose thread is blocked gets no more runs after busyTime, and after jamTime loses those that wait for the thread.
	busyTime = time.Second
	jamTime  = 5 * time.Second
	// A process whose last echo is older than backlogTime has frames waiting on its link. It gets no more runs, and its code is not timed.
	backlogTime = 3 * quietTime
	// A ping that takes leastLag longer than the one before tells of a stall, of the network or of this node.
	leastLag = 200 * time.Millisecond
	// lookEvery is how often a request that is held back looks again.
	lookEvery = 20 * time.Millisecond
	// A node that reaches no partition within cutOffTime sends the process to another. That outlasts an election.
	cutOffTime = 4 * time.Second
)

// pulse is what is known of the process.
type pulse struct {
	last atomic.Pointer[ping]
	// jam is closed and replaced at each ping that tells of a blocked thread or a backlog, and at the first after a blocked thread.
	jam atomic.Pointer[chan struct{}]
	// echoed is set once an echo is in the line for the socket. No run may get ahead of the first, or its wait would not show.
	echoed atomic.Bool
	// clearedAt is when code was last allowed to begin.
	clearedAt atomic.Pointer[time.Time]
	// clearedUntilUs is the latest time that has been given for that.
	clearedUntilUs atomic.Int64
	// lagUs adds up the times for which the process's frames were held up on their way, or lay unread here.
	lagUs atomic.Int64
}

type ping struct {
	*api.RemotePing
	readAt time.Time
	// leastUs is a time that the process's clock had reached by readAt. An earlier ping may tell a later one, if this was held up.
	leastUs int64
	// blockedByRun is the main line of the branch that it names. That branch may end before the next ping.
	blockedByRun uint64
}

// leastClockUs is a time that the process's clock has reached, unless that is over a hundredth slower than this node's.
func (p *ping) leastClockUs(now time.Time) int64 {
	return p.leastUs + now.Sub(p.readAt).Microseconds()*99/100
}

// next gives the ping that follows p, which may be nil.
func (p *ping) next(message *api.RemotePing, now time.Time) *ping {
	if p == nil {
		return &ping{RemotePing: message, readAt: now, leastUs: message.ClockUs}
	}
	return &ping{RemotePing: message, readAt: now, leastUs: max(message.ClockUs, p.leastClockUs(now))}
}

func (w *Worker) notePing(message *api.RemotePing) {
	now := time.Now()
	next := w.last.Load().next(message, now)
	next.blockedByRun = w.mainOf(message.BlockedBy)
	before := w.last.Swap(next)
	if before != nil {
		if lag := now.Sub(before.readAt).Microseconds() - (message.ClockUs - before.ClockUs); lag > leastLag.Microseconds() {
			w.lagUs.Add(lag)
		}
	}
	if message.BlockedMs > 0 || w.hasBacklog() || before != nil && before.BlockedMs > 0 {
		close(*w.jam.Swap(new(make(chan struct{}))))
	}
}

func (p *pulse) blockedFor() time.Duration {
	return time.Duration(p.last.Load().BlockedMs) * time.Millisecond
}

func (p *pulse) hasBacklog() bool {
	last := p.last.Load()
	return last.HeardUs != 0 && last.ClockUs-last.HeardUs > backlogTime.Microseconds()
}

// jammedFor is for how long other code than a run's own has kept that from its thread.
func (p *pulse) jammedFor(main uint64) time.Duration {
	if last := p.last.Load(); last.BlockedBy == main || last.blockedByRun == main {
		return 0
	}
	return p.blockedFor()
}

// waitsForThread tells whether other code than the branch's own blocks its thread, be that a sibling's.
// Older SDKs name the main line for all of its arms.
func (b *branch) waitsForThread() bool {
	last := b.worker.last.Load()
	return last.BlockedMs > 0 && last.BlockedBy != b.tag && last.BlockedBy != b.main
}

// isKeptWaiting tells whether the code between the branch's steps may be silent through no fault of its own.
func (b *branch) isKeptWaiting() bool { return b.waitsForThread() || b.worker.hasBacklog() }

// waitOutJam keeps attempts from a jammed process. They could not begin, but would count as calls under way, and so keep their run
// there. Beside a call that has begun, it waits for the next ping.
func (b *branch) waitOutJam() (jammed bool) {
	w := b.worker
	next := *w.jam.Load()
	if w.jammedFor(b.main) < jamTime {
		return false
	}
	if b.BeginStandingDown() {
		return true
	}
	select {
	case <-next:
		return true
	case <-w.hurried.Done():
	case <-b.Stopped():
	case <-w.dead:
	}
	b.Leave()
	return true
}

// clear gives a time on the process's clock that comes no later than length from now. The last ping
// has left the process before it was read here, so every delay of that makes the time earlier.
func (p *pulse) clear(length func() time.Duration) (byUs int64) {
	last, now := p.last.Load(), time.Now()
	p.clearedAt.Store(&now)
	byUs = last.ClockUs + (now.Sub(last.readAt) + min(length(), maxClearance)).Microseconds()
	for latest := p.clearedUntilUs.Load(); latest < byUs && !p.clearedUntilUs.CompareAndSwap(latest, byUs); {
		latest = p.clearedUntilUs.Load()
	}
	return byUs
}

// AwaitWord is for worker.Remote.
func (w *Worker) AwaitWord() {
	for untilUs, heard := w.clearedUntilUs.Load(), false; !heard; {
		heard = w.last.Load().ClockUs > untilUs
		select { // This also gives the branches time for the frames that came with that ping.
		case <-time.After(5 * lookEvery):
		case <-w.dead:
			return
		}
	}
}

var errHeldBack = api.Errorf(api.Code_CODE_UNAVAILABLE, "the request was held back for the worker's process")

// Await is for worker.Remote. Its errors have a refusal, as all of the driver's do.
func (w *Worker) Await(ctx context.Context, effect *api.Effect) error {
	for began := time.Now(); !w.maySend(effect, time.Since(began)); {
		select {
		case <-time.After(lookEvery):
		case <-w.dead:
			return errors.Join(errHeldBack, driver.ErrClosed)
		case <-ctx.Done():
			return errors.Join(errHeldBack, ctx.Err())
		}
	}
	return nil
}

func (w *Worker) maySend(effect *api.Effect, waited time.Duration) bool {
	switch silence := w.link.Silence(); {
	case w.last.Load() == nil:
		return false
	case silence > quietTime: // Its pings may lie in the socket.
		return effect.GetRenew().GetLease() != 0 && !effect.GetRenew().GetGiveUp() && w.link.Unread()
	case effect.GetClaim() != nil:
		return w.echoed.Load() && !w.hasBacklog() && w.blockedFor() < busyTime && (w.hasRoomAgain() || waited > lackTime && w.hasRoomFor(branchBytes))
	case effect.GetProbation().GetSurvived():
		return silence < waited // The run may have killed the machine just now.
	case effect.GetRenew().GetGiveUp(): // No code may begin after that.
		at := w.clearedAt.Load()
		return at == nil || max(time.Since(*at), waited) > maxClearance || w.askedToStop.Load()
	}
	return true
}

// watchSilence returns when ctx has ended, which it sees to if the process has fallen silent.
func (w *Worker) watchSilence(ctx context.Context) {
	for silent := 0; ; {
		select {
		case <-time.After(quietTime):
		case <-ctx.Done():
			return
		}
		if silent++; w.link.Silence() < quietTime || w.link.Unread() {
			silent = 0
		} else if silent >= silentTicks {
			w.link.HangUp()
		}
	}
}

// echoPings shows the process how old its news is. An abort may wait behind many large frames, and its calls must not go on meanwhile.
// Frames that wait in the other direction hold up no abort, so the pings' own delay is left out.
func (w *Worker) echoPings(ctx context.Context) {
	for pause := lookEvery; ; {
		if last := w.last.Load(); last != nil {
			w.link.Send(0, &api.ToWorker{Kind: &api.ToWorker_HeardUs{HeardUs: last.leastClockUs(time.Now())}})
			w.echoed.Store(true)
			pause = quietTime
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// watchReach ends the link if this node is cut off. A driver that is in trouble dials, to try another node, but this one has no other.
func (w *Worker) watchReach(ctx context.Context, redialed <-chan struct{}) {
	for {
		select {
		case <-redialed:
		case <-ctx.Done():
			return
		}
		if len(w.driver.Layout().Nodes) > 1 && !w.reachesCluster(ctx) && ctx.Err() == nil {
			w.link.HangUp()
		}
	}
}

// keysToProbe gives a key of each partition. It may miss one that has a tiny share of the slots.
func keysToProbe(layout *api.Layout, namespace string) (keys []string) {
	const drawsEach = 256
	partitions, found := len(layout.DataPartitions()), map[*api.Partition]bool{}
	for draws := 0; len(keys) < partitions && draws < drawsEach*partitions; draws++ {
		key := strconv.FormatUint(rand.Uint64(), 36)
		if owner := layout.Owner(api.NameSlot(namespace, key)); !found[owner] {
			found[owner], keys = true, append(keys, key)
		}
	}
	return keys
}

func (w *Worker) reachesCluster(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, cutOffTime)
	defer cancel()
	var reached atomic.Bool
	var probes sync.WaitGroup
	keys := keysToProbe(w.driver.Layout(), w.link.Namespace)
	for i, key := range keys {
		probes.Go(func() {
			defer contain.Panic(w.link.HangUp)
			select { // Mostly the first answers, and the others are spared.
			case <-time.After(cutOffTime / 2 * time.Duration(i) / time.Duration(len(keys))):
			case <-ctx.Done():
				return
			}
			get := &api.Query_Get{Get: &api.Get{Key: key}}
			if _, err := w.driver.Ask(ctx, &api.Query{Namespace: w.link.Namespace, Kind: get}); err == nil {
				reached.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return reached.Load()
}
