// Package part holds the processes that a benchmark is made of: workers, the generator and the
// gateway. Each dials the benchmark, from any machine, learns the workload from it, and reports what
// it observes. They reach Keelson only through the public SDK.
//
// A part sends a Hello, and gets an Assignment. From then on it sends Reports and gets Orders. All are in gob,
// or else, for a worker in another language, lines of JSON.
package part

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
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
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

const (
	// reportEvery bounds what a killed part takes with it.
	reportEvery = 10 * time.Millisecond
	// maxUnreported bounds the observations that wait for a benchmark that has stopped listening.
	maxUnreported = 1 << 22
	// maxFindings bounds those of one Report. The first is enough to fail the audit.
	maxFindings = 10
	dialTimeout = 2 * time.Minute
	// connectTimeout lets a part that starts during an outage sit it out.
	connectTimeout = time.Hour
)

// Role is what a part does.
type Role string

const (
	Worker    Role = "worker"
	Generator Role = "generator"
	Gateway   Role = "gateway"
)

// Hello introduces a part. One that was killed comes back under the same name.
type Hello struct {
	Role Role
	Name string
	Port int // the gateway's
}

// Assignment is all that a part needs to get ready.
type Assignment struct {
	Workload  *workload.Workload
	Namespace string
	// Addrs has a list of nodes for each client that the part opens.
	Addrs   []string
	Gateway string
}

// Order has one field set.
type Order struct {
	Start   time.Time // of the first phase
	Profile time.Duration
	Finish  bool
}

// Stage is how far a part has come.
type Stage int

const (
	Preparing Stage = iota
	Ready
	// Idle means that all of the generator's pushes and signals have been answered.
	Idle
	Finished
)

// Report is what a part has to tell since its last.
type Report struct {
	Stage        Stage
	CPU          time.Duration // since the process started
	Observations []timeline.Observation
	// Findings are wrong answers. Each fails the audit.
	Findings []string
	Readings []timeline.Reading
	Profile  []byte
	// Error is why the part cannot go on.
	Error string
}

// Encoder and Decoder are of gob or of JSON.
type (
	Encoder interface{ Encode(any) error }
	Decoder interface{ Decode(any) error }
)

// Accept is for the benchmark's end of a connection. It speaks as the part does.
func Accept(conn net.Conn) (Decoder, Encoder) {
	in := bufio.NewReader(conn)
	if first, _ := in.Peek(2); string(first) == `{"` { // an error shows at the first Decode
		return json.NewDecoder(in), json.NewEncoder(conn)
	}
	return gob.NewDecoder(in), gob.NewEncoder(conn)
}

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
	out, in := gob.NewEncoder(conn), gob.NewDecoder(conn)
	if err := errors.Join(out.Encode(hello), in.Decode(&l.Assignment)); err != nil {
		return fmt.Errorf("the benchmark at %s gave this %s no place: %w", bench, hello.Role, err)
	}
	defer runtime.KeepAlive(ballast())
	if os.Getenv("GOMAXPROCS") == "" {
		go fitThreads(ctx, hello.Role, runtime.GOMAXPROCS(0))
	}
	go l.obey(in)

	reported := make(chan error, 1)
	go func() { reported <- l.report(out) }()
	err = work(ctx, l)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	l.tell(func(r *Report) {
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
		case order.Profile > 0:
			go l.profile(order.Profile)
		default:
			l.start = order.Start
			close(l.started)
		}
	}
}

func (l *link) report(out *gob.Encoder) error {
	var spare []timeline.Observation
	for {
		time.Sleep(reportEvery)
		l.mu.Lock()
		r := l.next
		l.next = Report{Stage: r.Stage, Observations: spare[:0]}
		l.mu.Unlock()
		r.CPU, spare = OwnCPU(), r.Observations
		if err := out.Encode(&r); err != nil || r.Stage == Finished {
			return err
		}
	}
}

// ballast makes collections rare, however small the live heap. Unless Go finds that it must
// clear it, it is never touched, and only the garbage takes memory.
func ballast() []byte { return make([]byte, 256<<20) }

// OwnCPU is what this process has used.
func OwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (l *link) profile(length time.Duration) {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		l.fail(err)
		return
	}
	time.Sleep(length)
	pprof.StopCPUProfile()
	l.tell(func(r *Report) { r.Profile = profile.Bytes() })
}

func (l *link) tell(change func(*Report)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.next)
}

func (l *link) reach(stage Stage) { l.tell(func(r *Report) { r.Stage = stage }) }

func (l *link) add(o timeline.Observation) {
	l.tell(func(r *Report) {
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

func (l *link) find(format string, args ...any) {
	l.tell(func(r *Report) {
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
