package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"keelson.dev/keelson/internal/backup/unsent"
)

var errSilent = errors.New("no byte has moved")

// transfer is call for a request or an answer that may be large. It takes as long as the link needs, and fails only after a silence.
func transfer[Request, Response any](ctx context.Context, j Job, addr string, silence time.Duration, m method[Request, Response], request Request) (Response, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	alarm := time.AfterFunc(silence, func() { giveUp(errSilent) })
	defer alarm.Stop()
	moved := func() { alarm.Reset(silence) }
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if socket := socketOf(got.Conn); socket != nil {
			_ = unsent.Limit(socket) // If it is closed, the call fails.
			go unsent.Watch(ctx, socket, silence/10, moved)
		}
	}})
	response, err := send(traced, j.telling(func(int) { moved() }), addr, m, request)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = &nodeError{addr, fmt.Errorf("%w for %v", errSilent, silence)}
	}
	return response, err
}

// headway rises whenever one of some transfers comes further than it has before. On a full link, that may starve another.
type headway struct{ atomic.Int64 }

// noteBeyond counts the bytes of one attempt. So transfers that always stall at the same place do not keep each other going.
func (h *headway) noteBeyond(furthest *atomic.Int64) func(bytes int) {
	var moved atomic.Int64
	return func(bytes int) {
		if now := moved.Add(int64(bytes)); now > furthest.Load() {
			furthest.Store(now)
			h.Add(1)
		}
	}
}

// socketOf gives nil if there is none.
func socketOf(conn net.Conn) syscall.RawConn {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		conn = wrapper.NetConn()
	}
	if system, ok := conn.(syscall.Conn); ok {
		if socket, err := system.SyscallConn(); err == nil {
			return socket
		}
	}
	return nil
}

// telling is a Job whose calls tell of their bytes as they pass, from any goroutine.
func (j Job) telling(moved func(bytes int)) Job {
	j.Client = new(*j.Client)
	j.Client.Transport = moving{j.Client.Transport, moved}
	return j
}

type moving struct {
	next  http.RoundTripper
	moved func(bytes int)
}

func (m moving) RoundTrip(request *http.Request) (*http.Response, error) {
	counted := *request
	if request.ContentLength > 0 {
		counted.Body = countedBody{request.Body, m.moved}
	}
	response, err := m.next.RoundTrip(&counted)
	if err == nil {
		response.Body = countedBody{response.Body, m.moved}
	}
	return response, err
}

// countedBytes is the most for one read. That of a chunked answer returns only once its buffer is full.
const countedBytes = 4 << 10

type countedBody struct {
	io.ReadCloser
	count func(bytes int)
}

func (b countedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into[:min(len(into), countedBytes)])
	if n > 0 {
		b.count(n)
	}
	return n, err
}
