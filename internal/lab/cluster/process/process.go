// Package process runs the lab's programs: it starts, kills, pauses and restarts them, and adds up
// what they use. On Linux no process outlives the one that started it.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// logTailBytes is how much of a log an error quotes.
	logTailBytes = 4 << 10
	// endTime is how long a process gets to end after SIGTERM.
	endTime = 30 * time.Second
)

// Usage is what a process has used, over all of its lives.
type Usage struct {
	CPU          time.Duration
	RSSBytes     int64 // now
	PeakRSSBytes int64
	WrittenBytes int64 // sent to the disk
}

// Plus is the usage of two processes together. Its memory is the higher of the two.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.CPU + v.CPU, max(u.RSSBytes, v.RSSBytes), max(u.PeakRSSBytes, v.PeakRSSBytes), u.WrittenBytes + v.WrittenBytes}
}

// Process is one program through all of its restarts. It is safe for concurrent use.
//
// An order that finds nothing to act on, such as killing what is already dead, is an error:
// a fault must not miss its target quietly.
type Process struct {
	Name string
	Env  []string // nil for that of this process
	Log  string   // the file that all lives append their output to
	// Cores are those that it may run on, on Linux. None means those of this process.
	Cores []int
	// MayEnd makes it no crash if the program ends by itself with status 0. Since it may do so at any
	// moment, orders then do nothing, and are no error.
	MayEnd bool

	mu     sync.Mutex
	life   *life // nil while it is down
	paused bool
	ended  bool  // its last life ended by itself, as MayEnd allows
	past   Usage // of the lives that were killed
	crash  error // the first exit that nobody ordered
}

// life is one run of the program.
type life struct {
	*os.Process
	exited chan struct{}
	state  *os.ProcessState // set before exited is closed
}

// Start begins a new life.
func (p *Process) Start(program string, args ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		return fmt.Errorf("start %s: it is already running", p.Name)
	}
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Env = p.Env
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()

	l, started := &life{exited: make(chan struct{})}, make(chan error)
	go func() {
		// The child dies with the thread that started it, so that thread must stay.
		runtime.LockOSThread()
		err := confineThread(0, p.Cores)
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait()
			l.state = cmd.ProcessState
			close(l.exited)
			p.noteExit(l, cmd.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	l.Process = cmd.Process
	p.life, p.paused, p.ended = l, false, false
	return nil
}

func (p *Process) noteExit(l *life, state *os.ProcessState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != l {
		return
	}
	p.life = nil
	p.past = p.past.Plus(Usage{CPU: state.UserTime() + state.SystemTime()})
	p.ended = p.MayEnd && state.Success()
	if p.crash == nil && !p.ended {
		p.crash = fmt.Errorf("%s ended by itself (%s). The end of %s:\n%s", p.Name, state, p.Log, p.LogTail())
	}
}

// Kill sends SIGKILL, and returns once the process is gone.
func (p *Process) Kill() error { return p.end(syscall.SIGKILL) }

// Terminate sends SIGTERM, and returns once the process is gone. One that lingers is killed, and that is an error.
func (p *Process) Terminate() error { return p.end(syscall.SIGTERM) }

func (p *Process) end(signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.life
	if p.ended {
		return nil
	}
	if l == nil {
		return fmt.Errorf("signal %q to %s: it is not running", signal, p.Name)
	}
	p.life = nil
	p.past = p.past.Plus(ReadUsage(l.Pid))
	p.past.RSSBytes = 0
	err := p.signal(l, signal)
	late := time.AfterFunc(endTime, func() { _ = l.Kill() }) // it may have just gone
	<-l.exited
	if !late.Stop() && signal != syscall.SIGKILL {
		return fmt.Errorf("%s was still running %v after the signal %q", p.Name, endTime, signal)
	}
	return err
}

// signal excuses a life that has only just ended, if it may.
func (p *Process) signal(l *life, signal syscall.Signal) error {
	err := l.Signal(signal)
	if p.MayEnd && errors.Is(err, os.ErrProcessDone) {
		<-l.exited
		if l.state.Success() {
			return nil
		}
	}
	return err
}

// Pause returns once the process is frozen. Its sockets stay open.
func (p *Process) Pause() error { return p.setPaused(true, syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() error { return p.setPaused(false, syscall.SIGCONT) }

func (p *Process) setPaused(paused bool, signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended {
		return nil
	}
	if p.life == nil || p.paused == paused {
		return fmt.Errorf("signal %q to %s: running is %t, and paused is %t", signal, p.Name, p.life != nil, p.paused)
	}
	p.paused = paused
	if err := p.signal(p.life, signal); err != nil || !paused {
		return err
	}
	awaitFrozen(p.life.Pid)
	return nil
}

// Up tells whether the process is running and not paused.
func (p *Process) Up() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life != nil && !p.paused
}

// Ended tells whether the process is down because it has ended by itself, as MayEnd allows.
func (p *Process) Ended() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended
}

// Crash describes the first exit that was not ordered, or is nil.
func (p *Process) Crash() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crash
}

// Excuse is Crash for a test that has planned for one. It also forgets it.
func (p *Process) Excuse() (crash error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	crash, p.crash = p.crash, nil
	return crash
}

// Usage adds up all lives so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return p.past
	}
	return p.past.Plus(ReadUsage(p.life.Pid))
}

// LogTail is the end of the process's output.
func (p *Process) LogTail() string {
	log, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	tail := make([]byte, min(size, logTailBytes))
	n, _ := log.ReadAt(tail, size-int64(len(tail)))
	return string(tail[:n])
}
