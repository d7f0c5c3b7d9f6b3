package sdktest_test

import (
	"context"
	"errors"
	"iter"
	"reflect"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// fixture is a real cluster and a client. Its context only keeps a broken test from hanging.
type fixture struct {
	*testing.T
	cluster *nodetest.Cluster
	client  *keelson.Client
	ctx     context.Context
}

func newFixture(t *testing.T, opts nodetest.Options) fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return fixture{T: t, cluster: nodetest.Start(t, opts), ctx: ctx}.in("")
}

var threePartitions = nodetest.Options{Partitions: 3}

// in is the fixture with another client, in a namespace.
func (f fixture) in(namespace string) fixture {
	f.Helper()
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: strings.Join(f.cluster.Addrs, ","), Namespace: namespace})
	f.ok(err)
	f.Cleanup(func() { client.Close() })
	f.client = client
	return f
}

func (f fixture) ok(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// fails demands that err matches every one of want.
func (f fixture) fails(err error, want ...error) {
	f.Helper()
	for _, target := range want {
		if !errors.Is(err, target) {
			f.Fatalf("got %v, want %v", err, target)
		}
	}
}

// gives returns a check of a call's value and error, as in f.gives(3)(count()).
func (f fixture) gives(want any) func(got any, err error) {
	return func(got any, err error) {
		f.Helper()
		f.ok(err)
		if !reflect.DeepEqual(got, want) {
			f.Fatalf("got %#v, want %#v", got, want)
		}
	}
}

// byRival makes a write that stands for another client's, in the middle of a transaction's function. It needs
// a goroutine of its own, since the SDK refuses a write through the Client that comes from that function.
func byRival(write func() error) error {
	done := make(chan error)
	go func() { done <- write() }()
	return <-done
}

func errorOf[T any](_ T, err error) error { return err }

// gathered is one part of each item.
func gathered[T, Part any](items iter.Seq2[T, error], part func(T) Part) (parts []Part, err error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		parts = append(parts, part(item))
	}
	return parts, nil
}

// received is the next value on a channel.
func received[T any](f fixture, from <-chan T) (value T) {
	f.Helper()
	select {
	case value = <-from:
	case <-f.ctx.Done():
		f.Fatal("nothing arrived")
	}
	return value
}

// background runs fn until the returned function, or the end of the test, stops it.
func (f fixture) background(fn func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := fn(ctx); err != nil {
			f.Error(err)
		}
	}()
	stop = func() { cancel(); <-done }
	f.Cleanup(stop)
	return stop
}

// blockedOrEnded describes a run once it shows an error or has ended.
func (f fixture) blockedOrEnded(id string) (info keelson.RunInfo) {
	f.cluster.Await("the run to end or be blocked", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, id)
		return info.Err != nil || !info.EndedAt.IsZero()
	})
	return info
}
