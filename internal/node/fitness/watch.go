// Package fitness notices a replica whose disk or links are much worse than those of the others in its group.
// It names the ailment for the node's status, and has a leader that suffers from it hand over.
//
// A replica's own timings only raise a suspicion, since load makes them rise too. The verdict comes from
// comparing measurements that the replicas take beside their loops. Nothing is sent while there is no suspicion.
// journal/design/gray-failures.md has the reasons.
package fitness

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/latency"
	"keelson.dev/keelson/internal/node/nodepb"
)

// These keep the lead from flapping, and the measurements cheap.
const (
	// An examination goes on until agreeingRounds in a row, of at least roundTime each, have the same outcome.
	agreeingRounds = 3
	roundTime      = 400 * time.Millisecond
	// ailingPause separates the examinations of a replica that ails.
	ailingPause = 2 * time.Second
	// clearedFor is how long a replica that was found well is left alone, unless its signs get twice as bad.
	clearedFor = 15 * time.Second
	// yieldedFor is how long a replica that has given up the lead is not handed it by another that ails.
	yieldedFor = 30 * time.Second
	// Successors' round trips are compared in whole steps of sameDistance.
	sameDistance = 3 * time.Millisecond
)

// Network is what a Watch needs from its node.
type Network interface {
	// CutLinks counts the nodes that this one cannot reach directly.
	CutLinks() int
	// RoundTrip measures how soon this node can hear from a majority of a group. It is 0 if it cannot.
	RoundTrip(ctx context.Context, partition uint32) time.Duration
	// MeasureOthers calls Watch.Measure on the group's other nodes, and leaves out those that do not answer in time.
	MeasureOthers(ctx context.Context, partition uint32) map[uint32]*nodepb.Measurement
}

// Config places a Watch.
type Config struct {
	Partition uint32
	Network   Network
	Leads     func() bool
	CoresFull func() bool
	HandOver  func(ctx context.Context, to uint32) error
	Logger    *slog.Logger
}

// Watch looks after one replica. It is safe for concurrent use.
type Watch struct {
	cfg Config
	// sampled has a token when the replica has been at work.
	sampled chan struct{}

	mu        sync.Mutex
	timings   timings
	ailment   *api.Ailment
	yieldedAt time.Time
}

// New makes a Watch, which does nothing until it is run.
func New(cfg Config) *Watch {
	return &Watch{cfg: cfg, sampled: make(chan struct{}, 1), timings: timings{usualCommit: never}}
}

// Sample takes the replica's histograms. It does not block.
func (w *Watch) Sample(syncs, commits *latency.Histogram) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timings.add(syncs, commits) {
		select {
		case w.sampled <- struct{}{}:
		default:
		}
	}
}

// Ailment is nil while the replica is well. It must not be changed.
func (w *Watch) Ailment() *api.Ailment {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ailment
}

// Measure tells how well the replica would lead.
func (w *Watch) Measure(ctx context.Context) *nodepb.Measurement {
	roundTrip, detours, yielded := w.cfg.Network.RoundTrip(ctx, w.cfg.Partition), w.cfg.Network.CutLinks(), w.HasYielded()
	w.mu.Lock()
	defer w.mu.Unlock()
	best, worst := w.timings.syncRange()
	return &nodepb.Measurement{
		BestSyncUs: best.Microseconds(), WorstSyncUs: worst.Microseconds(), RoundTripUs: roundTrip.Microseconds(),
		Detours: uint32(detours), Yielded: yielded,
	}
}

// HasYielded tells whether the replica has lately given up the lead for an ailment.
func (w *Watch) HasYielded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.yieldedAt) < yieldedFor
}

// Run returns when ctx ends.
func (w *Watch) Run(ctx context.Context) {
	var (
		cleared   signs
		clearedAt time.Time
	)
	for {
		select {
		case <-w.sampled:
		case <-ctx.Done():
			return
		}
		if time.Since(clearedAt) > clearedFor {
			cleared = signs{}
		}
		if found := w.signs(); found.exceed(cleared) {
			for w.examine(ctx) {
				pause(ctx, ailingPause)
			}
			cleared, clearedAt = w.signs(), time.Now()
		}
	}
}

// signs are the grounds for a suspicion. Each is zero while it is too small to be an ailment.
type signs struct {
	sync, commit time.Duration
	detours      int
}

func (w *Watch) signs() (s signs) {
	if detours := w.cfg.Network.CutLinks(); detours >= manyDetours && w.cfg.Leads() {
		s.detours = detours
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if best, _ := w.timings.syncRange(); best >= slowSync {
		s.sync = best
	}
	if floor := w.timings.commitFloor; floor > w.timings.usualCommit && floor >= addedRoundTrip {
		s.commit = floor
	} else if w.timings.commitMean > roundTripRatio*w.timings.usualCommit+addedRoundTrip {
		s.commit = addedRoundTrip / 4 // Lost packets delay only some commits. Any floor counts as over twice as bad.
	}
	return s
}

func (s signs) exceed(cleared signs) bool {
	return s.sync > 2*cleared.sync || s.commit > 2*cleared.commit || s.detours > cleared.detours
}

// finding is the outcome of one round. successors would do better as the leader, the best first.
type finding struct {
	verdict
	successors []uint32
}

// examine reports whether the replica ails, and hands over its lead if that helps.
func (w *Watch) examine(ctx context.Context) bool {
	var last finding
	for agreeing := 0; agreeing < agreeingRounds; agreeing++ {
		began := time.Now()
		found := w.compare(ctx)
		if found.kind != last.kind || found.costly != last.costly {
			agreeing = 0
		}
		last = found
		if pause(ctx, roundTime-time.Since(began)); ctx.Err() != nil {
			return false
		}
	}
	w.record(last.verdict)
	for _, node := range last.successors {
		if w.cfg.Leads() && w.cfg.HandOver(ctx, node) == nil {
			w.cfg.Logger.Warn("the lead was handed over", "to", node, "because", last.detail)
			w.mu.Lock()
			w.yieldedAt = time.Now()
			w.mu.Unlock()
		}
	}
	return last.kind != ""
}

func (w *Watch) record(v verdict) {
	w.mu.Lock()
	before := w.ailment.GetKind()
	w.ailment = v.ailment()
	w.mu.Unlock()
	switch v.kind {
	case before:
	case "":
		w.cfg.Logger.Info("the replica is as fit as the others again")
	default:
		w.cfg.Logger.Warn("the replica is less fit than another", "because", v.detail)
	}
}

func (w *Watch) compare(ctx context.Context) (f finding) {
	var (
		own       *nodepb.Measurement
		measuring sync.WaitGroup
	)
	measuring.Go(func() { own = w.Measure(ctx) })
	others := w.cfg.Network.MeasureOthers(ctx, w.cfg.Partition)
	measuring.Wait()
	w.mu.Lock()
	harmless, lateCommit := w.timings.usualCommit+addedRoundTrip, w.timings.lateCommit
	w.mu.Unlock()
	if w.cfg.CoresFull() {
		harmless = max(harmless, lateCommit/starvedTrips)
	}

	// Those that are about as near come in any order, or one of them would get all of this node's leads.
	nodes := slices.Collect(maps.Keys(others))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	distance := func(node uint32) time.Duration { return micros(others[node].RoundTripUs).Truncate(sameDistance) }
	slices.SortStableFunc(nodes, func(a, b uint32) int { return cmp.Compare(distance(a), distance(b)) })
	for _, node := range nodes {
		v := judge(own, harmless, node, others[node])
		if f.kind == "" || v.costly && !f.costly {
			f.verdict = v
		}
		// A successor must not be costly in some other way, or the two would only trade ailments.
		if v.costly && !others[node].Yielded && !judge(others[node], addedRoundTrip, 0, own).costly {
			f.successors = append(f.successors, node)
		}
	}
	return f
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
