package queue_test

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/storage/store"
)

var (
	benchDepth  = flag.Int("depth", 1_000_000, "how many jobs BenchmarkDrain's queue has before it is drained")
	benchJobs   = flag.Int("jobs", 200_000, "how many jobs BenchmarkDrain takes")
	benchRoutes = flag.Uint64("routes", 1<<32, "how many routes BenchmarkDrain's jobs are spread over")
	benchKeys   = flag.Int("keys", 30_000, "how many fairness keys BenchmarkDrain's jobs have")
)

const jobsInEntry = 100

// diskQueue is a queue in a store on disk, which is flushed and read ahead in the background as a replica's is.
type diskQueue struct {
	*testing.B
	store   *store.Store
	tx      *state.Tx
	random  *rand.Rand
	flush   *store.Flush
	written chan error
	fetched chan *store.Fetch
}

func (q *diskQueue) entry(apply func()) {
	q.tx.Begin(state.Time{Now: q.tx.Now + 1, Steady: q.tx.Steady + 1}, 1)
	apply()
	q.tx.RunDue(state.Deadlines, 256, queue.Due)
	q.tx.End()
	for len(q.fetched) > 0 {
		(<-q.fetched).Finish()
	}
	for q.store.Wants() {
		fetch := q.store.StartFetch()
		go func() {
			fetch.Read()
			q.fetched <- fetch
		}()
	}
	if len(q.written) > 0 || q.store.Dirty() > 64<<20 {
		q.finishFlush()
	}
	if q.flush == nil && q.store.Dirty() > 32<<20 {
		flush := q.store.Freeze()
		q.flush = flush
		go func() { q.written <- flush.Write() }()
	}
}

func (q *diskQueue) finishFlush() {
	if q.flush == nil {
		return
	}
	if err := <-q.written; err != nil {
		q.Fatal(err)
	}
	q.store.Finish(q.flush)
	q.flush = nil
}

// push gives each job a random route, as the SDKs do.
func (q *diskQueue) push() {
	push := &api.Push{Queue: "deep", Payload: make([]byte, 128)}
	for range jobsInEntry {
		q.tx.Enter(api.DefaultNamespace)
		push.Route = strconv.FormatUint(q.random.Uint64N(*benchRoutes), 36)
		if *benchKeys > 0 {
			push.FairnessKey = strconv.Itoa(q.random.IntN(*benchKeys))
		}
		queue.Push(q.tx, push)
	}
}

func (q *diskQueue) take() {
	q.tx.Enter(api.DefaultNamespace)
	popped, err := queue.Pop(q.tx, &api.Pop{Queue: "deep", Limit: jobsInEntry})
	if len(popped.GetJobs()) != jobsInEntry {
		q.Fatalf("a pop gave %d jobs, and %v", len(popped.GetJobs()), err)
	}
	leases := make([]string, 0, jobsInEntry)
	for _, job := range popped.Jobs {
		leases = append(leases, strings.Clone(job.Lease))
	}
	for _, lease := range leases {
		q.tx.Enter(api.DefaultNamespace)
		if err := queue.Ack(q.tx, &api.Ack{Lease: lease}); err != nil {
			q.Fatal(err)
		}
	}
}

// BenchmarkDrain fills a queue to a depth, and pops and acks its jobs. A short one is filled again whenever it is empty.
func BenchmarkDrain(b *testing.B) {
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{RowCache: store.NewRowCache(128 << 20)})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	q := &diskQueue{B: b, store: s, tx: state.Open(s), random: rand.New(rand.NewPCG(1, 2))}
	q.written, q.fetched = make(chan error, 1), make(chan *store.Fetch, 1024)
	defer q.finishFlush()
	var pushed, taken int
	var pushing, taking time.Duration
	for b.Loop() {
		for end := taken + *benchJobs; taken < end; {
			began := time.Now()
			for ; pushed < taken+*benchDepth; pushed += jobsInEntry {
				q.entry(q.push)
			}
			full := time.Now()
			for ; taken < min(pushed, end); taken += jobsInEntry {
				q.entry(q.take)
			}
			pushing, taking = pushing+full.Sub(began), taking+time.Since(full)
		}
	}
	b.ReportMetric(float64(pushing.Microseconds())/float64(pushed), "us/push")
	b.ReportMetric(float64(taking.Microseconds())/float64(taken), "us/take")
}
