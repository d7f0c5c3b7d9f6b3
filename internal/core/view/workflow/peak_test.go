package workflow_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/node/collector"
	"keelson.dev/keelson/internal/storage/store"
)

var (
	peakBookings = flag.Int("bookings", 800_000, "how many bookings BenchmarkPeak starts")
	peakLog      = flag.String("log", "", "a file that keeps BenchmarkPeak's entries for later runs")
	peakCold     = flag.Int("cold", 0, "how many MiB BenchmarkPeak writes to between entries, to empty the processor's caches")
)

// One partition at peak starts 3,200 bookings a second.
const (
	bookingsPerEntry = 5
	entriesPerSecond = 640
	peakFlushBytes   = 32 << 20
	entriesInFlush   = entriesPerSecond / 2
)

// BenchmarkPeak is the whole cost of one replica's state at peak. It records a partition's log, and
// then applies it to a store on disk as a follower does. CPU is the process's, with the collector,
// flushes and compactions. An entry's time is its thread's CPU time, which a busy machine distorts less.
func BenchmarkPeak(b *testing.B) {
	path := *peakLog
	if path == "" {
		path = filepath.Join(b.TempDir(), "log")
	}
	if _, err := os.Stat(path); err != nil {
		recordPeak(b, path)
	}
	for b.Loop() {
		replayPeak(b, path)
	}
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t)
	return time.Duration(t.Nano())
}

func timeOfEntry(n int) state.Time {
	ms := int64(n) * second / entriesPerSecond
	return state.Time{Now: dawn + ms, Steady: 1 + ms}
}

// evict stands for whatever else runs on a core while a real loop sleeps. The process's CPU includes it.
func evict(memory []byte) {
	const cacheLine = 64
	for i := 0; i < len(memory); i += cacheLine {
		memory[i]++
	}
}

func replayPeak(b *testing.B, path string) {
	file, err := os.Open(path)
	check(b, err)
	defer file.Close()
	cache := pebble.NewCache(64 << 20)
	defer cache.Unref()
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{BlockCache: cache, RowCache: store.NewRowCache(384 << 20)})
	check(b, err)
	defer s.Close()
	go collector.Run(b.Context(), 0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	log, machine, written := bufio.NewReader(file), view.New(s), make(chan error, 1)
	entries := make([]time.Duration, *peakBookings/bookingsPerEntry)
	var flush *store.Flush
	var frozenAt int
	var halfway time.Duration
	others := make([]byte, *peakCold<<20)
	for n := range entries {
		evict(others)
		size, err := binary.ReadUvarint(log)
		check(b, err)
		began, data := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), make([]byte, size)
		_, err = io.ReadFull(log, data)
		check(b, err)
		_, err = machine.Apply(timeOfEntry(n), 1, data)
		check(b, err)
		if flush != nil && n == frozenAt+entriesInFlush {
			check(b, <-written)
			s.Finish(flush)
			flush = nil
		} else if flush == nil && s.Dirty() > peakFlushBytes {
			flush, frozenAt = s.Freeze(), n
			go func(f *store.Flush) { written <- f.Write() }(flush)
		}
		entries[n] = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
		if n == len(entries)/2 {
			halfway = cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		}
	}
	if flush != nil {
		check(b, <-written)
	}
	reportPeak(b, entries[len(entries)/2:], cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-halfway)
}

// reportPeak is given the second half of a run. Bookings end only after the first 320,000.
func reportPeak(b *testing.B, entries []time.Duration, cpu time.Duration) {
	var loop time.Duration
	for _, d := range entries {
		loop += d
	}
	slices.Sort(entries)
	quick, _ := slices.BinarySearch(entries, 2*time.Millisecond)
	bookings := float64(len(entries) * bookingsPerEntry)
	b.ReportMetric(float64(cpu.Microseconds())/bookings, "cpu-us/booking")
	b.ReportMetric(float64(loop.Microseconds())/bookings, "loop-us/booking")
	b.ReportMetric(float64(entries[len(entries)*99/100].Microseconds()), "p99-us/entry")
	b.ReportMetric(float64(entries[len(entries)*999/1000].Microseconds()), "p99.9-us/entry")
	b.ReportMetric(float64(entries[len(entries)-1].Microseconds()), "max-us/entry")
	b.ReportMetric(float64(len(entries)-quick), "entries-over-2ms")
	var usage unix.Rusage
	check(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
}

// traffic makes up entries in which some bookings are at each of their stages.
type traffic struct {
	*cluster
	w        *worker
	random   *rand.ChaCha8
	trucks   []string
	shippers [2][]string
	// A command of each stage falls due with a later entry.
	due map[int][]*api.Command
	// For each of four clients, the number of its last command and how far it had come at each entry.
	numbers [4]uint64
	marks   [3][4]uint64
}

func recordPeak(b *testing.B, path string) {
	file, err := os.Create(path)
	check(b, err)
	out := bufio.NewWriter(file)
	t := &traffic{
		cluster: newClusterOn(b, func() *store.Store { return diskStore(b) }), random: rand.NewChaCha8([32]byte{}),
		due: map[int][]*api.Command{}, trucks: routesOf(home, "truck-", 40_000),
		shippers: [2][]string{routesOf(home, "shipper-", 6000), routesOf(site, "shipper-", 6000)},
	}
	t.partitions[home].follower = func(_ state.Time, _ uint64, entry []byte, _ *view.Applied) {
		_, _ = out.Write(append(binary.AppendUvarint(nil, uint64(len(entry))), entry...)) // Flush tells
	}
	t.w = t.worker(home, 60*minute)
	for n := 1; n < *peakBookings/bookingsPerEntry; n++ {
		t.at, t.woken = timeOfEntry(n), nil
		t.arrive(n)
		t.log(n)
		for _, part := range t.partitions {
			if part.store.Dirty() > 8*peakFlushBytes {
				flush(b, part.store)
			}
		}
	}
	check(b, out.Flush())
	check(b, file.Close())
}

func routesOf(p int, kind string, count int) (routes []string) {
	for i := 0; len(routes) < count; i++ {
		if route := kind + strconv.Itoa(i); owner(api.RouteSlot(namespace, route)) == p {
			routes = append(routes, "{"+route+"}")
		}
	}
	return routes
}

// skewed favours the first names about as Zipf's law does with an exponent of 0.8.
func (t *traffic) skewed(names []string) string {
	u := rand.New(t.random).Float64()
	return names[int(u*u*u*u*u*float64(len(names)))]
}

func (t *traffic) bytes(n int) []byte {
	data := make([]byte, n)
	_, _ = t.random.Read(data)
	return data
}

func (t *traffic) plan(n int, cmd *api.Command) { t.due[n] = append(t.due[n], cmd) }

func (t *traffic) events(p int) *api.Append {
	return &api.Append{Stream: "shipper/" + t.skewed(t.shippers[p]), Records: [][]byte{t.bytes(100), t.bytes(100)}}
}

func (t *traffic) arrive(n int) {
	for i := range bookingsPerEntry {
		order := "order-" + strconv.Itoa(n*bookingsPerEntry+i)
		id := t.skewed(t.trucks) + "/" + order
		t.plan(n, &api.Command{IdempotencyKey: order, Effects: effects(&api.Push{Queue: jobs, RunId: id, Payload: t.bytes(200)})})
		// This stands for the announcement of another partition's booking.
		t.plan(n, &api.Command{Effects: effects(t.events(home))})
		signal := &api.Signal{RunId: id, Name: "accepted", Key: "carrier", Payload: []byte("carrier"), BeforeStart: true}
		t.plan(n+30*entriesPerSecond+rand.New(t.random).IntN(120*entriesPerSecond), &api.Command{Effects: effects(signal)})
	}
}

// log applies the commands that are due, the other partition's answers, and a claim.
func (t *traffic) log(n int) {
	entry := new(viewpb.Entry)
	if requests := t.unsent(home, site); len(requests.Messages) > 0 {
		t.receive(requests)
		outcomes := t.unsent(site, home)
		t.acknowledge(outcomes)
		entry.Relayed = [][]byte{api.Encode(outcomes)}
		for _, m := range requests.Messages {
			entry.Delivered = append(entry.Delivered, m.Number)
		}
	}
	for i, cmd := range append(t.due[n], t.w.claimCommand(64)) {
		client := (i + n) % len(t.numbers)
		t.numbers[client]++
		cmd.Id = &api.RequestId{
			Session: bytes.Repeat([]byte{byte(10 + client)}, api.SessionBytes), Number: t.numbers[client],
			DoneBelow: t.marks[n%len(t.marks)][client], FirstSentMs: t.at.Now,
		}
		_, data := t.prepare(cmd)
		entry.Commands = append(entry.Commands, data)
	}
	delete(t.due, n)
	t.marks[n%len(t.marks)] = t.numbers
	var reply *api.Reply
	for _, data := range t.apply(home, entry).Commands {
		reply = t.ok(t.decode(data))
	}
	for _, run := range reply.Results[0].GetClaim().Runs {
		t.work(n, run)
	}
}

func (t *traffic) work(n int, run *api.Activation) {
	step := func(after int, number uint32, cmd *api.Command) {
		cmd.Step.Hold, cmd.Step.Place = run.Hold, &api.Place{Number: number}
		t.plan(n+after, cmd)
	}
	if run.First {
		truck := run.Hold.RunId[:bytes.IndexByte([]byte(run.Hold.RunId), '/')]
		reserve := commit("reserve", &api.Put{Key: "free/" + truck, Value: []byte("999998")})
		step(2, 0, reserve)
		step(4, 1, commit("announce", t.events(site)))
		step(8, 2, yielding(signalOr("accepted", 3*minute)))
		return
	}
	const gateway = entriesPerSecond / 10
	step(gateway, 3, call("charge", ""))
	t.plan(n+gateway+2, &api.Command{Effects: effects((&held{Activation: run}).finishing("paid"))})
}
