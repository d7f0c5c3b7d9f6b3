package part

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/bench/clocks"
	"keelson.dev/keelson/internal/lab/bench/timeline"
)

const (
	// reportEvery bounds what a killed part takes with it.
	reportEvery = 10 * time.Millisecond
	// Each report wakes its worker, which counts as the cost of Keelson's steps. So those that are Sparing together
	// send as many as fewWorkers would, but each reports at least once in sparingReportEvery.
	fewWorkers         = 4
	sparingReportEvery = 200 * time.Millisecond
	// maxUnreported bounds the observations that wait for a benchmark that has stopped listening.
	maxUnreported = 1 << 22
	// maxFindings bounds those of one Report. The first is enough to fail the audit.
	maxFindings = 10
	dialTimeout = 2 * time.Minute
	// connectTimeout lets a part that starts during an outage sit it out.
	connectTimeout = time.Hour
)

// link is a part's end of its connection to the benchmark.
type link struct {
	Assignment
	fail context.CancelCauseFunc

	start    time.Time // set before started is closed
	started  chan struct{}
	finished chan struct{}

	mu   sync.Mutex
	next Report
}

// serve runs a part until the benchmark hangs up. work returns after the order to finish.
func serve(ctx context.Context, bench string, hello Hello, work func(context.Context, *link) error) error {
	conn, err := dial(ctx, bench)
	if err != nil {
		return fmt.Errorf("reach the benchmark: %w", err)
	}
	defer conn.Close()
	l := &link{started: make(chan struct{}), finished: make(chan struct{})}
	ctx, l.fail = context.WithCancelCause(ctx)
	defer l.fail(nil)
	hello.PID = os.Getpid()
	out, in := gob.NewEncoder(conn), gob.NewDecoder(conn)
	if err := errors.Join(out.Encode(hello), in.Decode(&l.Assignment)); err != nil {
		return fmt.Errorf("the benchmark at %s gave this %s no place: %w", bench, hello.Role, err)
	}
	// The generator and the gateway are the measuring instrument, and are tuned so as not to be the limit.
	// A worker is what is measured, so its runtime is left as a user's would be.
	if hello.Role != Worker {
		defer runtime.KeepAlive(ballast())
		if os.Getenv("GOMAXPROCS") == "" {
			go fitThreads(ctx, hello.Role, runtime.GOMAXPROCS(0))
		}
	}
	go l.obey(in)

	reported := make(chan error, 1)
	go func() { reported <- l.sendReports(out) }()
	err = work(ctx, l)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	l.amendReport(func(r *Report) {
		r.Stage = Finished
		if err != nil {
			r.Error = err.Error()
		}
	})
	if err = errors.Join(err, <-reported); err == nil {
		<-ctx.Done() // the audit still needs the gateway
	}
	return err
}

// dial keeps trying, so that the parts and the benchmark can be started in any order.
func dial(ctx context.Context, bench string) (net.Conn, error) {
	for began := time.Now(); ; time.Sleep(10 * reportEvery) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", bench)
		if !errors.Is(err, syscall.ECONNREFUSED) || time.Since(began) > dialTimeout {
			return conn, err
		}
	}
}

func (l *link) obey(in *gob.Decoder) {
	for {
		var order Order
		switch err := in.Decode(&order); {
		case err != nil:
			l.fail(fmt.Errorf("the benchmark has gone: %w", err))
			return
		case order.Finish:
			close(l.finished)
		case order.Clock != 0:
			heard := time.Now().UnixMicro()
			l.amendReport(func(r *Report) { r.Clock = clocks.Reading{Asked: order.Clock, Heard: heard} })
		case order.Profile > 0:
			go l.profile(order.Profile)
		default:
			l.start = order.Start
			close(l.started)
		}
	}
}

// ReportEvery is the time between the part's Reports.
func (a *Assignment) ReportEvery() time.Duration {
	if !a.Sparing {
		return reportEvery
	}
	return min(reportEvery*time.Duration(max(a.Workload.Workers/fewWorkers, 1)), sparingReportEvery)
}

func (l *link) sendReports(out *gob.Encoder) error {
	var spare []timeline.Observation
	for {
		time.Sleep(l.ReportEvery())
		l.mu.Lock()
		r := l.next
		l.next = Report{Stage: r.Stage, Observations: spare[:0]}
		l.mu.Unlock()
		r.CPU, spare = OwnCPU(), r.Observations
		if r.Clock.Asked != 0 {
			r.Clock.Sent = time.Now().UnixMicro()
		}
		if err := out.Encode(&r); err != nil || r.Stage == Finished {
			return err
		}
	}
}

func (l *link) profile(length time.Duration) {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		l.fail(err)
		return
	}
	time.Sleep(length)
	pprof.StopCPUProfile()
	l.amendReport(func(r *Report) { r.Profile = profile.Bytes() })
}

func (l *link) amendReport(change func(*Report)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.next)
}

func (l *link) reach(stage Stage) { l.amendReport(func(r *Report) { r.Stage = stage }) }

func (l *link) add(o timeline.Observation) {
	l.amendReport(func(r *Report) {
		if len(r.Observations) == maxUnreported {
			l.fail(fmt.Errorf("%d observations wait for the benchmark to take them", maxUnreported))
			return
		}
		r.Observations = append(r.Observations, o)
	})
}

// observe notes something about a booking or a job as happening now.
func (l *link) observe(kind timeline.Kind, number int) {
	l.add(timeline.Observation{Kind: kind, Number: uint32(number), Micros: time.Now().UnixMicro()})
}

// reportWrong tells of a wrong answer, which fails the audit.
func (l *link) reportWrong(format string, args ...any) {
	l.amendReport(func(r *Report) {
		if len(r.Findings) < maxFindings {
			r.Findings = append(r.Findings, fmt.Sprintf(format, args...))
		}
	})
}

// connect opens one client for each list of addresses. They last until the process ends.
func (l *link) connect(ctx context.Context) (clients []*keelson.Client, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, addrs := range l.Addrs {
		client, err := keelson.Connect(ctx, keelson.Options{Addr: addrs, Namespace: l.Namespace})
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// await waits for an order.
func await(ctx context.Context, order <-chan struct{}) error {
	select {
	case <-order:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
