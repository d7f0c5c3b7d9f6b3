package transport

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// newQuickPair has an acceptor that has just had much to say. With onQuiet, its dialer takes it for an equal.
func newQuickPair(t *testing.T, onQuiet func()) (p *pair, broken <-chan error) {
	p = newPair(t)
	p.awaiting.Store(true)
	if p.dialer.in.quickPatience = quickPatience; onQuiet != nil {
		p.dialer.OnQuiet(onQuiet)
	}
	p.atAcceptor, broken = drain(p.acceptor), drain(p.dialer)
	p.talk(t, 10*time.Millisecond, 3*manySends)
	return p, broken
}

func TestABusySideIsGivenUpSoonAfterTheLongestHiccup(t *testing.T) {
	for phase := range 25 {
		synctest.Test(t, func(t *testing.T) {
			p, broken := newQuickPair(t, nil)
			p.talk(t, 9*time.Millisecond, phase)
			p.far.cut.Store(true)
			start := time.Now()
			wantErr(t, <-broken, ErrSilent)
			if took := time.Since(start); took != quickPatience+lastLook {
				t.Errorf("it took %v", took)
			}
		})
	}
}

// hiccuping holds up its next write.
type hiccuping struct {
	net.Conn
	next atomic.Bool
}

func (s *hiccuping) Write(buf []byte) (int, error) {
	if s.next.Swap(false) {
		time.Sleep(300 * time.Millisecond)
	}
	return s.Conn.Write(buf)
}

func TestAHiccupOf300MillisecondsIsNoSilenceAtAnyChangeOfPace(t *testing.T) {
	for lull := time.Duration(0); lull < 4*slowBeat; lull += 37 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			socket := &hiccuping{Conn: far}
			p := new(pair)
			p.dialer, p.acceptor = closeLater(t, newConn(near, nil).watch(dialerPatience), newConn(socket, nil).watch(acceptorPatience))
			p.dialer.OnQuiet(func() { t.Errorf("it was taken for quiet after a lull of %v", lull) })
			drain(p.acceptor)
			drain(p.dialer)
			p.talk(t, 10*time.Millisecond, 3*manySends)
			time.Sleep(lull)
			socket.next.Store(true)
			time.Sleep(2 * slowBeat)
		})
	}
}

func TestAQuietEqualIsReportedAndKeptForAsLongAsEver(t *testing.T) {
	for silence, ends := range map[time.Duration]bool{2 * quickPatience * 3 / 4: false, (dialerPatience + 1) * beat: true} {
		t.Run(fmt.Sprint(silence), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var reports atomic.Int64
				p, broken := newQuickPair(t, func() { reports.Add(1) })
				p.far.cut.Store(true)
				time.Sleep(silence)
				p.far.cut.Store(false)
				time.Sleep(time.Minute)
				if reports.Load() != 1 || (len(broken) > 0 && errors.Is(<-broken, ErrSilent)) != ends {
					t.Errorf("there were %d reports, and the connection has ended: %v", reports.Load(), p.dialer.Ended())
				}
			})
		})
	}
}

func TestQuickPingsEndWithTheTalkAndOutlastARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, broken := newQuickPair(t, nil)
		p.awaiting.Store(false)
		time.Sleep(time.Minute)
		p.awaiting.Store(true)
		wantErr(t, p.dialer.Send(blob("call")), nil)
		time.Sleep(5 * slowBeat)
		if n := p.writesWithin(100 * slowBeat); n > 2*101 || len(broken) > 0 {
			t.Errorf("%d writes in 100 slow beats, and %d breaks", n, len(broken))
		}
	})
}

func TestASideThatHasPromisedNothingGetsTheUsualPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		p.awaiting.Store(true)
		p.dialer.in.quickPatience, p.acceptor.pace.quick.allowed = quickPatience, false // as in the last release
		drain(p.acceptor)
		broken := drain(p.dialer)
		p.talk(t, 10*time.Millisecond, 3*manySends)
		p.far.cut.Store(true)
		start := time.Now()
		if wantErr(t, <-broken, ErrSilent); time.Since(start) < dialerPatience*beat {
			t.Errorf("it was given up after %v", time.Since(start))
		}
	})
}

func TestAQuickPingLeavesTheReaderItsBuffer(t *testing.T) {
	r := reader{buf: append(make([]byte, 0, maxReadBytes), quickPingBytes...)}
	if _, err := r.split(true); err != nil || cap(r.buf) != maxReadBytes {
		t.Errorf("the buffer has room for %d bytes: %v", cap(r.buf), err)
	}
}

func TestASideThatSaysMuchInFewBatchesIsBusyToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, broken := newQuickPair(t, nil)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			wantErr(t, p.acceptor.Send(blob("a"), blob("b"), blob("c"), blob("d")), nil)
		}
		synctest.Wait()
		p.far.cut.Store(true)
		start := time.Now()
		if wantErr(t, <-broken, ErrSilent); time.Since(start) > quickPatience+lastLook {
			t.Errorf("it was given up after %v", time.Since(start))
		}
	})
}

// On a busy node, the goroutine that owes a Flush may wait long for a processor.
func TestASideWhoseWriterIsHeldUpIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, broken := newQuickPair(t, nil)
		if _, err := p.acceptor.Queue(blob("answer")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * quickPatience)
		if len(broken) > 0 || p.acceptor.Queued() > 0 {
			t.Error("the answer still waits, and has kept the pings back")
		}
	})
}
