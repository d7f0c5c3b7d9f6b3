package fuzz

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/storage/store"
)

type logEntry struct {
	at   state.Time
	term uint64
	data []byte
}

// partition is two replicas. The checks read the rows of the first.
type partition struct {
	rows.Partition
	machine view.StateMachine
	id      uint32
	term    uint64

	twin      view.StateMachine
	fs        vfs.FS
	disk      *store.Store
	frozen    *store.Flush
	frozenAt  int
	room      int
	unflushed []logEntry
	// answers are those that the twin has given since the last entry, with their encodings of that time.
	answers map[*api.Reply][]byte
	waiters []*waiter
	// watches are the twin's.
	watches *state.Watches

	// recent commands may be repeated, and those that wait are yet to be logged.
	recent, wait []*api.Command
	// copied are the rows that a recovery would go back to.
	copied [][2]string
}

func allRows(s *store.Store) (all [][2]string) {
	for k, v := range s.Scan([]byte{byte(state.Meta)}, []byte{0xff}) {
		all = append(all, [2]string{string(k), string(v)})
	}
	return all
}

func (p *partition) openDisk() {
	var err error
	p.disk, err = store.Open(p.fs, "s", store.Options{RowCache: store.NewRowCache(256 << 10)})
	rows.Must(err)
}

func (p *partition) close() {
	p.Store.Close()
	p.disk.Close()
}

// load gives both replicas new stores with some rows.
func (w *trial) load(p *partition, all [][2]string) {
	p.fs, p.Store, p.frozen, p.unflushed = vfs.NewMem(), store.NewMemory(), nil, nil
	p.answers, p.waiters = map[*api.Reply][]byte{}, nil
	p.openDisk()
	for _, row := range all {
		p.Store.Put([]byte(row[0]), []byte(row[1]))
		p.disk.Put([]byte(row[0]), []byte(row[1]))
	}
	p.machine = w.open(p.Store)
	w.beginTwin(p)
	p.flush()
}

func (w *trial) beginTwin(p *partition) {
	p.twin, p.frozen, p.watches = w.openTwin(p.disk), nil, new(state.Watches)
	p.twin.UseWatches(p.watches)
}

func (p *partition) flush() {
	f := p.disk.Freeze()
	rows.Must(f.Write())
	p.disk.Finish(f)
}

// apply gives an entry to both replicas, and compares them.
func (w *trial) apply(p *partition, e *viewpb.Entry) *view.Applied {
	entry := logEntry{state.Time{Now: w.now, Steady: w.steady, Ceiling: w.now + int64(w.IntN(2)*w.IntN(2)*w.IntN(3000)), Format: w.commands.Format}, p.term, api.Encode(e)}
	if entry.at.Ceiling > w.now {
		w.disputedUpTo = max(w.disputedUpTo, entry.at.Ceiling)
	}
	check := w.OneIn(3) && e.Split == nil && e.Config == nil
	var before map[state.Topic]string
	if check {
		before = p.awaited()
	}
	a, err := p.machine.Apply(entry.at, entry.term, bytes.Clone(entry.data))
	rows.Must(err)
	if check {
		for topic, now := range p.awaited() {
			if was, known := before[topic]; known && now != "" && now != was && !slices.Contains(a.Woken, topic) {
				w.fail("wake", "%q became %q", was, now)
			}
		}
	}
	b := w.applyToTwin(p, entry)
	p.unflushed = append(p.unflushed, entry)
	if !slices.EqualFunc(slices.Concat(a.Commands, a.Polls, a.Relayed), slices.Concat(b.Commands, b.Polls, b.Relayed), bytes.Equal) ||
		p.Store.Digest() != p.disk.Digest() || a.Work != b.Work || !slices.Equal(a.Woken, b.Woken) {
		w.fail("replicas", "differ")
	}
	w.tally["entries"]++
	w.serveWaiters(p, e, b.Woken)
	w.disturbTwin(p)
	w.noteHolds()
	w.afterEntry()
	if len(e.Commands)+len(e.Relayed)+len(e.Polls) > 0 {
		w.observe(p)
	}
	return a
}

// applyToTwin also shows that nothing which lasts points into the entry, or into memory that the entry uses again.
func (w *trial) applyToTwin(p *partition, entry logEntry) *view.Applied {
	data := bytes.Clone(entry.data)
	p.twin.ForeseeNext(p.twin.Foresee(data))
	applied, err := p.twin.Apply(entry.at, entry.term, data)
	rows.Must(err)
	clear(data)
	for reply, was := range p.answers {
		if now := api.Encode(reply); !bytes.Equal(now, was) {
			w.fail("answer", "%q has become %q", was, now)
		}
	}
	clear(p.answers)
	return applied
}

// disturbTwin now and then begins a flush, ends one, or loses all since the last. It also gives the twin
// room for no objects, for a few, or for all, and so evicts the others.
func (w *trial) disturbTwin(p *partition) {
	const all = 64 << 20
	if w.evictions.OneIn(4) && (p.room != all || w.evictions.OneIn(8)) {
		p.room = generate.Pick(w.evictions, 0, 500, 1000, 2000, 4000, 16_000, all)
		p.disk.LimitOverlay(p.room)
	}
	switch {
	case p.frozen == nil && w.OneIn(30):
		p.frozen, p.frozenAt = p.disk.Freeze(), len(p.unflushed)
	case p.frozen != nil && w.OneIn(4):
		rows.Must(p.frozen.Write())
		p.disk.Finish(p.frozen)
		p.frozen, p.unflushed = nil, p.unflushed[p.frozenAt:]
	case w.OneIn(300):
		w.restartTwin(p)
	}
}

// restartTwin loses all since its last flush, and applies that again.
func (w *trial) restartTwin(p *partition) {
	w.tally["restarts"]++
	rows.Must(p.disk.Close())
	p.openDisk()
	w.beginTwin(p)
	for _, old := range p.unflushed {
		_, err := p.twin.Apply(old.at, old.term, bytes.Clone(old.data))
		rows.Must(err)
	}
	if p.Store.Digest() != p.disk.Digest() {
		w.fail("replicas", "differ after a restart")
	}
}
