package hosting

import (
	"sync"

	"keelson.dev/keelson/internal/node/beat"
)

// LogWriter makes the writes of all of a node's replicas to its shared log, on one goroutine. Whatever is added
// in one round, or during one sync, shares the next. It never takes a turn, so a replica that hangs holds up no other.
type LogWriter struct {
	rounds *beat.Rounds
	seat   beat.Seat
	// kick has all that was added written, and does not block.
	kick    func()
	kicked  chan struct{}
	closing chan struct{}
	running sync.WaitGroup

	mu    sync.Mutex
	added []sharedWrite
}

type sharedWrite struct {
	logWrite
	loop *loop
}

// NewLogWriter starts the goroutine.
func NewLogWriter(rounds *beat.Rounds) *LogWriter {
	w := &LogWriter{rounds: rounds, kicked: make(chan struct{}, 1), closing: make(chan struct{})}
	w.kick = func() {
		select {
		case w.kicked <- struct{}{}:
		default:
		}
	}
	w.running.Go(w.run)
	return w
}

// Close follows that of every replica.
func (w *LogWriter) Close() {
	close(w.closing)
	w.running.Wait()
}

func (w *LogWriter) add(write sharedWrite) {
	w.mu.Lock()
	w.added = append(w.added, write)
	w.mu.Unlock()
	w.rounds.AtEnd(w.kick)
}

func (w *LogWriter) run() {
	for batch := []sharedWrite(nil); ; clear(batch) {
		select {
		case <-w.kicked:
		case <-w.closing:
			return
		}
		w.mu.Lock()
		batch, w.added = w.added, batch[:0]
		w.mu.Unlock()
		for _, write := range batch {
			write.work() // The first does that of all.
		}
		w.finish(batch)
	}
}

// finish wakes the replicas in one round, so that their acknowledgments leave together.
func (w *LogWriter) finish(batch []sharedWrite) {
	w.rounds.Join(&w.seat)
	defer w.rounds.Leave(&w.seat)
	for _, write := range batch {
		write.loop.offer(write.done)
		write.loop.working.Done()
	}
}

// shareWrite is replica.Config.WriteShared.
func (l *loop) shareWrite(work, done func()) {
	l.countWrite()
	l.working.Add(1)
	l.cfg.LogWriter.add(sharedWrite{logWrite{work, func() { l.endWrite(done) }}, l})
}
