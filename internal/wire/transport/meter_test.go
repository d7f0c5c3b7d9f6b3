package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// testMeter counts what is held. If it has a gate, it grants no more than a small buffer until that is closed.
type testMeter struct {
	atomic.Int64
	gate chan struct{}
}

func (m *testMeter) Hold(bytes int) { m.Add(int64(bytes)) }

func (m *testMeter) TryReserve(int) bool { return false }

func (m *testMeter) Scarce() bool { return false }

func (m *testMeter) Reserve(ctx context.Context, bytes int) error {
	if m.gate != nil && bytes > minReadBytes {
		select {
		case <-m.gate:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	m.Hold(bytes)
	return nil
}

func TestAMessageIsNotReadUntilItsMemoryIsReserved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3 << 20
		a, b := Pipe()
		defer a.Close()
		defer b.Close()
		meter := &testMeter{gate: make(chan struct{})}
		b.SetMeter(meter)
		wantErr(t, a.Send(make(blob, size)), nil)
		received := make(chan int)
		go func() {
			for messages, err := b.Borrow(); err == nil; messages, err = b.Borrow() {
				received <- len(messages[0])
			}
		}()
		// The wait for memory does not count against the sender.
		if time.Sleep(2 * progressTime); meter.Load() != minReadBytes || a.Queued() == 0 {
			t.Fatalf("%d bytes are held, and %d are still to be sent", meter.Load(), a.Queued())
		}
		close(meter.gate)
		if synctest.Wait(); meter.Load() < size || <-received != size {
			t.Fatalf("%d bytes are held for the message", meter.Load())
		}
		if synctest.Wait(); meter.Load() != minReadBytes {
			t.Fatalf("%d bytes are held after it", meter.Load())
		}
	})
}

func TestAMessageThatMakesNoProgressIsTimedOut(t *testing.T) {
	for bytesPerSecond, want := range map[int]error{1: ErrTooSlow, 16 << 10: nil} {
		synctest.Test(t, func(t *testing.T) {
			const size = 1 << 20
			peer, socket := net.Pipe()
			conn := newConn(socket, nil)
			conn.SetMeter(new(testMeter))
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				for _, err := peer.Write(binary.AppendUvarint(nil, size)); err == nil; _, err = peer.Write(make([]byte, bytesPerSecond)) {
					time.Sleep(time.Second)
				}
			}()
			if _, err := conn.Borrow(); !errors.Is(err, want) {
				t.Errorf("at %d bytes a second: %v, want %v", bytesPerSecond, err, want)
			}
			conn.Close()
			<-ended
		})
	}
}

func TestAMessageDoesNotWaitForItsMemoryForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := Pipe()
		defer a.Close()
		defer b.Close()
		b.SetMeter(&testMeter{gate: make(chan struct{})})
		wantErr(t, a.Send(make(blob, 3<<20)), nil)
		defer time.AfterFunc(time.Minute, func() { b.Close() }).Stop()
		_, err := b.Borrow()
		wantErr(t, err, context.DeadlineExceeded)
	})
}
