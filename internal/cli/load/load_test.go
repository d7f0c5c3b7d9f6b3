package load

import (
	"context"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func errorOf[T any](_ T, err error) error { return err }

func TestARunWithAWrongAnswerHasNoReport(t *testing.T) {
	addrs := nodetest.Start(t, nodetest.Options{Partitions: 2}).Addrs
	for name, test := range map[string]struct {
		workload Workload
		// spoil runs after each request, and the error must mention want.
		spoil func(*Run, *Caller) error
		want  string
	}{
		"a lost put": {Put, func(r *Run, c *Caller) error { return keys.Put(c.ctx, c.client, r.key(c, c.done), c.value(c.done-1)) }, "wrong answer"},
		"a doubled write": {Append, func(_ *Run, c *Caller) error {
			return errorOf(streams.Append(c.ctx, c.client, c.stream(), [][]byte{c.value(c.done)}))
		}, "wrong answer"},
		"a doubled job": {Jobs, func(_ *Run, c *Caller) error {
			return errorOf(queue.Push(c.ctx, c.client, c.value(c.done), keelson.PushOptions{}))
		}, "second copy"},
	} {
		spoiled := func(ctx context.Context, r *Run) (_, _ func(*Caller) error) {
			request, audit := test.workload(ctx, r)
			return func(c *Caller) error {
				if err := request(c); err != nil {
					return err
				}
				return test.spoil(r, c)
			}, audit
		}
		report, err := Measure(t.Context(), spoiled, Options{Addrs: addrs, Connections: 1, Callers: 2, Keys: 2, ValueBytes: 16, Duration: time.Second})
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %+v, %v", name, report, err)
		}
	}
}

func TestAppendWithRetentionStopsAtItsCount(t *testing.T) {
	addrs := nodetest.Start(t, nodetest.Options{}).Addrs
	report, err := Measure(t.Context(), Append, Options{
		Addrs: addrs, Connections: 1, Callers: 4, Keys: 1, ValueBytes: 100, KeepBytes: 1200, Requests: 150, Duration: time.Minute,
	})
	if err != nil || report.Requests != 150 {
		t.Fatalf("got %+v, %v", report, err)
	}
}

func TestPercentiles(t *testing.T) {
	var h histogram
	for ms := range 1000 {
		h.add(time.Duration(ms+1) * time.Millisecond)
	}
	r := h.report(2 * time.Second)
	for want, got := range map[float64]float64{500: r.P50, 990: r.P99, 999: r.P999, 1000: r.Max} {
		if got < want || got > want*1.011 || r.PerSecond != 500 {
			t.Errorf("want %v in %+v", want, r)
		}
	}
}
