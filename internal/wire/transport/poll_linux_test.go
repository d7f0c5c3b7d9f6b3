package transport

import (
	"bytes"
	"io"
	"runtime"
	"testing"
)

func TestPollingAndWaitingInTurnLoseNothing(t *testing.T) {
	for name, connect := range map[string]func(testing.TB) (*Conn, *Conn){"tcp": overTCP, "tls": overTLS} {
		t.Run(name, func(t *testing.T) {
			a, b := connect(t)
			if !b.CanPoll() {
				t.Fatal("it cannot be polled")
			}
			// next polls for as long as that may bring something, and then waits.
			polled := 0
			next := func(polls bool) (msgs [][]byte, err error) {
				for polls && len(msgs) == 0 {
					msgs, polls = b.Poll()
					runtime.Gosched()
				}
				if b.Muffle(false); len(msgs) == 0 {
					return b.Borrow()
				}
				polled++
				return msgs, nil
			}
			for number := range uint32(120) {
				b.Muffle(true)
				wantErr(t, a.SendNow(numbered(1, number)), nil)
				msgs, err := next(number%3 > 0)
				if wantErr(t, err, nil); len(msgs) != 1 || !bytes.Equal(msgs[0], numbered(1, number)) {
					t.Fatalf("message %d has not come whole and alone", number)
				}
			}
			if polled == 0 {
				t.Error("no poll has brought a message")
			}
			b.Muffle(true)
			closeWrite(a.wrapped)
			_, err := next(true)
			wantErr(t, err, io.EOF)
		})
	}
}
