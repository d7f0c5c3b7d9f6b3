// Package gateway is a fake payment gateway, and its client. Like a real one it is slow, fails
// before and after charging, declines cards, and charges once for each idempotency key.
//
//	POST /charges   with an Idempotency-Key header, and what is paid for as the body:
//	                200 charged, 402 declined, 503 try again, or a dropped connection
//	POST /refunds   the same, but it gives back what was charged for the body, and declines later charges for it
//	GET  /ledger    one line for each request that it has handled
package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/valyala/fasthttp"
)

const (
	keyHeader = "Idempotency-Key"
	// maxWordBytes bounds a key, and a reference.
	maxWordBytes = 256
	// maxServed bounds the connections of all clients, below a common limit on open files. Further ones get a 503.
	maxServed = 16_000
)

// Behavior is how well the gateway works. The last three are shares from 0 to 1.
type Behavior struct {
	MinLatency, MaxLatency time.Duration

	FailBefore float64 // of requests: 503, and no charge
	FailAfter  float64 // of the other requests: the connection drops in place of the answer
	Decline    float64 // of payments
}

// Server is the gateway. A request is in the ledger before it is answered, so the Server can be
// killed and opened again.
type Server struct {
	seed     uint64
	behavior func() Behavior
	http     fasthttp.Server

	mu       sync.Mutex
	ledger   *os.File
	line     []byte
	payments map[digest]payment // by key
	bills    map[digest]bill    // by reference
}

// digest stands for a key, so that the garbage collector need not walk millions of them.
type digest [16]byte

type payment struct {
	requests uint32
	decision Outcome // Unavailable while there is none
}

type bill struct {
	charges uint32 // that have not been refunded
	closed  bool   // by a refund
}

// Open reads the ledger in a file, or creates it. Each request asks behavior how to behave.
func Open(ledger string, seed uint64, behavior func() Behavior) (*Server, error) {
	file, err := os.OpenFile(ledger, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	s := &Server{seed: seed, behavior: behavior, ledger: file, payments: map[digest]payment{}, bills: map[digest]bill{}}
	s.http = fasthttp.Server{
		Handler: s.handle, Concurrency: maxServed, NoDefaultServerHeader: true, NoDefaultDate: true, ReadBufferSize: 1024, WriteBufferSize: 1024,
	}
	if err := readLedger(file, func(e Entry) { s.note(digestOf(e.Key), digestOf(e.Reference), e.Outcome) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

// Serve answers requests until Close.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// Close waits for the requests that are under way.
func (s *Server) Close() error { return errors.Join(s.http.Shutdown(), s.ledger.Close()) }

func (s *Server) handle(ctx *fasthttp.RequestCtx) {
	switch path := string(ctx.RequestURI()); {
	case path == "/charges" && ctx.IsPost():
		s.move(ctx, Charged)
	case path == "/refunds" && ctx.IsPost():
		s.move(ctx, Refunded)
	case path == "/ledger" && ctx.IsGet():
		s.sendLedger(ctx)
	default:
		ctx.Error("use POST /charges, POST /refunds or GET /ledger", fasthttp.StatusNotFound)
	}
}

// move handles a charge or a refund.
func (s *Server) move(ctx *fasthttp.RequestCtx, wanted Outcome) {
	entry := Entry{Key: string(ctx.Request.Header.Peek(keyHeader)), Reference: string(ctx.PostBody())}
	if !isWord(entry.Key) || !isWord(entry.Reference) {
		ctx.Error(fmt.Sprintf("the %s header and the body must each be one word of up to %d bytes", keyHeader, maxWordBytes), fasthttp.StatusBadRequest)
		return
	}
	key, behavior := digestOf(entry.Key), s.behavior()
	s.mu.Lock()
	dice := s.dice(entry.Reference, 1+s.payments[key].requests)
	s.mu.Unlock()

	time.Sleep(behavior.MinLatency + time.Duration(dice.Float64()*float64(behavior.MaxLatency-behavior.MinLatency)))
	switch {
	case dice.Float64() < behavior.FailBefore:
		entry.Outcome = Unavailable
	case wanted == Charged && s.dice(entry.Reference, 0).Float64() < behavior.Decline:
		entry.Outcome = Declined
	default:
		entry.Outcome = wanted
	}
	entry.Took = time.Since(ctx.Time())
	decision, err := s.record(key, entry)
	switch {
	case err != nil:
		ctx.Error(err.Error(), fasthttp.StatusInternalServerError)
	case entry.Outcome == Unavailable:
		ctx.SetStatusCode(fasthttp.StatusServiceUnavailable)
	case dice.Float64() < behavior.FailAfter:
		ctx.HijackSetNoResponse(true)
		ctx.Hijack(func(net.Conn) {})
	case decision == Declined:
		ctx.SetStatusCode(fasthttp.StatusPaymentRequired)
	}
}

// dice depend only on the seed and the request, so that a run can be repeated.
func (s *Server) dice(reference string, request uint32) *rand.Rand {
	var salt [12]byte
	binary.LittleEndian.PutUint64(salt[:], s.seed)
	binary.LittleEndian.PutUint32(salt[8:], request)
	return rand.New(rand.NewPCG(xxhash.Sum64(salt[:]), xxhash.Sum64String(reference)))
}

// record writes a request down, and returns the first decision that was made under its key.
func (s *Server) record(key digest, entry Entry) (Outcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reference := digestOf(entry.Reference)
	bill, lines := s.bills[reference], uint32(1)
	switch {
	case entry.Outcome == Unavailable:
	case s.payments[key].decision != Unavailable:
		entry.Outcome = Repeated
	case entry.Outcome == Refunded && bill.charges == 0:
		entry.Outcome = Voided
	case entry.Outcome == Refunded:
		lines = bill.charges
	case bill.closed:
		entry.Outcome = Declined
	}
	s.line = s.line[:0]
	for range lines {
		s.line = entry.appendLine(s.line)
	}
	if _, err := s.ledger.Write(s.line); err != nil {
		return 0, err
	}
	for range lines {
		s.note(key, reference, entry.Outcome)
	}
	return s.payments[key].decision, nil
}

func (s *Server) note(key, reference digest, outcome Outcome) {
	p := s.payments[key]
	p.requests++
	if outcome != Unavailable && outcome != Repeated {
		p.decision = outcome
	}
	s.payments[key] = p
	switch outcome {
	case Charged:
		s.bills[reference] = bill{charges: s.bills[reference].charges + 1}
	case Refunded, Voided:
		s.bills[reference] = bill{closed: true}
	default:
	}
}

func (s *Server) sendLedger(ctx *fasthttp.RequestCtx) {
	s.mu.Lock()
	info, err := s.ledger.Stat()
	s.mu.Unlock()
	if err != nil {
		ctx.Error(err.Error(), fasthttp.StatusInternalServerError)
		return
	}
	ctx.SetBodyStream(io.NewSectionReader(s.ledger, 0, info.Size()), int(info.Size()))
}

func digestOf(key string) digest {
	sum := sha256.Sum256([]byte(key))
	return digest(sum[:len(digest{})])
}

func isWord(s string) bool {
	return s != "" && len(s) <= maxWordBytes && !strings.ContainsAny(s, " \r\n")
}
