package thin

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/node/remote"
)

// admit waits for a frame's memory. A worker's branches have that for its short frames, and its pings must not wait.
func (l *link) admit(life context.Context, size int) (_ context.Context, end func(), _ error) {
	if l.worker == nil || size > shortBytes {
		l.unread.Store(l.worker != nil)
		defer l.unread.Store(false)
		return l.Memory.Begin(life, size)
	}
	l.Memory.Hold(0) // That counts as progress.
	return life, func() {}, nil
}

// toWorker takes a frame of a link that is a worker's, or that becomes one now.
func (l *link) toWorker(life context.Context, request *api.ThinRequest, refusal *api.Error, free func()) {
	frame := remote.Frame{FromWorker: request.GetWorker(), Tag: request.Tag, Refusal: refusal, Free: free}
	if refusal != nil {
		frame.FromWorker = nil
	}
	if l.worker != nil {
		l.worker.Deliver(frame)
		return
	}
	send := func(tag uint64, message *api.ToWorker) { l.sendToWorker(life, tag, message) }
	l.worker = remote.New(life, remote.Link{
		Namespace: l.Namespace, Memory: l.Memory, Roster: l.Workers, Dial: l.Dial,
		Send: send, Silence: l.heard.silence, Unread: l.unread.Load, HangUp: l.hangUp,
	})
	if refusal == nil {
		refusal = l.Grant.Allows(api.Right_RIGHT_WORKER, l.Namespace)
	}
	if refusal != nil {
		send(0, &api.ToWorker{Kind: &api.ToWorker_Stopped{Stopped: refusal}})
		return
	}
	l.running.Go(func() {
		defer contain.Panic(l.hangUp)
		l.worker.Run(frame.GetHello()) // It keeps the hello, and so that frame's memory.
	})
}

func (l *link) sendToWorker(life context.Context, tag uint64, message *api.ToWorker) {
	next := outgoing{response: &api.ThinResponse{Tag: tag, Worker: message}}
	if size := message.SizeVT(); size > shortBytes {
		l.Memory.Hold(size)
		next.end = func() { l.Memory.Hold(-size) }
	}
	select {
	case l.unwritten <- next:
	case <-life.Done():
	}
}

// hearing notes when bytes were last read. Those of a large frame count too, since the pings wait behind that.
type hearing struct {
	io.Reader
	began time.Time
	last  atomic.Int64
}

func (h *hearing) Read(p []byte) (int, error) {
	n, err := h.Reader.Read(p)
	if n > 0 {
		h.last.Store(int64(time.Since(h.began)))
	}
	return n, err
}

func (h *hearing) silence() time.Duration { return time.Since(h.began) - time.Duration(h.last.Load()) }
