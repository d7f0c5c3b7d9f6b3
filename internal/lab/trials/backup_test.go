package trials

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/audit"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// Few trucks and some large events, so that steps cross partitions in every way that they can.
const backedUpBookings = `{"shippers": 50, "trucks": 40, "truck_pallets": 1000000, "second_leg_share": 0.5, "events": [1, 3], "event_bytes": [100, 2500],
	"signal_after_s": [0, 2], "timeout_s": [1, 3], "stream_readers": 0, "phases": [{"seconds": 6, "bookings_per_s": 400}]}`

// business is Tidewell, which outlives its cluster.
type business struct {
	*trial
	*workload.Schedule
	start time.Time

	mu   sync.Mutex
	seen []timeline.Observation
}

func (b *business) note(o timeline.Observation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seen = append(b.seen, o)
}

// timeline has what was seen before a time, and forgets the rest.
func (b *business) timeline(before time.Time) *timeline.Timeline {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.seen = slices.DeleteFunc(b.seen, func(o timeline.Observation) bool { return o.Micros >= before.UnixMicro() })
	line := timeline.New(b.Schedule)
	line.Start = b.start
	for _, o := range b.seen {
		_, err := line.Add(o)
		b.check(err)
	}
	return line
}

// open runs two workers, and sends at its time each order and signal that is not known to have arrived.
// closeDown ends all that at once. stopWorkers lets them finish their steps, and returns when they have reported those.
func (b *business) open(client *keelson.Client, gatewayAddr string, placed func(booking int)) (closeDown, stopWorkers func()) {
	ctx, cancel := context.WithCancel(b.ctx)
	working, stopWorking := context.WithCancel(ctx)
	var all, workers sync.WaitGroup
	for range 2 {
		worker := keelson.NewWorker(client, keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
			if o, matters, _ := part.ObserveStep(e); matters {
				b.note(o)
			}
		}})
		service := part.NewService(b.Workload, gatewayAddr)
		service.Inspect = func(order tidewell.Order) {
			if o, err := part.ObserveManifest(order); err == nil { // otherwise the audit misses it
				b.note(o)
			}
		}
		service.Register(worker)
		workers.Go(func() { _ = worker.Run(working) }) // the audit finds what it leaves undone
	}
	send := func(kind timeline.Kind, booking int, at time.Duration, request func() error) {
		all.Go(func() {
			wait.For(ctx, time.Until(b.start.Add(at)))
			if request() == nil {
				b.note(timeline.Observation{Kind: kind, Number: uint32(booking), Micros: time.Now().UnixMicro()})
			}
		})
	}
	for i, known := range b.timeline(time.Now()).Bookings {
		booking, order := b.Booking(i), part.OrderOf(b.Schedule, b.start, i)
		if known.Pushed == 0 {
			send(timeline.Pushed, i, booking.Arrival, func() (err error) {
				if _, err = tidewell.Place(ctx, client, order); err == nil {
					placed(i)
				}
				return err
			})
		}
		if known.Signaled == 0 && booking.Signaled {
			send(timeline.Signaled, i, booking.SignalAt, func() error {
				return part.IgnoreLate(tidewell.Accept(ctx, client, tidewell.RunID(order.Trucks[0], order.ID), part.Carrier))
			})
		}
	}
	closeDown = sync.OnceFunc(func() {
		cancel()
		_ = client.Close()
		all.Wait()
		workers.Wait()
	})
	b.Cleanup(closeDown)
	return closeDown, func() {
		stopWorking()
		workers.Wait()
	}
}

// screen stands before a gateway, and is unavailable for the bookings that it does not admit.
func (t *trial) screen(gatewayAddr string, admits func(booking int) bool) (addr string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gatewayAddr})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reference, _ := io.ReadAll(r.Body)
		if booking, ok := workload.ParseBooking(string(reference)); !ok || !admits(booking) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(reference))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestBookingsThatWereBackedUpUnderLoadFinishInANewClusterWithNoStepLostOrAppliedTwice(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Partitions: 4, Faulty: true})
	// On one machine, orders arrive so close together that any cut would be consistent by luck. So the
	// node that makes it has no replicas, and is far from one that has.
	cutter, err := t.AddNode(t.ctx, "")
	t.check(err)
	far, _, _ := t.roles()
	heal, err := cutter.Impose(t.ctx, fault.Conditions{SlowTo: []string{far.Addr}})
	t.check(err)
	w, err := workload.Parse([]byte(backedUpBookings))
	t.check(err)
	client, payments := t.connect(t.Nodes[0]), t.startGateway(gateway.Behavior{Decline: 0.2})
	for truck := range w.Trucks {
		t.check(tidewell.Capacity.Create(t.ctx, client, tidewell.Truck(workload.TruckName(truck)), w.TruckPallets))
	}
	t.keelson("help") // It may have to be built, and the bookings will not wait for that.
	b := &business{trial: t, Schedule: w.Schedule(), start: time.Now().Truncate(time.Millisecond)}

	// An order that the backup lacks is placed anew, with new keys.
	// So the old cluster may charge only for those that it surely has.
	var early sync.Map
	var placed atomic.Int64
	half := int64(b.Len() / 2)
	closeDown, _ := b.open(client, t.screen(payments, func(booking int) bool { _, ok := early.Load(booking); return ok }), func(booking int) {
		if placed.Add(1) < half {
			early.Store(booking, true)
		}
	})
	t.await("half of the orders are placed", func() bool { return placed.Load() >= half })
	dir, manifest := filepath.Join(t.TempDir(), "backup"), new(api.Manifest)
	t.check(protojson.Unmarshal(t.keelson("backup", dir, "--json", "--addr", cutter.Addr), manifest), heal(t.ctx))
	t.await("the old cluster has gone on", func() bool { return placed.Load() >= half*3/2 })
	t.check(parallel.Each(t.All(), (*cluster.Node).Kill))
	closeDown()
	// All that was acknowledged before the backup's time must hold. Whatever came later may happen again.
	forgotten := audit.Death{HeardUpTo: time.UnixMilli(manifest.TimeMs), Noticed: time.Now()}
	b.timeline(forgotten.HeardUpTo)

	restored := clustertest.Start(t, cluster.Options{Nodes: 4, Empty: true})
	var addrs []string
	for _, n := range restored.Nodes {
		addrs = append(addrs, n.Addr)
	}
	t.Logf("%s%s", t.keelson("backup", "verify", dir), t.keelson("restore", dir, "--nodes", strings.Join(addrs, ",")))
	source := audit.Source{Namespace: api.DefaultNamespace, Gateway: gateway.NewClient(payments), Start: b.start}
	source.Client, err = keelson.Connect(t.ctx, keelson.Options{Addr: addrs[0]})
	t.check(err)
	source.Driver, err = driver.Connect(t.ctx, driver.Options{Addrs: addrs})
	t.check(err)
	defer source.Driver.Close()
	_, stopWorkers := b.open(source.Client, payments, func(int) {})

	t.keepReleasing(addrs) // Each booking has one charge, so its old key is right whichever way its wait ends.
	books := audit.New(b.Schedule)
	t.check(books.AwaitEnds(t.ctx, source, time.Now().Add(giveUp/2)))
	stopWorkers() // A run's end can be read before its worker has heard that the last step is recorded.
	observed := audit.Observed{Timeline: b.timeline(time.Now()), Deaths: []audit.Death{forgotten}}
	t.check(books.Judge(t.ctx, source, observed), cluster.CheckLogs(restored.Nodes))
	if verdict := books.Verdict(); verdict != "ok" {
		t.Error(verdict)
	}
	outcomes := map[gateway.Outcome]int{}
	t.check(source.Gateway.Ledger(t.ctx, func(e gateway.Entry) { outcomes[e.Outcome]++ }))
	t.Logf("%d bookings, of which %d were charged for by both clusters", b.Len(), outcomes[gateway.Repeated])
	if outcomes[gateway.Repeated] == 0 {
		t.Error("no idempotency key was put to the test")
	}
}
