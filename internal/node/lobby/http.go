package lobby

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// requestBytes is about what a request adds to its connection while it is handled, apart from its headers.
	requestBytes = 16 << 10
	// partBytes is about what it adds for each partition that it asks at once.
	partBytes = 8 << 10
	// bodyCopies is how often a request's body is in memory at once: as it was read, in the RPC library's
	// buffer, decoded, and as a call.
	bodyCopies = 4
	// encodedCopies is how often a reply is in memory while it is encoded and written, besides the reply itself.
	encodedCopies = 5
	// The memory for a body of unknown length is reserved in steps that double, from firstStep on. No length
	// that a client announces counts for more than maxStep.
	firstStep = 1 << 10
	maxStep   = 2*api.MaxCommandBytes + firstStep
	// strangersBodyBytes bounds the body of a request that has shown no credentials.
	strangersBodyBytes = 1 << 10
	// patience is how long a request waits for memory.
	patience = 10 * time.Second
	// envelopeBytes stand before each message in gRPC, and in any stream. They end with its length.
	envelopeBytes = 5

	// TLSBytes is about what TLS adds to a connection, be it in the handshake or after.
	TLSBytes = 48 << 10
	// windowBytes is how much a client can send over HTTP/2 that no handler has read, and frameBytes the largest
	// frame. net/http keeps both for each connection, and would allow a mebibyte of each.
	windowBytes = 128 << 10
	frameBytes  = 16 << 10
)

var (
	errNoRoom        = api.Errorf(api.Code_CODE_OVERLOADED, "the node has no memory to spare for a request of this size: try again")
	errStrangersBody = api.Errorf(api.Code_CODE_TOO_LARGE, "a request that needs no token may have at most %d bytes", strangersBodyBytes)
)

type (
	socketKey  struct{}
	requestKey struct{}
)

// Watch counts the requests and responses of a server whose listener comes from Listen. A connection
// leaves the lobby if a handler takes it over.
func (l *Lobby) Watch(server *http.Server) {
	server.HTTP2 = &http.HTTP2Config{
		MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes, MaxReadFrameSize: frameBytes,
		MaxConcurrentStreams: pooledCalls + extraCalls,
	}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		s := socketOf(conn)
		if _, secure := conn.(*tls.Conn); secure {
			s.guest.Hold(TLSBytes)
		}
		return context.WithValue(ctx, socketKey{}, s)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			socketOf(conn).leave()
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s := r.Context().Value(socketKey{}).(*socket)
		s.seen()
		request := &Request{guest: s.guest, socket: s, began: time.Now(), stranger: true, held: requestBytes + sizeOfHeaders(r)}
		defer request.end()
		request.guest.holdForStranger(request.held)
		ctx := context.WithValue(r.Context(), requestKey{}, request)
		if r.ProtoMajor > 1 { // Any other has its connection to itself.
			request.cut = &cut{w: w}
			ctx, request.cut.cancel = context.WithCancelCause(ctx)
			defer request.cut.close()
		}
		r = r.WithContext(ctx)
		r.Body = &countedBody{ReadCloser: r.Body, of: r, request: request}
		next.ServeHTTP(countedWriter{w, request}, r)
	})
}

func sizeOfHeaders(r *http.Request) int {
	const perValue = 64
	bytes := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += len(name) + len(value) + perValue
		}
	}
	return bytes
}

// Request is what one HTTP request holds of its connection's memory. It is safe for concurrent use.
type Request struct {
	guest  *Guest
	socket *socket
	cut    *cut
	began  time.Time

	mu sync.Mutex
	// held is kept until the handler returns. forBody and forReplies are kept until the response, or the next
	// message of a stream, has been written, and forWrites for as long as a write lasts.
	held, forBody, forReplies, forWrites int
	// stranger is set until Identified is called, and bodyRead once the whole body has come.
	stranger, bodyRead bool
	// counted is set if it is one of its connection's pooledCalls, and extra while all that it holds is from the annex.
	counted, extra bool
	// movedAt is when it last got memory, or had a message taken by its client.
	movedAt time.Time
	// replies is the size of all the replies that the response is being made from, and largest that of the largest.
	replies, largest int
	// expected is the size of the replies that Await has reserved for, and that have yet to come again.
	expected int
	// parts is the most partitions that held has the memory to ask at once.
	parts int
	ended bool
	// awaiting is held by the one call of Await that is reserving, and changed tells that of each Admit and Drop.
	// They are made when they are first needed.
	awaiting, changed chan struct{}
	// finishing is set while it has the lobby's token of that name, and is closed as it gives that back.
	finishing chan struct{}
	// waits is set by Waits, and forWaits is what has been counted for that.
	waits    bool
	forWaits int
}

// RequestOf is the request that a context belongs to, or nil.
func RequestOf(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}

// Began is when an HTTP request's headers were read. For any other it is now. r may be nil.
func (r *Request) Began() time.Time {
	if r == nil || r.began.IsZero() {
		return time.Now()
	}
	return r.began
}

// Identified lets a request whose credentials are good have memory from the pool, in the name of a tenant.
// It must come before the body is read. r may be nil.
func (r *Request) Identified(tenant string) {
	if r == nil {
		return
	}
	r.guest.WorkFor(tenant)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stranger {
		return
	}
	r.guest.holdForStranger(-r.held)
	r.stranger, r.movedAt = false, time.Now()
	if r.cut != nil {
		r.counted = r.socket.countCall()
		r.extra = !r.counted
	}
	if r.extra {
		r.hold(r.held)
	} else {
		r.joinPool()
	}
}

// joinPool counts all that the request holds toward the pool. The caller holds mu.
func (r *Request) joinPool() {
	r.extra = false
	r.guest.Hold(r.total())
	if r.cut != nil {
		r.guest.addRequest(r)
	}
}

// total is all that it holds. The caller holds mu.
func (r *Request) total() int {
	return r.held + r.forBody + r.forReplies + r.forWrites
}

// hold is Guest.Hold in the request's own account. The caller holds mu.
func (r *Request) hold(bytes int) {
	switch {
	case r.stranger:
		r.guest.holdForStranger(bytes)
	case r.extra:
		r.guest.holdInAnnex(bytes)
	default:
		r.guest.Hold(bytes)
	}
}

// Spread waits until it has reserved the memory for asking so many partitions at once. That is kept until the request ends.
func (r *Request) Spread(ctx context.Context, parts int) error {
	r.mu.Lock()
	more := max(parts-r.parts, 0)
	err := r.countForWaits(more * partBytes)
	r.mu.Unlock()
	if more == 0 || err != nil {
		return err
	}
	if err := r.reserve(ctx, more*partBytes, &r.held); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.parts += more
	return nil
}

// reserve adds to one of the request's accounts.
func (r *Request) reserve(ctx context.Context, bytes int, account *int) error {
	if r.reserveInAnnex(bytes, account) {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if r.guest.Reserve(waiting, bytes) != nil {
		return cmp.Or[error](ctx.Err(), errNoRoom)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended { // A goroutine of the request has outlived its handler.
		r.guest.Release(bytes)
		return net.ErrClosed
	}
	*account += bytes
	r.movedAt = time.Now()
	return nil
}

// written frees what was reserved for replies, and for a body that has been answered.
func (r *Request) written() {
	r.mu.Lock()
	defer r.mu.Unlock()
	freed := r.forReplies
	if r.bodyRead {
		freed, r.forBody = freed+r.forBody, 0
	}
	if r.forBody == 0 { // Otherwise small messages could keep the memory for a large body that never comes.
		r.movedAt = time.Now()
	}
	r.hold(-freed)
	r.forReplies, r.replies, r.largest, r.expected = 0, 0, 0, 0
	r.endFinishing()
}

func (r *Request) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.guest.removeRequest(r)
	if r.counted {
		r.socket.uncountCall()
	}
	r.endWait()
	r.endFinishing()
	r.hold(-r.held - r.forBody - r.forReplies)
	r.held, r.forBody, r.forReplies, r.ended = 0, 0, 0, true
}

// countedWriter holds each write until the client has taken it, unless its memory was reserved along with a reply.
type countedWriter struct {
	http.ResponseWriter
	request *Request
}

func (w countedWriter) Write(p []byte) (int, error) {
	r := w.request
	r.socket.seen()
	r.mu.Lock()
	unreserved := max(2*len(p)-r.forReplies, 0)
	if r.forWrites += unreserved; unreserved > 0 {
		r.hold(unreserved)
	}
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.forWrites -= unreserved
		r.hold(-unreserved)
	}()
	return w.ResponseWriter.Write(p)
}

// Flush follows each message of a stream.
func (w countedWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
	w.request.written()
}

func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
