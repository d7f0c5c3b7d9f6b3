package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// tapped counts what is written to a socket, and can lose all of it.
type tapped struct {
	net.Conn
	writes atomic.Int64
	cut    atomic.Bool
}

func (s *tapped) Write(buf []byte) (int, error) {
	s.writes.Add(1)
	if s.cut.Load() {
		return len(buf), nil
	}
	return s.Conn.Write(buf)
}

// pair is a connection whose dialer lets it rest unless awaiting is set.
type pair struct {
	dialer, acceptor     *Conn
	near, far            *tapped
	atDialer, atAcceptor <-chan error
	awaiting             atomic.Bool
}

func newPair(t *testing.T) *pair {
	near, far := net.Pipe()
	p := &pair{near: &tapped{Conn: near}, far: &tapped{Conn: far}}
	p.dialer, p.acceptor = closeLater(t, newConn(p.near, nil).watch(dialerPatience), newConn(p.far, nil).watch(acceptorPatience))
	p.dialer.RestWhen(func() bool { return !p.awaiting.Load() })
	return p
}

// newRestingPair has been left alone for a while, with both of its ends receiving.
func newRestingPair(t *testing.T) *pair {
	p := newPair(t)
	p.atDialer, p.atAcceptor = receiving(p.dialer), receiving(p.acceptor)
	time.Sleep(time.Second)
	return p
}

func (p *pair) writesWithin(d time.Duration) int64 {
	before := p.near.writes.Load() + p.far.writes.Load()
	time.Sleep(d)
	return p.near.writes.Load() + p.far.writes.Load() - before
}

func (p *pair) call(t *testing.T) {
	p.awaiting.Store(true)
	wantErr(t, p.dialer.Send(blob("call")), nil)
	wantErr(t, <-p.atAcceptor, nil)
	p.atAcceptor = receiving(p.acceptor)
}

func TestConnectionRestsOnlyWhileNothingIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRestingPair(t)
		for range 3 {
			if n := p.writesWithin(time.Hour); n != 0 {
				t.Fatalf("%d writes at rest", n)
			}
			p.call(t)
			if p.writesWithin(time.Minute) == 0 {
				t.Fatal("no pings while an answer was awaited")
			}
			wantErr(t, p.acceptor.Send(blob("answer")), nil)
			wantErr(t, <-p.atDialer, nil)
			p.atDialer = receiving(p.dialer)
			p.awaiting.Store(false)
			time.Sleep(time.Second)
		}
	})
}

func TestLateAnswerDoesNotEndARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRestingPair(t)
		wantErr(t, p.acceptor.Send(blob("late")), nil)
		wantErr(t, <-p.atDialer, nil)
		receiving(p.dialer)
		if n := p.writesWithin(time.Hour); n != 0 {
			t.Fatalf("%d writes at rest", n)
		}
		p.call(t)
	})
}

func TestSilenceCountsAgainAfterARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRestingPair(t)
		p.far.cut.Store(true)
		time.Sleep(time.Minute)
		start := time.Now()
		p.call(t)
		wantErr(t, <-p.atDialer, ErrSilent)
		if took := time.Since(start); took < dialerPatience*beat || took > (dialerPatience+1)*beat {
			t.Fatalf("noticed after %v", took)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		p := newRestingPair(t)
		p.call(t)
		p.near.cut.Store(true)
		wantErr(t, <-p.atAcceptor, ErrSilent)
	})
}
