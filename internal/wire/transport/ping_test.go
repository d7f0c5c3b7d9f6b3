package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on synctest's clock, so their sleeps take no time.

// watched returns a Conn that pings and counts silence, and the bare other end.
func watched(t *testing.T) (*Conn, net.Conn) {
	near, far := net.Pipe()
	c := newConn(near, nil).watch(dialerPatience)
	t.Cleanup(func() { wantErr(t, c.Close(), nil) })
	return c, far
}

func TestSilentPeerIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := watched(t)
		fill(t, c)
		start, waiting := time.Now(), sendWaiting(t, t.Context(), c)
		wantErr(t, <-receiving(c), ErrSilent)
		if took := time.Since(start); took < dialerPatience*beat || took > (dialerPatience+1)*beat {
			t.Fatalf("noticed after %v", took)
		}
		wantErr(t, <-waiting, ErrSilent)
		wantErr(t, <-receiving(c), ErrSilent)
	})
}

func TestIdleConnectionStaysUpAndSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, far := watched(t)
		b, _ := closeLater(t, newConn(far, nil).watch(dialerPatience), a)
		wantErr(t, a.Send(make(blob, maxReadBytes/2)), nil)
		receiveN(t, b, 1)
		atA, atB := receiving(a), receiving(b)
		time.Sleep(time.Minute + beat/2)
		synctest.Wait()
		if held := cap(a.out) + cap(a.spare) + cap(b.in.buf); held > minReadBytes {
			t.Errorf("idle buffers hold %d bytes", held)
		}
		wantErr(t, a.Send(blob("hello")), nil)
		wantErr(t, b.Send(blob("hello")), nil)
		wantErr(t, <-atA, nil)
		wantErr(t, <-atB, nil)
	})
}

func TestBackPressureIsNotFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, far := watched(t)
		b, _ := closeLater(t, newConn(far, nil).watch(dialerPatience), a)
		sent, atA := fill(t, a), receiving(a)
		time.Sleep(time.Minute)
		receiveN(t, b, sent)
		wantErr(t, b.Send(blob("caught up")), nil)
		wantErr(t, <-atA, nil)
	})
}

func TestTricklingMessageIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far := watched(t)
		received := receiving(c)
		for _, b := range []byte("\x0bone by one.") {
			time.Sleep((dialerPatience - 1) * beat)
			_, err := far.Write([]byte{b})
			wantErr(t, err, nil)
		}
		wantErr(t, <-received, nil)
	})
}

// pausing is a socket in a process that is frozen just before its first read.
type pausing struct {
	net.Conn
	pause time.Duration
}

func (p *pausing) Read(buf []byte) (int, error) {
	time.Sleep(p.pause)
	p.pause = 0
	return p.Conn.Read(buf)
}

// The peer wakes a little after we do, as when a whole machine was paused.
func TestOurOwnPauseIsNotThePeersSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newConn(&pausing{near, time.Minute}, nil).watch(dialerPatience)
		defer c.Close()
		received := receiving(c)
		time.Sleep(time.Minute + 2*beat)
		_, err := far.Write([]byte("\x02hi"))
		wantErr(t, err, nil)
		wantErr(t, <-received, nil)
	})
}
