package part

import (
	"context"
	"net"
	"time"

	"keelson.dev/keelson/examples/tidewell/gateway"
)

// RunGateway is the payment gateway for the benchmark at an address.
func RunGateway(ctx context.Context, bench, listen, ledger string) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	hello := Hello{Role: Gateway, Name: string(Gateway), Port: listener.Addr().(*net.TCPAddr).Port}
	return serve(ctx, bench, hello, func(ctx context.Context, l *link) error {
		server, err := gateway.Open(ledger, l.Workload.Seed, l.behavior)
		if err != nil {
			return err
		}
		go func() { l.fail(server.Serve(listener)) }()
		l.reach(Ready)
		return await(ctx, l.finished)
	})
}

// behavior is that of the present phase. After the last phase it is the file's own.
func (l *link) behavior() gateway.Behavior {
	<-l.started
	w, now := l.Workload, time.Since(l.start)
	g := w.Gateway
	if now < w.Length() {
		g = w.Phases[w.PhaseAt(now)].Gateway
	}
	return gateway.Behavior{
		MinLatency: time.Duration(g.LatencyMs[0] * float64(time.Millisecond)),
		MaxLatency: time.Duration(g.LatencyMs[1] * float64(time.Millisecond)),
		FailBefore: g.FailBefore, FailAfter: g.FailAfter, Decline: g.Decline,
	}
}
