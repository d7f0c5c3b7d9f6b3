// Package thin serves the clients that leave the driver's work to a node, as the Python SDK does. docs/thin-protocol.md has the protocol.
//
// link.go has the frames, the pings and the memory of one connection, and requests.go what each kind of request does.
// worker.go hands the frames of a remote worker to package remote.
package thin

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/remote"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// Path is where a client upgrades an HTTP request to a thin link.
	Path = "/keelson.v1/thin"

	// lengthBytes stand before each message, and are big-endian.
	lengthBytes = 4
	// maxRequestBytes is more than a command may have, so that one which is a little too large gets a proper refusal.
	maxRequestBytes = api.MaxCommandBytes + 64<<10
	// The fields of a request of up to shortBytes take too little memory to be counted.
	shortBytes  = 512
	bufferBytes = 16 << 10
	// maxUnwritten bounds the responses in line for the socket. Further ones wait with their requests.
	maxUnwritten = 256
	// alwaysAdmitted requests of a link wait for memory, and are never refused for want of it.
	alwaysAdmitted = 64
	// maxIdle bounds the goroutines that are kept for further requests, until the next ping.
	maxIdle   = 256
	pingEvery = 500 * time.Millisecond
)

var errMalformed = errors.New("the frame is no request")

// Client is who is at the other end of a link.
type Client struct {
	Namespace string
	// Grant is nil for one who may do anything.
	Grant  *api.Grant
	Memory *lobby.Guest
	// Workers and Dial are for a remote.Link.
	Workers *remote.Roster
	Dial    func(context.Context) (*transport.Conn, error)
}

type link struct {
	Client
	driver    *driver.Driver
	unwritten chan outgoing
	running   sync.WaitGroup
	hangUp    func()
	heard     hearing
	// worker is nil unless the link is one's.
	worker *remote.Worker
	// unread is set while a worker's frame waits for memory, with its pings behind it. The lobby bounds that wait.
	unread atomic.Bool
	// idle counts the goroutines that wait at toIdle for another request.
	idle   atomic.Int32
	toIdle chan func()

	mu      sync.Mutex
	cancels map[uint64]context.CancelFunc // by tag
	turns   map[uint64]*driver.Turn       // by the tag of the read
	// news counts the times that the client may have heard of writes which the driver has not seen. The first is before it
	// came here. covered says for each partition how many of those a linearizable read has followed.
	news    uint64
	covered map[uint32]uint64
}

// outgoing is a response, and what frees its request's memory.
type outgoing struct {
	response *api.ThinResponse
	end      func()
}

// Serve answers requests until the socket or ctx ends, and closes the socket. The Driver must be a shared one.
func Serve(ctx context.Context, socket net.Conn, d *driver.Driver, client Client) {
	l := &link{
		Client: client, driver: d, unwritten: make(chan outgoing, maxUnwritten), toIdle: make(chan func()),
		cancels: map[uint64]context.CancelFunc{}, turns: map[uint64]*driver.Turn{}, news: 1, covered: map[uint32]uint64{},
	}
	l.Memory.Hold(2 * bufferBytes)
	defer l.running.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	l.hangUp, l.heard.Reader, l.heard.began = hangUp, socket, time.Now()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	l.running.Go(func() {
		defer hangUp()
		defer contain.Panic(hangUp)
		l.write(ctx, bufio.NewWriterSize(socket, bufferBytes))
	})
	in := bufio.NewReaderSize(&l.heard, bufferBytes)
	for ctx.Err() == nil {
		if l.read(ctx, in) != nil {
			return
		}
	}
}

// read takes one request. It reads no further while there is no memory for that.
func (l *link) read(life context.Context, in io.Reader) error {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(in, length[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxRequestBytes {
		return errMalformed
	}
	ctx, end, err := l.admit(life, int(size))
	if err != nil {
		return err
	}
	request, refusal, err := l.decode(ctx, in, int(size))
	if err != nil {
		return err // The guest leaves, with all that it holds.
	}
	if l.worker != nil || request.GetWorker() != nil {
		l.toWorker(life, request, refusal, end)
		return nil
	}
	tag := request.Tag
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier := l.cancels[tag]
	switch isCancel := refusal == nil && request.Kind == nil; {
	case isCancel:
		if end(); earlier != nil {
			earlier()
		}
		return nil
	case earlier != nil || tag == 0:
		return errMalformed
	}
	if refusal == nil && request.Id == nil && l.isCrowded(request) {
		refusal = errCrowded
	}
	ctx, cancel := context.WithTimeout(ctx, waitOf(request)+time.Duration(request.TimeoutMs)*time.Millisecond)
	l.cancels[tag] = cancel
	l.spawn(life, func() {
		response := l.respond(ctx, request, refusal)
		cancel()
		l.mu.Lock()
		delete(l.cancels, tag)
		l.mu.Unlock()
		select {
		case l.unwritten <- outgoing{response, end}:
		case <-life.Done():
		}
	})
	return nil
}

var errCrowded = api.Errorf(api.Code_CODE_OVERLOADED, "the node has no memory for more of this connection's reads at a time")

// isCrowded tells whether another read would leave too little memory for replies, and for the writes that keep leases.
// One that waits keeps its memory for long, and so must leave more. The caller holds l.mu.
func (l *link) isCrowded(read *api.ThinRequest) bool {
	spare := len(l.cancels) * bufferBytes
	if read.WaitMs > 0 {
		spare *= 2
	}
	return len(l.cancels) >= alwaysAdmitted && !l.Memory.Fits(spare)
}

// spawn prefers a goroutine whose stack has grown already, since that takes a fifth of a small write's time.
func (l *link) spawn(life context.Context, work func()) {
	select {
	case l.toIdle <- work:
		return
	default:
	}
	l.running.Go(func() {
		defer contain.Panic(l.hangUp)
		for work != nil {
			work()
			work = l.awaitWork(life)
		}
	})
}

func (l *link) awaitWork(life context.Context) func() {
	defer l.idle.Add(-1)
	if l.idle.Add(1) > maxIdle {
		return nil
	}
	select {
	case work := <-l.toIdle:
		return work
	case <-life.Done():
		return nil
	}
}

func (l *link) endIdle() {
	for range l.idle.Load() {
		select {
		case l.toIdle <- nil:
		default:
		}
	}
}

var errTooNew = api.Errorf(api.Code_CODE_INVALID, "the request uses something that this node does not know, so the client may be newer than the cluster")

// decode gives a refusal for a request that can be answered, and an error for one that cannot.
func (l *link) decode(ctx context.Context, in io.Reader, size int) (request *api.ThinRequest, refusal *api.Error, err error) {
	data, request := make([]byte, size), new(api.ThinRequest)
	if _, err := io.ReadFull(in, data); err != nil {
		return nil, nil, err
	}
	if size > shortBytes {
		fields, malformed := api.CountFields(data, request.ProtoReflect().Descriptor())
		if malformed != nil {
			return nil, nil, malformed
		}
		if fields > api.MaxFields {
			request.Tag = tagIn(data)
			return request, api.Errorf(api.Code_CODE_TOO_LARGE, "the request has more than %d fields, counting each item of a list: split it up", api.MaxFields), nil
		}
		l.unread.Store(l.worker != nil)
		defer l.unread.Store(false)
		if err := lobby.RequestOf(ctx).Grow(ctx, fields*api.FieldBytes); err != nil {
			return nil, nil, err
		}
	}
	if err := request.UnmarshalVT(data); err != nil {
		return nil, nil, err
	}
	// A command goes on as it is, and its leader looks for unknown fields.
	if len(request.ProtoReflect().GetUnknown()) > 0 || request.GetCommand() == nil && request.GetTransaction() == nil && rpc.HasUnknown(request) {
		return request, errTooNew, nil
	}
	return request, nil, nil
}

// tagIn finds the tag of a request that is not to be decoded.
func tagIn(data []byte) (tag uint64) {
	for len(data) > 0 {
		number, _, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0
		}
		if number == 1 {
			tag, _ = protowire.ConsumeVarint(data[1:])
		}
		data = data[n:]
	}
	return tag
}

// write sends the greeting, and then responses, layouts and pings. A client need not answer those, so one whose only thread is busy keeps its link.
func (l *link) write(ctx context.Context, out *bufio.Writer) {
	ping := time.NewTicker(pingEvery)
	defer ping.Stop()
	layout, replaced := l.driver.FollowLayout()
	for next := (outgoing{response: &api.ThinResponse{Layout: layout}}); ; {
		next.response.TimeMs = l.driver.FirstSentMs()
		message := api.Encode(next.response)
		_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(message)))) // the next write fails too
		_, err := out.Write(message)
		if len(l.unwritten) == 0 {
			runtime.Gosched() // The other replies of the same entry are about to come.
		}
		if err != nil || len(l.unwritten) == 0 && out.Flush() != nil {
			return
		}
		if next.end != nil {
			next.end()
		}
		select {
		case next = <-l.unwritten:
		case <-replaced:
			layout, replaced = l.driver.FollowLayout()
			next = outgoing{response: &api.ThinResponse{Layout: layout}}
		case <-ping.C:
			l.endIdle()
			if l.unread.Load() {
				l.Memory.Hold(0) // Its pings would have counted as progress.
			}
			next = outgoing{response: new(api.ThinResponse)}
		case <-ctx.Done():
			return
		}
	}
}
