package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
)

// A rival echoes requests of 100 bytes, which start with the caller's number.
// It calls reply with each answer, from any goroutine.
type rival func(b *testing.B, reply func([]byte)) (send func(blob))

func thisTransport(ask, answer func(*Conn, ...Message) error) rival {
	return func(b *testing.B, reply func([]byte)) func(blob) {
		client, server := overTCP(b)
		go func() {
			var out []Message
			for msgs, err := server.Receive(); err == nil; msgs, err = server.Receive() {
				out = out[:0]
				for i := range msgs {
					out = append(out, (*blob)(&msgs[i]))
				}
				_ = answer(server, out...)
			}
		}()
		go func() {
			for msgs, err := client.Receive(); err == nil; msgs, err = client.Receive() {
				for _, m := range msgs {
					reply(m)
				}
			}
		}()
		return func(m blob) { _ = ask(client, m) }
	}
}

// rawCodec spares connect the cost of protobuf, which thisTransport does not pay either.
type rawCodec struct{}

func (rawCodec) Name() string                  { return "raw" }
func (rawCodec) Marshal(m any) ([]byte, error) { return bytes.Clone(*m.(*blob)), nil }
func (rawCodec) MarshalAppend(buf []byte, m any) ([]byte, error) {
	return append(buf, *m.(*blob)...), nil
}
func (rawCodec) Unmarshal(data []byte, m any) error {
	*m.(*blob) = bytes.Clone(data)
	return nil
}

const echoPath, requestSize = "/test.Echo/Echo", 100

func overHTTP2(b *testing.B, handler http.Handler) *connect.Client[blob, blob] {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &protocols
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 10_000}
	server.Start()
	b.Cleanup(server.Close)
	h2 := &http.Transport{Protocols: &protocols, MaxConnsPerHost: 1}
	b.Cleanup(h2.CloseIdleConnections)
	return connect.NewClient[blob, blob](&http.Client{Transport: h2}, server.URL+echoPath,
		connect.WithGRPC(), connect.WithCodec(rawCodec{}), connect.WithAcceptCompression("gzip", nil, nil))
}

func connectUnary(b *testing.B, reply func([]byte)) func(blob) {
	client := overHTTP2(b, connect.NewUnaryHandlerSimple(echoPath,
		func(_ context.Context, m *blob) (*blob, error) { return m, nil }, connect.WithCodec(rawCodec{})))
	return func(m blob) {
		if _, err := client.CallUnary(b.Context(), connect.NewRequest(&m)); err != nil {
			b.Error(err)
		}
		reply(m)
	}
}

func connectStream(b *testing.B, reply func([]byte)) func(blob) {
	stream := overHTTP2(b, connect.NewBidiStreamHandler(echoPath, func(_ context.Context, s *connect.BidiStream[blob, blob]) error {
		for {
			frame, err := s.Receive()
			if err != nil || s.Send(frame) != nil {
				return nil
			}
		}
	}, connect.WithCodec(rawCodec{}))).CallBidiStream(b.Context())
	var mu sync.Mutex
	var pending blob
	wake := make(chan struct{}, 1)
	b.Cleanup(func() { close(wake) })
	go func() {
		defer stream.CloseRequest()
		var frame blob
		for range wake {
			mu.Lock()
			frame, pending = pending, frame[:0]
			mu.Unlock()
			if len(frame) > 0 {
				_ = stream.Send(&frame)
			}
		}
	}()
	go func() {
		defer stream.CloseResponse()
		for frame, err := stream.Receive(); err == nil; frame, err = stream.Receive() {
			for m := range slices.Chunk(*frame, requestSize) {
				reply(m)
			}
		}
	}()
	return func(m blob) {
		mu.Lock()
		pending = append(pending, m...)
		mu.Unlock()
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func noNetwork(_ *testing.B, reply func([]byte)) func(blob) { return func(m blob) { reply(m) } }

// BenchmarkRivals paces callers who share one connection. Run it with -benchtime=1x.
func BenchmarkRivals(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // a heap this small would be collected all the time
	for _, r := range []struct {
		name    string
		connect rival
	}{
		{"pacing-only", noNetwork},
		{"send+send", thisTransport((*Conn).Send, (*Conn).Send)},
		{"send+now", thisTransport((*Conn).Send, (*Conn).SendNow)},
		{"now+now", thisTransport((*Conn).SendNow, (*Conn).SendNow)},
		{"connect-stream", connectStream},
		{"connect-unary", connectUnary},
	} {
		b.Run("busy/"+r.name, func(b *testing.B) { race(b, r.connect, 2000, 10*time.Millisecond) })
		b.Run("medium/"+r.name, func(b *testing.B) { race(b, r.connect, 200, 10*time.Millisecond) })
		b.Run("eager/"+r.name, func(b *testing.B) { race(b, r.connect, 16, 50*time.Microsecond) })
		b.Run("light/"+r.name, func(b *testing.B) { race(b, r.connect, 1, 2*time.Millisecond) })
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func race(b *testing.B, connect rival, callers int, period time.Duration) {
	const length = 1500 * time.Millisecond
	replies, took := make([]chan struct{}, callers), make([][]time.Duration, callers)
	for i := range replies {
		replies[i], took[i] = make(chan struct{}, 1), make([]time.Duration, 0, length/period+1)
	}
	send := connect(b, func(m []byte) { replies[binary.BigEndian.Uint32(m)] <- struct{}{} })
	send(make(blob, requestSize))
	<-replies[0]
	cpu, start := cpuTime(), time.Now()
	var wg sync.WaitGroup
	for i := range callers {
		wg.Go(func() {
			m := make(blob, requestSize)
			binary.BigEndian.PutUint32(m, uint32(i))
			for due := period * time.Duration(i) / time.Duration(callers); max(due, time.Since(start)) < length; due += period {
				time.Sleep(due - time.Since(start))
				began := time.Now()
				send(m)
				<-replies[i]
				took[i] = append(took[i], time.Since(began))
			}
		})
	}
	wg.Wait()
	cpu = cpuTime() - cpu
	all := slices.Concat(took...)
	b.ReportMetric(float64(len(all))/time.Since(start).Seconds(), "requests/s")
	b.ReportMetric(float64(cpu.Microseconds())/float64(len(all)), "cpu-µs")
	slices.Sort(all)
	b.ReportMetric(float64(all[len(all)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(0, "ns/op")
}
