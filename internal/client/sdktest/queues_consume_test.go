package sdktest_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// sluice writes only while it is not locked.
type sluice struct {
	sync.Mutex
	to io.Writer
}

func (s *sluice) Write(p []byte) (int, error) {
	s.Lock()
	defer s.Unlock()
	return s.to.Write(p)
}

// slowClient connects through a proxy whose answers can be held back.
func (f fixture) slowClient() (*keelson.Client, *sluice) { return f.slowClientWith(nil) }

func (f fixture) slowClientWith(codec keelson.PayloadCodec) (*keelson.Client, *sluice) {
	client, _, answers := f.proxiedClient(codec)
	return client, answers
}

func (f fixture) proxiedClient(codec keelson.PayloadCodec) (_ *keelson.Client, requests, answers *sluice) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	defer listener.Close()
	node, err := net.Dial("tcp", f.cluster.Addrs[0])
	f.ok(err)
	f.Cleanup(func() { node.Close() })
	requests, answers = &sluice{to: node}, new(sluice)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		answers.to = conn
		go func() { _, _ = io.Copy(requests, conn) }()
		_, _ = io.Copy(answers, node)
	}()
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: listener.Addr().String(), Codec: codec})
	f.ok(err)
	f.Cleanup(func() { client.Close() })
	return client, requests, answers
}

func TestAStoppedConsumerWaitsToGiveItsJobBackOverASlowLink(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1})))
	client, requests, _ := f.proxiedClient(nil)
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	opts := keelson.ConsumeOptions{Concurrency: 1, Lease: time.Hour, StopTimeout: -1}
	f.ok(chores.Consume(ctx, client, opts, func(ctx context.Context, _ keelson.Job[int]) error {
		requests.Lock()
		time.AfterFunc(200*time.Millisecond, requests.Unlock)
		stop()
		<-ctx.Done()
		return ctx.Err()
	}))
	// A program exits here, and what it has not delivered is lost.
	info, err := chores.Describe(f.ctx, f.client)
	f.gives(true)(info.Ready == 1, err)
}

func TestAStoppedConsumersAckOutlastsAStallOfOverASecond(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1)))
	client, requests, _ := f.proxiedClient(nil)
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	f.ok(chores.Consume(ctx, client, keelson.ConsumeOptions{Concurrency: 1, Lease: time.Hour}, func(context.Context, keelson.Job[int]) error {
		requests.Lock()
		time.AfterFunc(1200*time.Millisecond, requests.Unlock)
		stop()
		return nil
	}))
	info, err := chores.Describe(f.ctx, f.client)
	f.gives(true)(info.Ready+info.Leased == 0, err)
}

func TestConsumeStartsNoJobWhoseLeaseRanOutOnItsWay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1})))
	client, answers := f.slowClient()
	answers.Lock()
	handled := make(chan int, 100)
	f.background(func(ctx context.Context) error {
		opts := keelson.ConsumeOptions{Concurrency: 1, Lease: 300 * time.Millisecond}
		return chores.Consume(ctx, client, opts, func(_ context.Context, job keelson.Job[int]) error {
			handled <- job.Payload
			return nil
		})
	})
	f.discardOnceDead()
	answers.Unlock()
	f.ok(errorOf(chores.Push(f.ctx, f.client, 2, keelson.PushOptions{MaxAttempts: 100})))
	f.gives(2)(received(f, handled), nil)
}

// slowCodec calls wait before it decodes.
type slowCodec struct {
	keelson.PayloadCodec
	wait func()
}

func (c slowCodec) Decode(encoded []byte) ([]byte, error) {
	c.wait()
	return c.PayloadCodec.Decode(encoded)
}

func TestAJobKeepsItsLeaseInASlowCodec(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Second
	pop := keelson.PopOptions{Lease: lease, Route: "home"}
	for name, take := range map[string]func(f fixture) (keelson.Job[int], error){
		"Pop":     func(f fixture) (keelson.Job[int], error) { return chores.Pop(f.ctx, f.client, pop) },
		"PopFrom": func(f fixture) (keelson.Job[int], error) { return chores.PopFrom(f.ctx, f.client, pop) },
		"Consume": func(f fixture) (keelson.Job[int], error) {
			handled := make(chan keelson.Job[int], 1)
			f.background(func(ctx context.Context) error {
				return chores.Consume(ctx, f.client, keelson.ConsumeOptions{Lease: lease, StopTimeout: -1}, func(_ context.Context, job keelson.Job[int]) error {
					handled <- job
					<-ctx.Done()
					return keelson.ErrAcked
				})
			})
			return received(f, handled), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}).encoding(keyring(1))
			f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1, Route: "home"})))
			job, err := take(f.encoding(slowCodec{keyring(1), func() { time.Sleep(lease * 3 / 2) }}))
			f.gives(1)(job.Payload, err)
			f.ok(job.Ack(f.ctx, f.client))
		})
	}
}

func TestConsumeStartsNoJobWhoseLeaseRanOutInItsCodec(t *testing.T) {
	f := newFixture(t, nodetest.Options{}).encoding(keyring(1))
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1})))
	dead, goOn := context.WithCancel(f.ctx)
	defer goOn()
	var answers *sluice
	slow, answers := f.slowClientWith(slowCodec{keyring(1), sync.OnceFunc(func() {
		answers.Lock() // so that the lease cannot be kept
		defer answers.Unlock()
		<-dead.Done()
	})})
	handled := make(chan int, 100)
	f.background(func(ctx context.Context) error {
		opts := keelson.ConsumeOptions{Concurrency: 1, Lease: 300 * time.Millisecond}
		return chores.Consume(ctx, slow, opts, func(_ context.Context, job keelson.Job[int]) error {
			handled <- job.Payload
			return nil
		})
	})
	f.discardOnceDead()
	goOn()
	f.ok(errorOf(chores.Push(f.ctx, f.client, 2, keelson.PushOptions{MaxAttempts: 100})))
	f.gives(2)(received(f, handled), nil)
}

func TestPopReturnsNoJobWhoseLeaseRanOutOnItsWay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1})))
	client, answers := f.slowClient()
	answers.Lock()
	popped := make(chan int, 1)
	f.background(func(ctx context.Context) error {
		job, err := chores.Pop(ctx, client, keelson.PopOptions{Lease: 300 * time.Millisecond})
		popped <- job.Payload
		return err
	})
	f.discardOnceDead()
	answers.Unlock()
	f.ok(errorOf(chores.Push(f.ctx, f.client, 2, keelson.PushOptions{MaxAttempts: 100})))
	f.gives(2)(received(f, popped), nil)
}

func TestPopFromReturnsNoJobWhoseLeaseRanOutOnItsWay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: 1, Route: "home"})))
	client, answers := f.slowClient()
	answers.Lock()
	popped := make(chan error, 1)
	go func() {
		popped <- errorOf(chores.PopFrom(f.ctx, client, keelson.PopOptions{Route: "home", Lease: 300 * time.Millisecond}))
	}()
	f.discardOnceDead()
	answers.Unlock()
	f.fails(received(f, popped), keelson.ErrNoJob)
}

// discardOnceDead keeps a job from being given back, so that only the lease that has run out could still bring it.
func (f fixture) discardOnceDead() {
	f.awaitCounts(keelson.QueueInfo{Dead: 1})
	f.gives(1)(chores.DiscardAll(f.ctx, f.client))
}
