package virtual

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Program is what a process runs: one loop.
type Program interface {
	Receive(from uint32, message any)
	// Unreachable: the connection to that node broke.
	Unreachable(node uint32)
	// Advance follows each run of calls on the loop.
	Advance()
	// Stop frees what the program holds, after its process has died.
	Stop()
}

// Process is one run of a program, from Start until it is killed.
type Process struct {
	// FS is the node's disk, as this process sees it.
	FS vfs.FS

	node      *Node
	program   Program
	disk      *Disk
	paused    bool
	backlog   []func() // what came due during a pause
	advancing bool     // an Advance is scheduled

	// Pebble touches the disk from goroutines of its own.
	dead    atomic.Bool
	mu      sync.Mutex
	onDisk  func(errorfs.Op) error
	crashed func() // finishes a crash that struck in the middle of an event
}

// Start runs a program on a node that has no process.
func (n *Node) Start(start func(*Process) Program) {
	if base := n.world.Draw(Span{0, time.Hour}) - n.world.now; !n.booted {
		n.booted, n.monoBase = true, base
	}
	p := &Process{node: n, disk: n.disk}
	p.FS = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		var err error
		if p.onDisk != nil && !p.dead.Load() {
			err = p.onDisk(op)
		}
		switch isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; {
		case p.dead.Load() && n.KeepsCache && op.Kind.ReadOrWrite() == errorfs.OpIsWrite:
			return syscall.EROFS // The disk may be the next process's.
		case isRead && !p.dead.Load() && n.Unreadable != nil && n.Unreadable(op.Path):
			return syscall.EIO
		}
		return err
	}))
	n.process = p
	p.run(func() { p.program = start(p) })
	p.Do(func() {})
}

// Wall reads the node's clock.
func (p *Process) Wall() time.Time { return Epoch.Add(p.node.world.now + p.node.Skew) }

// Mono runs from an arbitrary start, which is the same until the node loses power.
func (p *Process) Mono() time.Duration {
	now := p.node.world.now
	return p.node.monoBase + now + now*p.node.Drift/1_000_000
}

// Dead tells whether the process has died, which may be in the middle of a call on its loop.
func (p *Process) Dead() bool { return p.dead.Load() }

// Send puts a message on the network. The receiver gets the same value, maybe twice.
func (p *Process) Send(to uint32, message any) {
	if !p.dead.Load() {
		p.node.world.Net.send(link{p.node.ID, to}, message)
	}
}

// Do calls f on the loop: at once, or after a pause, or never if the process is dead.
func (p *Process) Do(f func()) {
	if p.paused {
		p.backlog = append(p.backlog, f)
		return
	}
	p.run(f)
	if p.advancing {
		return
	}
	// Whatever else is due at this instant shares the Advance.
	p.advancing = true
	p.node.world.After(0, func() {
		p.advancing = false
		if !p.paused {
			p.run(p.program.Advance)
		}
	})
}

func (p *Process) run(f func()) {
	if !p.dead.Load() {
		f()
	}
	p.mu.Lock()
	crashed := p.crashed
	p.crashed = nil
	p.mu.Unlock()
	if crashed != nil && p.node.process == p {
		crashed()
	}
}

// After calls f on the loop once d has passed.
func (p *Process) After(d time.Duration, f func()) { p.node.world.After(d, func() { p.Do(f) }) }

// Every calls f on the loop at intervals. Like a real ticker, it drops what a pause made it miss.
func (p *Process) Every(d time.Duration, f func()) {
	p.After(d, func() {
		f()
		p.Every(d, f)
	})
}

// Go runs work a little later, all in one instant, and done on the loop after that.
func (p *Process) Go(work, done func()) {
	n, w := p.node, p.node.world
	w.After(w.Draw(n.WorkTime), func() {
		if w.now < n.stalled && !p.dead.Load() {
			p.Go(work, done)
			return
		}
		p.run(work)
		p.After(w.Draw(n.WorkTime), done)
	})
}

// Pause freezes the loop. Messages wait for it.
func (p *Process) Pause() { p.paused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	p.Do(func() {})
	for _, f := range backlog {
		p.Do(f)
	}
}

// OnDisk shows f every disk operation before it happens; an error from f fails
// it. Only the operations of the loop and of Go's work come in a repeatable order.
func (p *Process) OnDisk(f func(errorfs.Op) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.onDisk = f
}

// CrashAt kills the process, or cuts its power, just before the first disk operation that when accepts.
func (p *Process) CrashAt(powerCut bool, when func(errorfs.Op) bool) {
	p.OnDisk(func(op errorfs.Op) error {
		if when(op) {
			keep := p.node.afterKill
			if powerCut {
				keep = (*Disk).SyncedPart
			}
			disk := keep(p.disk)
			p.dead.Store(true)
			p.crashed = func() { p.node.end(disk, powerCut) }
		}
		return nil
	})
}
