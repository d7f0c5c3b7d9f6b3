package remote

import (
	"cmp"
	"sync"

	"keelson.dev/keelson/api"
)

// maxQueuedFrames bounds the replayed steps by which the process may be ahead of a branch.
const maxQueuedFrames = 8

// port has the frames of one tag. It is a branch's, or that of an attempt which has been abandoned.
type port struct {
	worker *Worker
	tag    uint64
	// ofRun is the tag of its branch's main line, and 0 for abandoned code. The worker's mutex guards it.
	ofRun uint64
	inbox chan Frame
	// gone is closed once the process has no more to do with the tag.
	gone     chan struct{}
	markGone sync.Once
	// free is that of the last frame, which is in use until the branch waits for the next.
	free func()
	// requests is told of at once, since the branch's goroutine may be busy with a read, and the link must not wait for that.
	requests requests
}

// newPort is for a branch of the run whose main line has that tag, or with 0 for a main line.
func (w *Worker) newPort(main uint64) *port {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastTag++
	p := &port{worker: w, tag: w.lastTag, ofRun: cmp.Or(main, w.lastTag), inbox: make(chan Frame, maxQueuedFrames), gone: make(chan struct{}), free: func() {}}
	w.ports[p.tag] = p
	return p
}

// mainOf gives 0 unless the tag is a branch's.
func (w *Worker) mainOf(tag uint64) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.ports[tag]; p != nil {
		return p.ofRun
	}
	return 0
}

// disown leaves the port to abandoned code.
func (p *port) disown() {
	p.worker.mu.Lock()
	defer p.worker.mu.Unlock()
	p.ofRun = 0
}

func (p *port) send(message *api.ToWorker) { p.worker.link.Send(p.tag, message) }

func (p *port) deliver(frame Frame) {
	if held, ok := frame.GetKind().(*api.FromWorker_HeldUp); ok {
		p.requests.note(held.HeldUp, durationOf(frame.WaitedUs/1000))
		frame.Free()
		return
	}
	select {
	case p.inbox <- frame:
	case <-p.gone:
		frame.Free()
	case <-p.worker.closed.Done():
	}
	select {
	case <-p.gone:
		p.drain()
	default:
	}
}

func (p *port) drain() {
	for {
		select {
		case frame := <-p.inbox:
			frame.Free()
		default:
			return
		}
	}
}

// freeFrame must come before each wait for a frame, which may lie in the socket behind one that needs this memory.
func (p *port) freeFrame() {
	p.free()
	p.free = func() {}
}

func (p *port) evict() {
	p.markGone.Do(func() {
		p.forget()
		p.send(&api.ToWorker{Kind: &api.ToWorker_Evict{Evict: true}})
	})
}

func (p *port) forget() {
	p.worker.mu.Lock()
	delete(p.worker.ports, p.tag)
	p.worker.mu.Unlock()
	close(p.gone)
	p.drain()
	p.freeFrame()
}
