package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

// proc is a node's program: a replica, and its Machine, which keeps a row for each proposal.
type proc struct {
	*virtual.Process
	g   *group
	id  uint32
	r   *replica.Replica
	err error // why it last stopped, or failed to open

	working  int  // Host.Go work that has not finished
	offLoop  bool // some of it is running
	store    *store.Store
	count    int // rows
	loads    int
	executed int
	leading  bool
	term     uint64
	mine     map[uint64]uint64 // the numbers of its proposals, by index

	skewed      bool // applies wrongly, as a bug would
	holdFlushes bool // no flush finishes
	holdFork    bool // the making of the next child's folder never begins

	slowLog time.Duration // how much later it hears that a log write has ended

	// While holdReads is set, each entry wants rows from the disk, and no fetch of them gets anywhere. wanted says that the next work is one.
	holdReads, wanted bool
	// With wantsLate, an entry wants those only once it is the next. next is the proposal that was last said to be that, until it is applied.
	wantsLate bool
	next      []byte
}

type host struct {
	virtual.Host
	p *proc
}

func (h host) Go(work, done func()) {
	p, held := h.p, false
	if p.holdFork && p.r.Forking() {
		p.holdFork = false
		return
	}
	if p.wanted {
		p.wanted = false
		h.goOnceReadsGoOn(work, done)
		return
	}
	var finish func()
	var delay time.Duration
	finish = func() {
		switch {
		case held && p.holdFlushes:
			p.After(time.Millisecond, finish)
		case delay > 0:
			p.After(delay, done)
		default:
			done()
		}
	}
	p.working++
	h.Host.Go(func() {
		if p.holdFlushes || p.slowLog > 0 {
			p.OnDisk(func(op errorfs.Op) error {
				if strings.Contains(op.Path, "/log/") {
					delay = p.slowLog
				} else if op.Kind == errorfs.OpCreate {
					held = true
				}
				return nil
			})
			defer p.OnDisk(nil)
		}
		p.offLoop = true
		work()
		p.offLoop = false
		p.working--
	}, finish)
}

func (h host) goOnceReadsGoOn(work, done func()) {
	if h.p.holdReads {
		h.p.After(replica.TickInterval, func() { h.goOnceReadsGoOn(work, done) })
	} else {
		h.Go(work, done)
	}
}

func newProc(g *group, id uint32, process *virtual.Process) *proc {
	p := &proc{Process: process, g: g, id: id}
	g.procs[id] = p
	p.open()
	p.After(g.Draw(virtual.Span{Max: replica.TickInterval}), func() {
		p.Every(replica.TickInterval, func() {
			if p.r != nil {
				p.limitDisk()
				p.r.Tick()
			}
		})
	})
	return p
}

func (p *proc) open() {
	h := host{virtual.Host{Process: p.Process}, p}
	cfg := replica.Config{
		Node: p.id, FS: p.FS, Dir: dataDir, Placement: p.g.told[p.id], Witness: h, Refusals: p.g.refusals[p.id],
		Logger: slog.New(tracer{p}), Log: raftlog.Options{SegmentBytes: 64 << 10, CacheBytes: 8 << 10},
	}
	p.g.tune(&cfg)
	r, err := replica.Open(cfg, h, p)
	p.r = r
	if err != nil {
		p.err = err
		p.g.note("node %d cannot open: %v", p.id, err)
		p.After(reopenDelay, p.open)
	} else {
		p.limitDisk()
	}
}

func (p *proc) Receive(from uint32, message any) {
	if p.r != nil {
		m := message.(virtual.Envelope).Open()
		if m.RollCall != nil && p.g.readmitsNobody {
			m.RollCall.ReturnTicket = 0
		}
		p.r.Receive(from, m)
	}
}

func (p *proc) Unreachable(node uint32) {
	if p.r != nil {
		p.r.Unreachable(node)
	}
}

func (p *proc) Advance() {
	if p.r == nil {
		return
	}
	if err := p.r.Advance(); err != nil && p.working == 0 {
		_ = p.r.Close() // a failed disk may fail again
		p.r, p.err = nil, err
		p.After(reopenDelay, p.open)
	} else if p.r.Pending() {
		p.After(10*time.Microsecond, func() {})
	}
}

func (p *proc) Stop() {
	delete(p.g.procs, p.id)
	if p.r != nil {
		_ = p.r.Close() // on a disk that nobody will read
	}
}

func (p *proc) propose() {
	if !p.leading {
		return
	}
	g := p.g
	number := g.newProposal()
	index, err := p.r.Propose(payload(number, g.padding))
	if err != nil {
		g.refused[number] = true
	} else {
		p.mine[index] = number
	}
}

// payload does not compress.
func payload(number uint64, padding int) []byte {
	data := binary.BigEndian.AppendUint64(nil, number)
	for x := number; len(data) < 8+padding; {
		x = x*6364136223846793005 + 1442695040888963407
		data = binary.BigEndian.AppendUint32(data, uint32(x>>32))
	}
	return data
}

func (p *proc) read() {
	if !p.leading {
		return
	}
	before := len(p.g.history)
	p.r.Barrier(func(err error) {
		if err == nil {
			p.g.barriers++
			p.require(p.count >= before, "a barrier passed with %d of %d writes applied", p.count, before)
		}
	})
}

func (p *proc) require(ok bool, format string, args ...any) {
	if !ok {
		p.g.t.Fatalf("at %v on node %d: %s", p.g.Now(), p.id, fmt.Sprintf(format, args...))
	}
}

var countKey, wrongKey = []byte("\x01count\xff\xff"), []byte("\x03oops\xff\xff")

func rowKey(n int) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{2}, uint64(n)), 0xff, 0xff)
}

func (p *proc) Load(s *store.Store, _ uint32) {
	p.require(!p.leading, "loaded a state while leading")
	p.store, p.count, p.next = s, 0, nil
	p.loads++
	if value, ok := s.Get(countKey); ok {
		p.count = int(binary.BigEndian.Uint64(value))
	}
}

func (p *proc) Apply(index uint64, at replica.Stamp, data []byte) {
	g, entry := p.g, applied{index, binary.BigEndian.Uint64(data), at}
	p.require(p.next == nil || bytes.Equal(p.next, data), "proposal %x was to be the next, and %x is", p.next, data)
	p.next = nil
	if member, ok := g.givenUp[p.id]; g.isLost(p.id, index) || ok && member == p.r.Status().Member {
		return
	}
	if p.count == len(g.history) {
		p.checkNew(entry)
		g.history = append(g.history, entry)
	}
	p.require(g.history[p.count] == entry, "write %d is %+v here and %+v elsewhere", p.count, entry, g.history[p.count])
	p.store.Insert(rowKey(p.count), data)
	p.count++
	p.executed++
	if !slices.Contains(g.executors[index], p.id) {
		g.executors[index] = append(g.executors[index], p.id)
	}
	p.store.Put(countKey, binary.BigEndian.AppendUint64(nil, uint64(p.count)))
	if p.skewed {
		p.store.Put(wrongKey, nil)
	}
	if number, ok := p.mine[index]; ok {
		p.require(number == entry.number, "index %d was promised to proposal %d and went to %d", index, number, entry.number)
		delete(p.mine, index)
		g.acked = p.count
	}
}

func (p *proc) checkNew(e applied) {
	g := p.g
	p.require(!g.refused[e.number], "proposal %d was refused, and applied", e.number)
	trueTime := virtual.Epoch.Add(g.proposed[e.number]).UnixMicro()
	p.require(e.at.Time <= trueTime, "a stamp is %d µs ahead of the true time", e.at.Time-trueTime)
	if len(g.history) == 0 {
		return
	}
	last := g.history[len(g.history)-1]
	p.require(e.index > last.index && e.number > last.number, "%+v follows %+v", e, last)
	p.require(e.at.Time >= last.at.Time && e.at.Steady >= last.at.Steady, "time went back from %+v to %+v", last.at, e.at)
	passed := (g.proposed[e.number] - g.proposed[last.number]).Microseconds()
	p.require(e.at.Steady-last.at.Steady <= passed, "steady time gained %d µs in %d µs", e.at.Steady-last.at.Steady, passed)
}

func (p *proc) Foresee(data []byte) [][]byte {
	if !p.wantsLate {
		p.wantRows(data)
	}
	return [][]byte{data}
}

func (p *proc) ForeseeNext(parts [][]byte) {
	p.require(p.next == nil, "two proposals were next at once")
	if p.next = parts[0]; p.wantsLate {
		p.wantRows(p.next)
	}
}

func (p *proc) wantRows(data []byte) {
	if p.holdReads {
		p.wanted = p.store.WantRange(rowKey(int(binary.BigEndian.Uint64(data))), []byte{3}, 1)
	}
}

func (p *proc) Recap() []byte { return nil }

func (p *proc) Skip(_, index uint64, _ []byte) {
	p.next = nil
	p.require(!p.leading, "took rows while leading")
	value, _ := p.store.Get(countKey)
	p.count = int(binary.BigEndian.Uint64(value))
	p.require(p.g.history[p.count-1].index == index, "has %d rows at index %d", p.count, index)
}

func (p *proc) Leap(uint64) {}

func (p *proc) Lead(leading bool) {
	p.require(leading != p.leading, "Lead(%v) came twice", leading)
	p.leading, p.mine = leading, map[uint64]uint64{}
	if leading {
		p.term = p.r.Now().Term
		other, ok := p.g.leaders[p.term]
		p.require(!ok || other == p.id, "node %d led term %d too", other, p.term)
		p.g.leaders[p.term] = p.id
	}
}

// checkRows is false if it meets damage, which it reports to the replica.
func (p *proc) checkRows() (ok bool) {
	defer func() {
		if recovered := recover(); recovered != nil {
			p.Do(func() { p.r.Fail(recovered.(store.Failure)) })
		}
	}()
	n := 0
	for _, value := range p.store.Scan([]byte{2}, []byte{3}) {
		p.require(bytes.Equal(value, payload(p.g.history[n].number, len(value)-8)), "row %d is wrong", n)
		n++
	}
	p.require(n == p.count, "has %d rows of %d", n, p.count)
	return true
}

// tracer writes a replica's log to the group's trace.
type tracer struct{ p *proc }

func (tracer) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (t tracer) WithAttrs([]slog.Attr) slog.Handler             { return t }
func (t tracer) WithGroup(string) slog.Handler                  { return t }

func (t tracer) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	r.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
	t.p.g.note("  node %d: %s", t.p.id, line)
	return nil
}
