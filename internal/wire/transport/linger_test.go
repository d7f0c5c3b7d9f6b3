package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type switchedMeter struct{ scarce atomic.Bool }

func (*switchedMeter) Hold(int)                           {}
func (*switchedMeter) TryReserve(int) bool                { return true }
func (*switchedMeter) Reserve(context.Context, int) error { return nil }
func (m *switchedMeter) Scarce() bool                     { return m.scarce.Load() }

func TestALingeringCloseIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		size   int
		meddle func(*Conn, *switchedMeter)
		lasts  time.Duration
	}{
		"after small answers":   {100, func(*Conn, *switchedMeter) {}, 0},
		"for a peer that pings": {lingerBytes, func(*Conn, *switchedMeter) {}, lingerTime},
		"when memory is scarce": {lingerBytes, func(_ *Conn, m *switchedMeter) { m.scarce.Store(true) }, time.Second},
		"when it is evicted":    {lingerBytes, func(c *Conn, _ *switchedMeter) { _ = c.Close() }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				c, meter := newConn(near, nil).watch(acceptorPatience), new(switchedMeter)
				defer c.Close()
				c.SetMeter(meter)
				linger := c.LingerAfterSilence()
				wantErr(t, c.Send(make(blob, test.size)), nil)
				_, err := c.Receive()
				wantErr(t, err, ErrSilent)
				var ping func()
				ping = func() {
					if _, err := far.Write(pingBytes); err == nil {
						time.AfterFunc(beat/2, ping)
					}
				}
				go ping()
				defer time.AfterFunc(time.Second, func() { test.meddle(c, meter) }).Stop()
				began := time.Now()
				linger()
				if took := time.Since(began); took < test.lasts || took > test.lasts+beat {
					t.Errorf("it has lingered for %v", took)
				}
			})
		})
	}
}
