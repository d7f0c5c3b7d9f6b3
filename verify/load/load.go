// Package load is the clients and the workers. They use every part of the public API, through the
// Go SDK, HTTP, gRPC and the command line, and record what they send and get back. They judge nothing.
package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// Target is how to reach a cluster. CA and Token, which must be an admin's, are for a secured one.
type Target struct {
	Nodes                []string
	Namespace, CA, Token string
	// Program is the path of keelson, for clients that use the command line.
	Program string
}

// connect begins with the given node, so that clients are spread over all. Every other one sends
// everything through its node, and the rest also open links straight to the leaders.
func (t Target) connect(ctx context.Context, first int) (*keelson.Client, error) {
	oneConnection := first%2 == 1
	first %= len(t.Nodes)
	addr := strings.Join(slices.Concat(t.Nodes[first:], t.Nodes[:first]), ",")
	return keelson.Connect(ctx, keelson.Options{Addr: addr, Namespace: t.Namespace, CA: t.CA, Token: t.Token, OneConnection: oneConnection})
}

func (t Target) url(node string) string {
	if t.CA != "" {
		return "https://" + node
	}
	return "http://" + node
}

func (t Target) httpClient() (*http.Client, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	if t.CA != "" {
		pem, err := os.ReadFile(t.CA)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem)
	}
	return &http.Client{Transport: transport}, nil
}

// crew is some goroutines that are stopped together.
type crew struct {
	ctx    context.Context
	cancel func()
	sync.WaitGroup
}

func newCrew() *crew {
	ctx, cancel := context.WithCancel(context.Background())
	return &crew{ctx: ctx, cancel: cancel}
}

func (c *crew) stop() {
	c.cancel()
	c.Wait()
}

// Load is all the clients of one run. Writers go on until the audit begins. Readers, which include
// consumers, go on until it has seen them catch up.
type Load struct {
	target           Target
	log              *record.Log
	seeds            *rand.Rand
	sdks             []*keelson.Client
	web, grpc        *http.Client
	writers, readers *crew
	actors           int
	auditor          *actor
	// behind has a function for each reader, which says why it has not caught up, or nil.
	behind []func(context.Context) error
	// signals are those that were sent to carts with keys.
	signals notebook[record.Op]
	// addressees are the ids that couriers were to signal without a start, and markers the keys that follow their signals.
	addressees, markers notebook[string]
	// unseen are the fragile queues whose jobs no pop has brought.
	unseen notebook[string]
	// twins are two more counters, if that extra is on.
	twins []string
	// questions are the updates that were sent to desks.
	questions notebook[record.Op]
	// statues says that they have been put up.
	statues bool
}

// Connect makes a Load that does nothing yet.
func Connect(ctx context.Context, target Target, log *record.Log, seed uint64) (*Load, error) {
	web, err := target.httpClient()
	if err != nil {
		return nil, err
	}
	l := &Load{target: target, log: log, seeds: rand.New(rand.NewPCG(seed, 1)), web: web, grpc: onlyHTTP2(web), writers: newCrew(), readers: newCrew()}
	for i := range min(len(target.Nodes), 7) {
		client, err := target.connect(ctx, i)
		if err != nil {
			return nil, err
		}
		l.sdks = append(l.sdks, client)
	}
	l.auditor = l.newActor(false)
	l.auditor.name = record.Auditor
	return l, nil
}

// Start sets up the usual experiments and the named extras, and leaves them running.
func (l *Load) Start(ctx context.Context, named []string) error {
	for _, start := range []func(context.Context) error{
		l.startKeys, l.startStreams, l.startQueues, l.startReceipts, l.startRuns, l.startCarts, l.startEchoes, l.startSales, l.startFragileJobs,
	} {
		if err := start(ctx); err != nil {
			return err
		}
	}
	for _, name := range Extras() {
		if slices.Contains(named, name) {
			extras[name](l)
		}
	}
	if l.target.Token != "" {
		l.repeat(l.writers, 2, 300*time.Millisecond, useAToken)
	}
	return nil
}

// Close ends whatever still runs.
func (l *Load) Close() {
	l.writers.stop()
	l.readers.stop()
	for _, client := range l.sdks {
		client.Close()
	}
}

// repeat starts actors that each act again and again, with the given mean pause. Every second one
// prefers HTTP. An act is never interrupted.
func (l *Load) repeat(c *crew, actors int, pause time.Duration, act func(*actor)) {
	for i := range actors {
		c.repeat(l.newActor(i%2 == 1), pause, act)
	}
}

func (c *crew) repeat(a *actor, pause time.Duration, act func(*actor)) {
	c.Go(func() {
		for c.ctx.Err() == nil {
			act(a)
			select {
			case <-c.ctx.Done():
			case <-time.After(a.upTo(2 * pause)):
			}
		}
	})
}

// door is a way into the cluster. send takes an Op as its request, and fills in the answer.
type door interface {
	send(ctx context.Context, op *record.Op) error
}

// actor is one client, which makes one request at a time.
type actor struct {
	*rand.Rand
	name string
	log  *record.Log
	door door
	sdk  *keelson.Client
	web  *httpDoor
	made int
}

func (l *Load) newActor(overHTTP bool) *actor {
	l.actors++
	a := &actor{Rand: rand.New(rand.NewPCG(l.seeds.Uint64(), 2)), log: l.log, sdk: l.sdks[l.actors%len(l.sdks)]}
	a.web = &httpDoor{Target: l.target, client: l.web, pickNode: func() string { return a.pick(l.target.Nodes) }}
	a.name, a.door = fmt.Sprint("sdk", l.actors), sdkDoor{a.sdk}
	if overHTTP {
		a.name, a.door = fmt.Sprint("http", l.actors), a.web
	}
	return a
}

func (a *actor) prefersHTTP() bool { return a.door == door(a.web) }

// unique makes a value that nobody else writes, so that whoever reads it knows where it came from.
func (a *actor) unique() string {
	a.made++
	return fmt.Sprintf("%s-%06d", a.name, a.made)
}

func (a *actor) pick(names []string) string { return names[a.IntN(len(names))] }

func (a *actor) upTo(d time.Duration) time.Duration { return time.Duration(a.Int64N(int64(d) + 1)) }

// patience is sometimes so short that the deadline races the commit, and sometimes outlasts a fault.
func (a *actor) patience() time.Duration {
	switch n := a.IntN(20); {
	case n == 0:
		return a.upTo(4 * time.Millisecond)
	case n < 10:
		return 300 * time.Millisecond
	case n < 17:
		return 1500 * time.Millisecond
	}
	return 8 * time.Second
}

// do sends an operation through the actor's door, and records it.
func (a *actor) do(op record.Op) record.Op { return a.try(op, a.patience(), a.door.send) }

// try records an operation that send carries out.
func (a *actor) try(op record.Op, patience time.Duration, send func(context.Context, *record.Op) error) record.Op {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	op.Client, op.Start = a.name, record.Now()
	err := send(ctx, &op)
	op.End = record.Now()
	classify(&op, err)
	a.log.Add(op)
	return op
}

// names makes n names, each with a route of its own.
func names(prefix string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf("%s{%s%d}", prefix, prefix[:2], i))
	}
	return all
}
