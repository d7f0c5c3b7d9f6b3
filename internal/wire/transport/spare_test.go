package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// newSharingPairs are the connections of one node. Nothing has been said on them.
func newSharingPairs(t *testing.T, count int) (pairs []*pair, broken []<-chan error) {
	spares := new(Spares)
	for range count {
		p := newPair(t)
		p.awaiting.Store(true)
		p.dialer.in.quickPatience = quickPatience
		p.acceptor.Share(spares)
		drain(p.acceptor)
		pairs, broken = append(pairs, p), append(broken, drain(p.dialer))
	}
	return pairs, broken
}

func TestAQuietClientLeavesABusyNodeAsSoonAsABusyClientDoes(t *testing.T) {
	for _, gap := range []time.Duration{time.Hour, time.Second, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			pairs, broken := newSharingPairs(t, 2)
			for i := range 1000 {
				if pairs[0].talk(t, 5*time.Millisecond, 1); time.Duration(i)*5*time.Millisecond%gap == 0 {
					pairs[1].talk(t, 0, 1)
				}
			}
			if len(broken[1]) > 0 {
				t.Fatalf("with a message every %v, it left a sound node", gap)
			}
			pairs[1].far.cut.Store(true)
			start := time.Now()
			if wantErr(t, <-broken[1], ErrSilent); time.Since(start) > quickPatience+lastLook {
				t.Errorf("with a message every %v, it took %v", gap, time.Since(start))
			}
		})
	}
}

func TestQuietClientsCostABusyNodeFewPingsAndAnIdleOneNoMoreThanEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quiet, beats, messages = 20, 10, 3000
		pairs, broken := newSharingPairs(t, 1+quiet)
		pingsDuring := func(f func()) (pings int64) {
			for _, p := range pairs[1:] {
				p.far.writes.Store(0)
			}
			f()
			for _, p := range pairs[1:] {
				pings += p.far.writes.Load()
			}
			return pings
		}
		talk := func() { pairs[0].talk(t, beats*slowBeat/messages, messages) }
		talk()
		const usual = quiet * (beats + 1)
		if pings := pingsDuring(talk); pings < messages/4 || pings > messages*6/10+usual {
			t.Errorf("%d pings beside %d messages", pings, messages)
		}
		time.Sleep(5 * slowBeat)
		if pings := pingsDuring(func() { time.Sleep(beats * slowBeat) }); pings > usual {
			t.Errorf("%d pings of an idle node", pings)
		}
		for i, b := range broken {
			if len(b) > 0 {
				t.Errorf("connection %d broke: %v", i, <-b)
			}
		}
	})
}
