package worker

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// The first step after a claim often reads keys that are named after the run: the run {t17}/o5 reads free/{t17}. The worker
// learns such patterns by watching, and names them in its claims. The leader then sends the keys with the runs, and the
// step needs no round trip to read them. They become conditions like any other read, so a wrong guess only costs time.

const (
	// A pattern gains a point for each activation that reads its key, and loses missPoints for each that does not. So it is
	// asked for only if more than two in three read it: from when it has trustedScore until it has no points left.
	missPoints   = 2
	trustedScore = 3
	maxScore     = 16
	// A step that begins to read later than this after the claim counts as not reading. The key's turn would keep others
	// waiting for too long, and a round trip is little beside that time.
	promptRead = 50 * time.Millisecond
	// For the same reason, one that ends later than this counts as not writing. Its keys then come without a turn.
	promptWrite = api.TurnTime / 2
)

// prefetcher learns which keys to ask for.
type prefetcher struct {
	// habits is not changed once it is made.
	habits map[activationKind]*habit
	// asked is what claims carry. mu guards its making, and every habit.
	asked atomic.Pointer[[]*api.Prefetch]
	mu    sync.Mutex
}

// activationKind keeps new runs apart from resumed ones, which go on with another step.
type activationKind struct {
	workflow string
	first    bool
}

// habit is the keys that one kind of activation reads in its first step. A place without points is free.
type habit [api.MaxPrefetchedKeys]struct {
	pattern
	score int
	// writeScore is above 0 if the key has lately been written too.
	writeScore int
	trusted    bool
}

// pattern is the key of an api.Prefetch.
type pattern struct {
	before, after string
	wholeID       bool
}

// patternOf reports false for a key that is not on the run's route.
func patternOf(key, runID string) (_ pattern, ok bool) {
	route := api.Route(runID)
	if api.Route(key) != route {
		return pattern{}, false
	}
	if before, after, found := strings.Cut(key, runID); found && runID != route {
		return pattern{before, after, true}, true
	}
	at := 0
	if key != route {
		at = strings.IndexByte(key, '{') + 1
	}
	return pattern{before: key[:at], after: key[at+len(route):]}, true
}

func (p *prefetcher) init(handlers map[string]Handler) {
	p.habits = map[activationKind]*habit{}
	for workflow := range handlers {
		p.habits[activationKind{workflow, true}], p.habits[activationKind{workflow, false}] = new(habit), new(habit)
	}
	p.asked.Store(new([]*api.Prefetch))
}

// learn is given the first attempt of an activation's first step, which is empty if that has read nothing in time.
func (p *prefetcher) learn(a *api.Activation, attempt *Attempt) {
	h := p.habits[activationKind{a.Workflow, a.First}]
	if h == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	was := *h
	var read [len(h)]bool
	for _, condition := range attempt.Conditions {
		key := condition.GetKey().GetKey()
		pattern, ok := patternOf(key, a.Hold.RunId)
		if !ok {
			continue
		}
		if i := h.placeOf(pattern); i >= 0 && !read[i] {
			read[i] = true
			k := &h[i]
			if k.score == 0 { // The key may lie in a large buffer, which should not be kept.
				k.before, k.after, k.wholeID = strings.Clone(pattern.before), strings.Clone(pattern.after), pattern.wholeID
			}
			k.score, k.writeScore = min(k.score+1, maxScore), max(k.writeScore-1, 0)
			if attempt.NeedsVersions { // A value that comes with a turn may have no version yet.
				k.writeScore = 0
			} else if slices.ContainsFunc(attempt.Effects, func(e *api.Effect) bool { return e.WrittenKey() == key }) {
				k.writeScore = maxScore
			}
		}
	}
	changed := false
	for i := range h {
		k := &h[i]
		if !read[i] {
			k.score = max(k.score-missPoints, 0)
		}
		if k.score == 0 {
			k.writeScore = 0
		}
		k.trusted = k.score >= trustedScore || k.trusted && k.score > 0
		changed = changed || k.trusted != was[i].trusted || k.trusted && (k.writeScore > 0) != (was[i].writeScore > 0)
	}
	if changed {
		p.updateAsked()
	}
}

// placeOf gives the pattern's place, or else a free one, or else -1.
func (h *habit) placeOf(wanted pattern) int {
	free := -1
	for i := range h {
		if h[i].score > 0 && h[i].pattern == wanted {
			return i
		} else if h[i].score == 0 && free < 0 {
			free = i
		}
	}
	return free
}

func (p *prefetcher) updateAsked() {
	var asked []*api.Prefetch
	for kind, h := range p.habits {
		for _, k := range h {
			if k.trusted && len(asked) < api.MaxPrefetches {
				asked = append(asked, &api.Prefetch{
					Workflow: kind.workflow, First: kind.first, Before: k.before, After: k.after, WholeId: k.wholeID, Swaps: k.writeScore > 0,
				})
			}
		}
	}
	p.asked.Store(&asked)
}

// keepsTurn tells whether a claim has brought a turn that follows another of this worker's.
func keepsTurn(claimed []*api.Activation) bool {
	return slices.ContainsFunc(claimed, func(a *api.Activation) bool {
		return slices.ContainsFunc(a.Prefetched, func(p *api.Prefetched) bool { return p.Follows != 0 })
	})
}

// FirstReads is what the first attempt of an activation's first step reads keys through.
type FirstReads struct {
	keys    []driver.Prefetched
	claimed time.Time
	// begun is set by the first step that goes live, and prompt if that has begun to read in time.
	begun, prompt atomic.Bool
	// reader is the branch of that step, until it has made an attempt.
	reader atomic.Pointer[Branch]
}

// FirstReads is nil unless the step in progress is making that attempt.
func (b *Branch) FirstReads() *FirstReads {
	if b.run.firstReads.reader.Load() == b {
		return &b.run.firstReads
	}
	return nil
}

// Read gives a key that has come with the claim, or else nothing. One that has a turn is of no use to a reader who can take none.
func (f *FirstReads) Read(ctx context.Context, key string, mayTakeTurn bool) (*api.KeyValue, *driver.Turn, error) {
	if f == nil {
		return nil, nil, nil
	}
	age := time.Since(f.claimed)
	if age < promptRead {
		f.prompt.Store(true)
	}
	for i := range f.keys {
		if p := &f.keys[i]; p.Key() == key {
			if age < api.TurnTime && (mayTakeTurn || !p.HasTurn()) {
				return p.Use(ctx)
			}
			p.Drop()
		}
	}
	return nil, nil, nil
}

func (f *FirstReads) drop() {
	for i := range f.keys {
		f.keys[i].Drop()
	}
}

// beginFirstReads is for a step that goes live. Only a commit can read.
func (s *step) beginFirstReads() {
	if f := &s.run.firstReads; !f.begun.Swap(true) {
		f.reader.Store(s.Branch)
	}
	if s.kind != api.StepKind_STEP_KIND_COMMIT || s.open != nil {
		s.endFirstReads(&Attempt{})
	}
}

// endFirstReads is for a step that has made an attempt.
func (s *step) endFirstReads(attempt *Attempt) {
	r := s.run
	if !r.firstReads.reader.CompareAndSwap(s.Branch, nil) {
		return
	}
	r.firstReads.drop()
	if !r.firstReads.prompt.Load() || attempt.ReadLargeValue {
		attempt = &Attempt{}
	} else if time.Since(r.firstReads.claimed) > promptWrite {
		attempt = &Attempt{Conditions: attempt.Conditions}
	}
	r.worker.prefetcher.learn(r.Activation, attempt)
}

// dropFirstReads is for a run that is over, and may have made no attempt.
func (r *run) dropFirstReads() {
	r.firstReads.drop()
	if !r.firstReads.begun.Swap(true) {
		r.worker.prefetcher.learn(r.Activation, &Attempt{})
	}
}
