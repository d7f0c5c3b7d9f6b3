package workflow

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// A search walks the runs that may meet a filter, for a list, a count or a bulk action, until its state.Page is cut.
//
// Listed, troubled and the list of each term have one order, so a place in one is a place in all. The search walks those
// that its filter names in turn, and so moves nearly as fast as the shortest would take it. To load a run may take a read from disk,
// so it first judges what it can from the row, the other lists, the cohorts and the timelines, and leaps over what the last two rule out.
// A search by the id's prefix alone walks the runs' own rows.
type search struct {
	tx    *state.Tx
	q     *api.ListRuns
	slots state.Slots
	page  *state.Page
	scan  func(from, to state.Key) iter.Seq2[state.Key, []byte]
	// alsoPausing takes in the runs that are paused, and will have that status once a step is back.
	alsoPausing bool

	tags   []string // as terms
	lists  []state.Key
	traits []trait
	// at is where it goes on, as a page token: the part of a key that follows its list. api.RunsPage makes one too.
	at state.Key
	// latest has last given latestMs for judgedMs.
	judgedMs, latestMs int64
	probe              state.Key
}

// These are in rows of a list that could be passed in the same time.
const (
	loadCost  = 12
	seekCost  = 24
	probeCost = 6
)

const (
	// rowsPerTurn is how far a search walks one of several lists.
	rowsPerTurn = 64
	// missesPerLeap is how many rows in a row must be ruled out before a seek seems worth it.
	missesPerLeap = 8
	timeBytes     = 8
)

func newSearch(tx *state.Tx, slots state.Slots, q *api.ListRuns) *search {
	s := &search{tx: tx, q: q, slots: slots, page: tx.Page(q.Limit), at: bytes.Clone(q.Page), judgedMs: -1}
	if len(s.at) == 0 {
		s.at = newestFirst(nil, math.MaxInt64)
	}
	if q.CreatedBeforeMs != 0 && !q.ByID() {
		s.leapTo(q.CreatedBeforeMs - 1)
	}
	for _, tag := range q.Tags {
		t := term(tag.Name, tag.Value)
		s.tags, s.lists = append(s.tags, t), append(s.lists, termList(tx, t))
	}
	if len(q.Tags) > 0 && q.AwaitedSignal != "" {
		s.lists = append(s.lists, termList(tx, term("", q.AwaitedSignal)))
	}
	if q.OfTroubled() {
		s.lists = append(s.lists, tx.Key(troubled))
	}
	if s.lists == nil {
		s.lists = append(s.lists, tx.Key(Listed))
	}
	s.traits = traitsOf(q)
	return s
}

func traitsOf(q *api.ListRuns) (traits []trait) {
	add := func(asked bool, t trait) {
		if asked {
			traits = append(traits, t)
		}
	}
	add(q.Workflow != "", workflowTrait(q.Workflow))
	add(q.Status >= api.RunStatus_RUN_STATUS_PAUSED, statusTrait(q.Status))
	add(q.Failing || q.Stuck, failingTrait)
	add(q.OwesCompensation, owingTrait)
	add(q.WaitingFor != api.WaitKind_WAIT_KIND_UNSPECIFIED, waitTrait(q.WaitingFor))
	add(q.AwaitedSignal != "", signalTrait(q.AwaitedSignal))
	return traits
}

// walk gives consider the id of each run that may match, which is valid during the call. That answers as Page.Consider does.
func (s *search) walk(consider func(id string) bool) {
	if s.q.ByID() {
		s.walkIDs(consider)
		return
	}
	for more := true; more; s.page.Charge(seekCost) {
		for _, t := range s.traits {
			s.leapTo(t.latestSpan(s.tx, s.reachedMs()))
		}
		more = s.walkList(s.page.Turn%len(s.lists), consider)
	}
}

func (s *search) walkIDs(consider func(id string) bool) {
	from, to := s.tx.Key(Runs).Named(s.q.IdPrefix, "")
	if next := s.tx.Key(Runs).Bytes(s.at[timeBytes:]...); bytes.Compare(next, from) > 0 {
		from = next
	}
	for key := range s.scan(from, to) {
		id := dueRunID(key.Parts())
		if s.page.Charge(loadCost); !s.pass(id, s.slots.Has(key.Slot()) && s.matchesID(id), consider) {
			return
		}
		s.at = s.at[:timeBytes].Prefix(id).Bytes(1)
	}
}

// walkList tells whether it has stopped only to leap, or to give the next list its turn.
func (s *search) walkList(n int, consider func(id string) bool) (more bool) {
	list, rows, misses := slices.Clip(s.lists[n]), 0, 0
	for key, workflow := range s.scan(list.Bytes(s.at...), newestFirst(list, s.q.CreatedAfterMs)) {
		place := key[len(list):]
		parts := state.Parts(place[:len(place)-2])
		createdAtMs := listedAt(&parts)
		id, latest := dueRunID(parts), s.latest(createdAtMs)
		mayMatch := latest == createdAtMs && s.slots.Has(key.Slot()) && s.matchesID(id) &&
			(s.q.Workflow == "" || s.q.Workflow == string(workflow)) && s.isInOtherLists(n, place)
		if !s.pass(id, mayMatch, consider) {
			return false
		}
		// A list keeps its turn until it has had a row, so that time slices get through its deleted ones.
		s.at, s.page.Turn = s.at[:0].Bytes(place...).Bytes(0), n+1
		if misses++; latest == createdAtMs {
			misses = 0
		}
		if rows++; misses == missesPerLeap || rows == rowsPerTurn && len(s.lists) > 1 {
			s.leapTo(latest)
			return true
		}
	}
	return false
}

func (s *search) pass(id string, mayMatch bool, consider func(id string) bool) bool {
	if mayMatch {
		return consider(id)
	}
	return s.page.Consider(false, 0)
}

func (s *search) reachedMs() int64 {
	at := state.Parts(s.at)
	return max(listedAt(&at), 0)
}

// leapTo passes over the runs that were created after a time.
func (s *search) leapTo(ms int64) {
	if ms < s.reachedMs() {
		s.at = newestFirst(s.at[:0], max(ms, 0))
	}
}

// latest gives atMs if a run that was created then may match. Otherwise it gives an earlier time, since which none can.
func (s *search) latest(atMs int64) int64 {
	if atMs == s.judgedMs {
		return s.latestMs
	}
	s.judgedMs, s.latestMs = atMs, atMs
	for _, t := range s.traits {
		s.latestMs = min(s.latestMs, t.latest(s.tx, atMs))
	}
	if s.q.OfUnfinished() {
		s.latestMs = min(s.latestMs, cohortOf(s.tx, atMs).Value.latestLive(atMs))
	} else if s.q.Status.Ended() {
		s.latestMs = min(s.latestMs, cohortOf(s.tx, atMs).Value.latestEnded(atMs))
	}
	return s.latestMs
}

func (s *search) isInOtherLists(walked int, place []byte) bool {
	for n, list := range s.lists {
		if n == walked {
			continue
		}
		s.page.Charge(probeCost)
		s.probe = s.probe[:0].Bytes(list...).Bytes(place...)
		if _, listed := s.tx.Get(s.probe); !listed {
			return false
		}
	}
	return true
}

// isExact tells whether all that walk gives is sure to match.
func (s *search) isExact() bool {
	q := s.q
	hasAwaitedTerm := q.AwaitedSignal != "" && len(q.Tags) > 0
	return !q.ByID() && q.Status == 0 && !q.Failing && !q.Stuck && !q.OwesCompensation && q.WaitingFor == 0 && (hasAwaitedTerm || !q.OfUnfinished())
}

func (s *search) matchesID(id string) bool {
	return strings.HasPrefix(id, s.q.IdPrefix) && strings.Contains(id, s.q.IdContains)
}

// matches judges the whole filter by the run alone.
func (s *search) matches(r *run) bool {
	q := s.q
	switch {
	case !r.started(), !s.matchesID(r.id), q.Workflow != "" && q.Workflow != r.Workflow,
		r.CreatedAtMs <= q.CreatedAfterMs, q.CreatedBeforeMs != 0 && r.CreatedAtMs >= q.CreatedBeforeMs,
		q.Status != api.RunStatus_RUN_STATUS_UNSPECIFIED && q.Status != r.status() && (!s.alsoPausing || !r.Paused),
		q.OfUnfinished() && r.ended(), q.Failing && !r.failing(), q.Stuck && !r.stuck(), q.OwesCompensation && r.OwedCompensation == 0:
		return false
	}
	return r.waitsFor(q.WaitingFor, q.AwaitedSignal) && r.hasTags(s.tags)
}

// waitsFor takes a zero for no condition.
func (r *run) waitsFor(kind api.WaitKind, signal string) bool {
	hasKind, hasSignal := kind == api.WaitKind_WAIT_KIND_UNSPECIFIED, signal == ""
	for k, name := range r.waits() {
		hasKind, hasSignal = hasKind || k == kind, hasSignal || name == signal
	}
	return hasKind && hasSignal
}

func (r *run) hasTags(terms []string) bool {
	own := splitTerms(r.Tags)
	return !slices.ContainsFunc(terms, func(t string) bool { return !slices.Contains(own, t) })
}
