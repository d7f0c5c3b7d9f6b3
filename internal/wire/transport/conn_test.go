package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// blob is a Message that is its own encoding.
type blob []byte

func (b blob) SizeVT() int                                    { return len(b) }
func (b blob) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, b), nil }

func wantErr(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func serve(t testing.TB, handler http.HandlerFunc) (addr string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func closeLater(t testing.TB, a, b *Conn) (*Conn, *Conn) {
	t.Cleanup(func() { wantErr(t, errors.Join(a.Close(), b.Close()), nil) })
	return a, b
}

func overTCP(t testing.TB) (client, server *Conn) {
	accepted := make(chan *Conn, 1)
	addr := serve(t, func(w http.ResponseWriter, r *http.Request) {
		c, _ := Accept(w, r)
		accepted <- c
	})
	client, err := Dial(t.Context(), addr, "/", nil)
	wantErr(t, err, nil)
	return closeLater(t, client, <-accepted)
}

func overPipe(t testing.TB) (*Conn, *Conn) {
	a, b := Pipe()
	return closeLater(t, a, b)
}

// receiveN returns the next n messages.
func receiveN(t testing.TB, c *Conn, n int) (all [][]byte) {
	t.Helper()
	for len(all) < n {
		msgs, err := c.Receive()
		wantErr(t, err, nil)
		all = append(all, msgs...)
	}
	return all
}

// numbered is a message whose every byte follows from its sender and number.
func numbered(sender byte, number uint32) blob {
	size := number * 7 % 300
	if number%250 == 100 {
		size = 2 * maxReadBytes
	}
	return append(binary.BigEndian.AppendUint32([]byte{sender}, number), bytes.Repeat([]byte{sender + byte(number)}, int(size))...)
}

func TestEachSendersMessagesArriveWholeAndInOrder(t *testing.T) {
	for name, connect := range map[string]func(testing.TB) (*Conn, *Conn){"tcp": overTCP, "tls": overTLS, "pipe": overPipe} {
		t.Run(name, func(t *testing.T) {
			const senders, count = 12, 500
			a, b := connect(t)
			ways := []func(...Message) error{a.Send, a.SendNow, func(m ...Message) error { return a.SendWait(t.Context(), m...) }}
			var wg sync.WaitGroup
			defer wg.Wait()
			for sender := range byte(senders) {
				wg.Go(func() {
					for number := range uint32(count) {
						send := ways[(int(sender)+int(number))%len(ways)]
						if err := send(numbered(sender, number)); err != nil {
							t.Error(err)
						}
					}
				})
			}
			// Checking only at the end also shows that delivered bytes are left alone.
			var next [senders]uint32
			for _, m := range receiveN(t, b, senders*count) {
				if !bytes.Equal(m, numbered(m[0], next[m[0]])) {
					t.Fatalf("message %d of sender %d is wrong", next[m[0]], m[0])
				}
				next[m[0]]++
			}
		})
	}
}

// With every sender waiting for an answer, a message that no writer came for would stop the test.
func TestNoMessageIsLeftInTheQueue(t *testing.T) {
	const callers = 6
	client, server := overTCP(t)
	var answers [callers]chan struct{}
	for i := range answers {
		answers[i] = make(chan struct{}, 1)
	}
	go each(server, func(m []byte) { _ = server.Send(blob(m)) })
	go each(client, func(m []byte) { answers[m[0]] <- struct{}{} })
	var wg sync.WaitGroup
	for caller := range byte(callers) {
		wg.Go(func() {
			for i := range 100 << (caller / 2) {
				if err := []func(...Message) error{client.Send, client.Send, client.SendNow}[i%3](blob{caller}); err != nil {
					t.Error(err)
					return
				}
				<-answers[caller]
			}
		})
	}
	wg.Wait()
}

// each handles messages until the connection ends.
func each(c *Conn, handle func([]byte)) {
	for msgs, err := c.Receive(); err == nil; msgs, err = c.Receive() {
		for _, m := range msgs {
			handle(m)
		}
	}
}

func TestSendNowFinishesWhatTheSocketWouldNotTake(t *testing.T) {
	largest := bytes.Repeat([]byte("0123456789abcdeX"), MaxMessageBytes/16)
	for name, connect := range map[string]func(testing.TB) (*Conn, *Conn){"tcp": overTCP, "tls": overTLS} {
		a, b := connect(t)
		wantErr(t, a.SendNow(blob(largest)), nil)
		wantErr(t, a.SendNow(blob("after")), nil)
		if got := receiveN(t, b, 2); !bytes.Equal(got[0], largest) || string(got[1]) != "after" {
			t.Fatalf("the messages changed on the way over %s", name)
		}
	}
}

func TestRefusedSendQueuesNothing(t *testing.T) {
	a, b := overPipe(t)
	wantErr(t, a.Send(blob("refused too"), make(blob, MaxMessageBytes+1)), ErrTooLarge)
	wantErr(t, a.Send(blob("next")), nil)
	if got := receiveN(t, b, 1); string(got[0]) != "next" {
		t.Fatalf("received %q", got)
	}
}

// fill sends to a peer that is not receiving until there is no room.
func fill(t *testing.T, c *Conn) (sent int) {
	m := make(blob, 1<<20)
	for range MaxQueuedBytes / len(m) {
		wantErr(t, c.Send(m), nil)
		sent++
	}
	wantErr(t, c.Send(m), ErrFull)
	wantErr(t, c.SendNow(m), ErrFull)
	return sent
}

func sendWaiting(t *testing.T, ctx context.Context, c *Conn) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.SendWait(ctx, blob("waited")) }()
	synctest.Wait()
	if len(result) > 0 {
		t.Fatalf("SendWait returned %v without room", <-result)
	}
	return result
}

func TestSendWaitGetsRoomWhenThePeerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := overPipe(t)
		sent := fill(t, a)
		result := sendWaiting(t, t.Context(), a)
		if got := receiveN(t, b, sent+1); string(got[sent]) != "waited" {
			t.Fatal("the message that waited is not last")
		}
		wantErr(t, <-result, nil)
		synctest.Wait()
		if a.Queued() != 0 {
			t.Fatalf("%d bytes still count as queued", a.Queued())
		}
	})
}

func TestWaitsEndWithTheContextOrTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := overPipe(t)
		fill(t, a)
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, closed, received := sendWaiting(t, ctx, a), sendWaiting(t, t.Context(), a), receiving(a)
		cancel()
		wantErr(t, <-cancelled, context.Canceled)
		wantErr(t, a.Close(), nil)
		wantErr(t, <-closed, ErrClosed)
		wantErr(t, <-received, ErrClosed)
		wantErr(t, a.Send(blob("late")), ErrClosed)
	})
}

// receiving reports the outcome of one Receive.
func receiving(c *Conn) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Receive()
		result <- err
	}()
	return result
}

func TestLastMessageLeavesBeforeClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := overPipe(t)
		received := receiving(b)
		wantErr(t, a.Send(blob("goodbye")), nil)
		wantErr(t, a.Close(), nil)
		wantErr(t, <-received, nil)
		wantErr(t, <-receiving(b), io.EOF)
	})
}

func TestDialReportsARefusal(t *testing.T) {
	addr := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", "Thu, 01 Jan 1970 00:00:05 GMT")
		http.Error(w, r.URL.Path+" does not know "+r.Header.Get("Token"), http.StatusUnauthorized)
	})
	_, err := Dial(t.Context(), addr, "/peer", http.Header{"Token": {"abc"}})
	want := Refusal{http.StatusUnauthorized, "/peer does not know abc", time.Unix(5, 0).UTC()}
	if got, ok := errors.AsType[*Refusal](err); !ok || *got != want {
		t.Fatalf("got %v, want %v", err, &want)
	}
}

func TestDialGivesUpOnAServerThatNeverAnswers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	addr := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	})
	_, err := Dial(ctx, addr, "/", nil)
	wantErr(t, err, context.Canceled)
}

func TestAcceptExplainsItselfToPlainHTTP(t *testing.T) {
	w := httptest.NewRecorder()
	_, err := Accept(w, httptest.NewRequest(http.MethodGet, "/connect", nil))
	if err == nil || w.Code != http.StatusUpgradeRequired || !strings.Contains(w.Body.String(), Protocol) {
		t.Fatalf("got %v, and answered %d %q", err, w.Code, w.Body)
	}
}

func TestMessageThatArrivesWithTheHandshakeIsKept(t *testing.T) {
	client, server := net.Pipe()
	go func() {
		_, _ = server.Read(make([]byte, 4096))
		_, _ = io.WriteString(server, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: "+Protocol+"\r\n\r\n\x05hello")
		server.Close()
	}()
	early, err := upgrade(client, "http://node/", nil)
	wantErr(t, err, nil)
	if got := receiveN(t, newConn(client, early), 1); string(got[0]) != "hello" {
		t.Fatalf("received %q", got)
	}
}

func TestMeterFollowsTheBuffers(t *testing.T) {
	a, b := Pipe()
	defer b.Close()
	held := new(testMeter)
	a.SetMeter(held)
	const size = 3 << 20
	if err := a.Send(make(blob, size)); err != nil || held.Load() < size {
		t.Fatalf("%d bytes are held for an unread message: %v", held.Load(), err)
	}
	if _, err := b.Receive(); err != nil {
		t.Fatal(err)
	}
	a.mu.Lock()
	err := a.awaitBelow(t.Context(), 1)
	a.mu.Unlock()
	if err != nil || held.Load() != 0 {
		t.Fatalf("%d bytes are held after it was read: %v", held.Load(), err)
	}
}
