package hosting

import (
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/node/collector"
)

// A write of the log is best made by the goroutine whose turn asked for it, once that turn is over. Any other would have to
// be woken. The loop has two goroutines of its own, so one is always free for turns, however long the disk takes.

const (
	// A replica is alone once it has made the last aloneWrites of its node's log writes.
	aloneWrites = 8
	// A peer's reader makes a write only if the last took less than quickWrite. Past that, the next turn relieves it.
	quickWrite = 2 * time.Millisecond
	// quickTurnBytes bounds the entries in flight whose acknowledgment's reader also applies them.
	quickTurnBytes = 32 << 10
)

type logWrite struct{ work, done func() }

// logWrites is under loop.turning, but for its channel and its atomic.
type logWrites struct {
	// passed takes a write to the loop's own goroutines. A replica has one at a time.
	passed chan logWrite
	// kept is for the goroutine that has the turn, if that has offered to make it.
	kept    logWrite
	offered bool

	// number is that of its last write among all of the node's, and own counts its own.
	number, inARow, own uint64
	beganAt, took       time.Duration
	// relief starts another reader for a peer whose reader is in a write.
	relief atomic.Pointer[func()]
}

// writeLog is replica.Config.WriteLog. A write is not kept waiting while its turn goes on to apply entries.
func (l *loop) writeLog(work, done func()) {
	w := &l.logWrites
	l.countWrite()
	if w.offered && !l.partition.MayApply() {
		w.kept = logWrite{work, done}
	} else {
		w.passed <- logWrite{work, done}
	}
}

func (l *loop) countWrite() {
	w := &l.logWrites
	if collector.NoteSync(); l.onBeat.Load() {
		l.clock.NoteEntry()
	}
	number := l.cfg.Waiting.logWrites.Add(1)
	if w.inARow++; number != w.number+1 {
		w.inARow = 0
	}
	w.number, w.own, w.beganAt = number, w.own+1, l.Mono()
}

// turnAndKeepWrite is turn for a goroutine that can wait for the disk afterward. The write that it returns may be empty.
func (l *loop) turnAndKeepWrite() (write logWrite, again bool) {
	w := &l.logWrites
	w.offered = true
	again = l.turn()
	write, w.kept, w.offered = w.kept, logWrite{}, false
	if write.work != nil && (again || l.failure != nil) {
		w.passed <- write
		return logWrite{}, again
	}
	return write, again
}

// finishWrite tells the replica that the work is done.
func (l *loop) finishWrite(write logWrite) { l.bring(func() { l.endWrite(write.done) }) }

func (l *loop) endWrite(done func()) {
	l.logWrites.took = l.Mono() - l.logWrites.beganAt
	l.hasSynced = !l.leading
	done()
}

// bringFromPeer is bring for a peer's reader. A follower then receives, syncs and acknowledges on one thread.
//
// That is the thread that polled the network, and no other does so meanwhile. So it is used only where that is soon over, and no
// other replica is busy. If a write takes long after all, relieve is started to read on, and this reports true.
func (l *loop) bringFromPeer(event func(), relieve *func(), mayWrite bool) (relieved bool) {
	l.put(event)
	if !l.beginTurns() {
		return false
	}
	w := &l.logWrites
	if w.inARow < aloneWrites || l.cfg.Waiting.logWrites.Load() != w.number || w.took >= quickWrite || l.holdings.proposed > quickTurnBytes {
		l.endTurns(true)
		return false
	}
	if l.leading || !mayWrite { // A leader's next acknowledgment may commit an entry without its own disk.
		l.endTurns(l.guestTurns())
		return false
	}
	write, again := l.turnAndKeepWrite()
	if write.work == nil {
		l.endTurns(again)
		return false
	}
	w.relief.Store(relieve)
	l.endTurns(again)
	write.work()
	relieved = w.relief.Swap(nil) == nil
	l.finishWrite(write)
	return relieved
}

// relieveReader keeps a slow disk from stopping heartbeats. It runs in each turn.
func (l *loop) relieveReader(now time.Duration) {
	if w := &l.logWrites; w.relief.Load() != nil && now-w.beganAt >= quickWrite {
		if relieve := w.relief.Swap(nil); relieve != nil {
			l.working.Go(*relieve)
		}
	}
}
