package sdktest_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

var readings = keelson.NewStreams[int]("readings/")

func valueOfRecord(r keelson.Record[int]) int { return r.Value }

func TestAppendReadAndRetain(t *testing.T) {
	f := newFixture(t, threePartitions)
	many := make([]int, 2500)
	for i := range many {
		many[i] = i
	}
	f.gives([]int(nil))(gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{}), valueOfRecord))
	f.gives(uint64(0))(readings.AppendAt(f.ctx, f.client, "a", 0, many))
	conflict, _ := errors.AsType[*keelson.Error](errorOf(readings.AppendAt(f.ctx, f.client, "a", 7, []int{0})))
	f.gives(uint64(2500))(conflict.Offset, nil)
	f.gives(many)(gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{Since: time.Now().Add(-time.Hour)}), valueOfRecord))
	f.gives(many[2498:])(gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{Offset: new(uint64(2498)), Stale: true}), valueOfRecord))
	f.gives([]int(nil))(gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{Since: time.Now().Add(time.Hour)}), valueOfRecord))

	f.ok(readings.Retain(f.ctx, f.client, "a", keelson.Retention{MaxBytes: 100}))
	info, err := readings.Describe(f.ctx, f.client, "a")
	f.ok(err)
	_, err = gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{Offset: new(uint64(0))}), valueOfRecord)
	f.fails(err, keelson.ErrTruncated)
	gone, _ := errors.AsType[*keelson.Error](err)
	f.gives(info.First)(gone.Offset, nil)
	f.gives(many[info.First:])(gathered(readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{}), valueOfRecord))
}

// inverted decodes in place.
type inverted byte

func (b *inverted) EncodeKeelson() ([]byte, error) { return []byte{^byte(*b)}, nil }

func (b *inverted) DecodeKeelson(data []byte) error {
	data[0] = ^data[0]
	*b = inverted(data[0])
	return nil
}

func TestFollowersThatShareAReadEachDecodeTheirOwnBytes(t *testing.T) {
	const records = 20
	f, stream := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewStreams[inverted]("")
	var followers sync.WaitGroup
	defer followers.Wait()
	for range 4 {
		followers.Go(func() {
			for record, err := range stream.Follow(f.ctx, f.client, "s") {
				if err != nil || uint64(record.Value) != record.Offset {
					t.Errorf("record %d is %d: %v", record.Offset, record.Value, err)
				}
				if record.Offset == records-1 {
					return
				}
			}
		})
	}
	for i := range inverted(records) {
		f.ok(errorOf(stream.Append(f.ctx, f.client, "s", []inverted{i})))
	}
}

func TestAFollowerMissesNothingWhileNodesStop(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 3})
	f.ok(errorOf(readings.Append(f.ctx, f.client, "a", []int{0})))
	next := 0
	for record, err := range readings.Follow(f.ctx, f.in("").client, "a", keelson.ReadOptions{Stale: true}) {
		f.gives(next)(record.Value, err)
		next++
		if next == 7 {
			break
		}
		if next%2 == 1 {
			f.cluster.Stop(next / 2)
		} else {
			f.cluster.Restart(next/2 - 1)
		}
		f.ok(errorOf(readings.Append(f.ctx, f.client, "a", []int{next})))
	}
}

func TestAGroupSharesItsStreamsAndHandsThemOverWithoutRepeats(t *testing.T) {
	f := newFixture(t, threePartitions)
	streams := []string{"a", "b", "c", "d"}
	handled := make(chan string)
	var mu sync.Mutex
	next := map[string]int{}
	join := func(member string) (leave func()) {
		client := f.in("").client
		return f.background(func(ctx context.Context) error {
			opts := keelson.GroupOptions{Streams: streams, Lease: time.Hour}
			return readings.Consume(ctx, client, "group", opts, func(ctx context.Context, r keelson.Record[int]) error {
				mu.Lock()
				defer mu.Unlock()
				if r.Value != next[r.Stream] {
					return fmt.Errorf("%s got record %d of %s, and %d was next", member, r.Value, r.Stream, next[r.Stream])
				}
				select {
				case handled <- member:
					next[r.Stream]++
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
		})
	}
	rounds := 0
	roundsUntil := func(one, two int) {
		for by := map[string]int{}; by["one"] != one || by["two"] != two; rounds++ {
			clear(by)
			for _, stream := range streams {
				f.ok(errorOf(readings.Append(f.ctx, f.client, stream, []int{rounds})))
				by[received(f, handled)]++
			}
		}
	}
	leaveOne := join("one")
	roundsUntil(4, 0)
	leaveTwo := join("two")
	roundsUntil(2, 2)
	leaveOne()
	roundsUntil(0, 4)
	stopped := time.Now()
	leaveTwo()
	mayHaveGivenUp := time.Since(stopped) >= time.Second
	var want []keelson.GroupStream
	for _, stream := range streams {
		want = append(want, keelson.GroupStream{Stream: stream, Next: uint64(rounds)})
	}
	if !mayHaveGivenUp {
		f.gives(want)(readings.DescribeGroup(f.ctx, f.client, "group"))
	}
	f.awaitGroup("group", want)
}

// awaitGroup is needed after a member has stopped, since its leaving may outlast its call.
func (f fixture) awaitGroup(group string, want []keelson.GroupStream) {
	f.cluster.Await(fmt.Sprint("the group has ", want), func() bool {
		got, err := readings.DescribeGroup(f.ctx, f.client, group)
		return err == nil && slices.Equal(got, want)
	})
}

func TestAMemberThatStopsWhileTheClusterIsDownLeavesOnceItIsBack(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 1})
	f.ok(errorOf(readings.Append(f.ctx, f.client, "a", []int{0, 1})))
	handled := make(chan int, 2)
	leave := f.background(func(ctx context.Context) error {
		opts := keelson.GroupOptions{Streams: []string{"a"}, Lease: time.Hour}
		return readings.Consume(ctx, f.client, "group", opts, func(_ context.Context, r keelson.Record[int]) error {
			handled <- r.Value
			return nil
		})
	})
	received(f, handled)
	received(f, handled)
	f.cluster.Stop(0)
	leave()
	f.cluster.Restart(0)
	f.awaitGroup("group", []keelson.GroupStream{{Stream: "a", Next: 2}})
}

func TestAGroupGoesOnAtTheRecordThatFailedUnlessItIsGone(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	errStop := errors.New("stop")
	consume := func(opts keelson.GroupOptions, stopAt int) (first int, err error) {
		first, opts.Streams, opts.Lease = -1, []string{"a"}, time.Hour
		err = readings.Consume(f.ctx, f.client, "group", opts, func(_ context.Context, r keelson.Record[int]) error {
			if first < 0 {
				first = int(r.Offset)
			}
			if int(r.Offset) >= stopAt {
				return errStop
			}
			return nil
		})
		if errors.Is(err, errStop) {
			err = nil
		}
		return first, err
	}
	f.ok(errorOf(readings.Append(f.ctx, f.client, "a", make([]int, 1000))))
	f.gives(0)(consume(keelson.GroupOptions{}, 2))
	f.gives(2)(consume(keelson.GroupOptions{}, 2))
	f.ok(readings.Retain(f.ctx, f.client, "a", keelson.Retention{MaxBytes: 100}))
	info, err := readings.Describe(f.ctx, f.client, "a")
	f.ok(err)
	f.fails(errorOf(consume(keelson.GroupOptions{}, 2)), keelson.ErrTruncated)
	f.gives(int(info.First))(consume(keelson.GroupOptions{SkipTruncated: true}, 2))
}

func TestAMemberThatLosesItsLeaseStopsAndJoinsAgain(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(readings.Append(f.ctx, f.client, "a", []int{0})))
	events := make(chan string, 100)
	f.background(func(ctx context.Context) error {
		opts := keelson.GroupOptions{Streams: []string{"a"}, Lease: time.Second}
		return readings.Consume(ctx, f.client, "group", opts, func(ctx context.Context, _ keelson.Record[int]) error {
			events <- "began"
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
			events <- "stopped"
			return ctx.Err()
		})
	})
	f.gives("began")(received(f, events), nil)
	f.cluster.Stop(0)
	f.gives("stopped")(received(f, events), nil)
	f.cluster.Restart(0)
	f.gives("began")(received(f, events), nil)
}

func TestAConsumerGetsNoRecordsOfAnotherHandleWhoseGroupHasTheSameName(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	orders, refunds := keelson.NewStreams[int]("orders/"), keelson.NewStreams[int]("refunds/")
	f.ok(errorOf(orders.Append(f.ctx, f.client, "a", []int{1})))
	f.ok(errorOf(refunds.Append(f.ctx, f.client, "a", []int{2})))
	errHandled, opts := errors.New("handled"), keelson.GroupOptions{Streams: []string{"a"}}
	stopAtFirst := func(context.Context, keelson.Record[int]) error { return errHandled }
	f.fails(orders.Consume(f.ctx, f.client, "billing", opts, stopAtFirst), errHandled)
	f.fails(refunds.Consume(f.ctx, f.client, "billing", opts, stopAtFirst), keelson.ErrInvalid)
	streams, err := orders.DescribeGroup(f.ctx, f.client, "billing")
	f.gives(1)(len(streams), err)

	// A stream can also be added while a member is at work. The member that adds it leaves at once.
	f.fails(orders.Consume(f.ctx, f.client, "billing", opts, func(ctx context.Context, r keelson.Record[int]) error {
		if r.Value != 1 {
			return errHandled
		}
		_ = keelson.NewStreams[int]("").Consume(ctx, f.client, "billing", keelson.GroupOptions{Streams: []string{"refunds/a"}}, stopAtFirst)
		return nil
	}), keelson.ErrInvalid)
}

func TestAReadCannotBeginBothAtAnOffsetAndAtATime(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(readings.Append(f.ctx, f.client, "a", []int{1, 2})))
	for _, err := range readings.Read(f.ctx, f.client, "a", keelson.ReadOptions{Offset: new(uint64(1)), Since: time.UnixMilli(1)}) {
		f.fails(err, keelson.ErrInvalid)
	}
}

// channel is one HTTP/2 connection, with the window for each stream that gRPC libraries begin with.
type channel struct {
	*http.Transport
	addr string
}

func (f fixture) channel() channel {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	f.Cleanup(transport.CloseIdleConnections)
	return channel{transport, f.cluster.Addrs[0]}
}

func (c channel) open(ctx context.Context, method string, in proto.Message) (*http.Response, error) {
	message, _ := proto.Marshal(in)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr+"/keelson.v1."+method, bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/grpc")
	return c.RoundTrip(request)
}

// call tells whether the first message of an answer has begun to come.
func (c channel) call(ctx context.Context, method string, in proto.Message) bool {
	response, err := c.open(ctx, method, in)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.ReadFull(response.Body, make([]byte, 5))
	return err == nil
}

// Subscriptions whose readers are busy must not keep another reader from its records. It may be refused or cut off, and then tries again.
func TestSubscriptionsThatAreNotReadKeepNoOtherReaderOut(t *testing.T) {
	for name, test := range map[string]struct {
		connections, subscriptions int
		sameConnection             bool
	}{
		"one on the same connection":    {1, 1, true},
		"twelve on the same connection": {1, 12, true},
		"one on each of twelve others":  {12, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Nodes: 1})
			for range 8 {
				records := slices.Repeat([][]byte{make([]byte, 4<<10)}, 250)
				f.ok(errorOf(keelson.NewStreams[[]byte]("").Append(f.ctx, f.client, "events", records)))
			}
			ctx, stop := context.WithCancel(f.ctx)
			defer stop()
			read, victim := &api.ReadRequest{Stream: "events", Limit: 1000}, f.channel()
			for range test.connections {
				c := victim
				if !test.sameConnection {
					c = f.channel()
				}
				c.call(ctx, "Keys/Put", &api.Put{Key: "alive"})
				go func() { // The application is alive, and goes on with its other work.
					for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						c.call(ctx, "Keys/Put", &api.Put{Key: "alive"})
					}
				}()
				for range test.subscriptions {
					if response, err := c.open(ctx, "Streams/Follow", read); err == nil {
						defer response.Body.Close()
					}
					time.Sleep(100 * time.Millisecond)
				}
			}

			time.Sleep(3 * time.Second)
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			for tries := 1; !victim.call(limited, "Streams/Follow", read); tries++ {
				if time.Sleep(100 * time.Millisecond); limited.Err() != nil {
					t.Fatalf("a new reader got no record in 30 s, and was refused %d times", tries-1)
				}
			}
		})
	}
}
