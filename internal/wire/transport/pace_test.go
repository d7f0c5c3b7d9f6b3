package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func drain(c *Conn) <-chan error {
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = c.Receive()
		}
		ended <- err
	}()
	return ended
}

// newSlowPair awaits an answer that has long been in coming, and its dialer takes all that does come.
func newSlowPair(t *testing.T) (p *pair, broken <-chan error) {
	p = newPair(t)
	p.awaiting.Store(true)
	p.atAcceptor, broken = drain(p.acceptor), drain(p.dialer)
	time.Sleep(10 * slowBeat)
	return p, broken
}

func (p *pair) talk(t *testing.T, gap time.Duration, times int) {
	for range times {
		time.Sleep(gap)
		wantErr(t, p.acceptor.Send(blob("word")), nil)
	}
	synctest.Wait()
}

func TestASideWithLittleToSayPingsSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := newSlowPair(t)
		if n := p.writesWithin(100 * slowBeat); n > 2*101 {
			t.Errorf("%d writes in 100 slow beats", n)
		}
		before := p.far.writes.Load()
		p.talk(t, time.Second, 100)
		if p.far.writes.Load()-before > 101 {
			t.Errorf("%d writes for 100 heartbeats", p.far.writes.Load()-before)
		}
	})
}

func TestSilenceIsNoticedAtEitherPace(t *testing.T) {
	for gap, limit := range map[time.Duration]time.Duration{
		time.Second:           slowBeat + dialerPatience*beat,
		10 * time.Millisecond: beat + dialerPatience*beat,
	} {
		synctest.Test(t, func(t *testing.T) {
			p, broken := newSlowPair(t)
			p.talk(t, gap, fewSends+1)
			p.far.cut.Store(true)
			start := time.Now()
			wantErr(t, <-broken, ErrSilent)
			if time.Since(start) > limit {
				t.Errorf("after messages %v apart, silence was noticed in %v", gap, time.Since(start))
			}
		})
	}
}

func TestNoChangeOfPaceIsTakenForSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, broken := newSlowPair(t)
		for i := range 2000 {
			p.talk(t, time.Duration(i*i%29)*13*time.Millisecond, i%11)
			p.awaiting.Store(i%3 > 0)
			if i%4 > 0 {
				wantErr(t, p.dialer.Send(blob("call")), nil)
			}
			select {
			case err := <-broken:
				t.Fatalf("the dialer, in round %d: %v", i, err)
			case err := <-p.atAcceptor:
				t.Fatalf("the acceptor, in round %d: %v", i, err)
			case <-time.After(time.Duration(i*i%31) * 110 * time.Millisecond):
			}
		}
	})
}
