package audit

import (
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAClonesIDAndKeyMustStillBeTaken(t *testing.T) {
	t.Parallel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	w, err := workload.Parse([]byte(`{"trucks": 2, "sleeping": {"count": 1, "cloned": true}, "ended": 1, "phases": [{"seconds": 1}]}`))
	check(w, err)
	ctx, s, cluster := t.Context(), w.Schedule(), nodetest.Start(t, nodetest.Options{})
	ended, sleeper := part.EndedID(s, 0), New(s).runID(0)
	names := []string{"id " + ended, "key " + workload.EndedName(0), "id " + sleeper, "key " + s.BookingName(0)}
	for lost := range len(names) + 1 {
		client, err := keelson.Connect(ctx, keelson.Options{Addr: cluster.Addrs[0], Namespace: strings.Repeat("n", lost+1)})
		check(client, err)
		t.Cleanup(func() { _ = client.Close() })
		if lost != 0 {
			check(part.Errand.Start(ctx, client, ended, 0))
		}
		if lost != 1 {
			check(part.Errands.Push(ctx, client, 0, keelson.PushOptions{IdempotencyKey: workload.EndedName(0), RunID: ended}))
		}
		if lost != 2 {
			check(tidewell.Booking.Start(ctx, client, sleeper, tidewell.Order{}))
		}
		if lost != 3 {
			check(tidewell.Orders.Push(ctx, client, tidewell.Order{}, keelson.PushOptions{IdempotencyKey: s.BookingName(0), RunID: sleeper}))
		}
		a, want := New(s), "ok"
		if lost < len(names) {
			want = "1 against it: the " + names[lost] + " was taken for new"
		}
		if check(nil, a.probeClones(ctx, Source{Client: client})); !strings.HasSuffix(a.Verdict(), want) {
			t.Errorf("got %q, want %q", a.Verdict(), want)
		}
	}
}
