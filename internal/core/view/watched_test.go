package view_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// follower is a watch, with what it should still get.
type follower struct {
	prefix   string
	position uint64
	due      []uint64
	query    *api.Query
	draft    view.Draft
}

// step gives it one short time slice.
func (f *follower) step(t *testing.T, p *partition, limit uint32) {
	t.Helper()
	f.read(t, p, limit, false, func() bool { return true })
}

// read gives it a time slice. If short is set, a page that has changes ends with that.
func (f *follower) read(t *testing.T, p *partition, limit uint32, short bool, late func() bool) {
	t.Helper()
	if f.draft == nil {
		changes := &api.Changes{Key: f.prefix, Prefix: true, After: new(f.position), Limit: limit}
		f.query = &api.Query{Namespace: api.DefaultNamespace, SlotEnd: api.Slots, Kind: &api.Query_Changes{Changes: changes}}
	}
	var reply *api.Reply
	if reply, _, f.draft = p.Browse(f.query, f.draft, late); f.draft != nil && (!short || f.draft.Empty()) {
		return
	}
	f.draft = nil
	page := reply.GetChanges()
	var got []uint64
	for _, change := range page.GetChanges() {
		got = append(got, change.Key.Version)
	}
	passed, _ := slices.BinarySearch(f.due, page.GetPosition()+1)
	if page == nil || !slices.Equal(got, f.due[:passed]) {
		t.Fatalf("%q from %d: got %v in place of %v", f.prefix, f.position, reply, f.due[:passed])
	}
	f.position, f.due = page.Position, f.due[passed:]
}

// Watches of all speeds share prefixes, while what is known of those outgrows its room, and is forgotten.
func TestWatchesGetEachChangeWhateverTheyLearnFromEachOther(t *testing.T) {
	for seed := range uint64(12) {
		d, p, watches := rand.New(rand.NewPCG(seed, 0)), newPartition(t), new(state.Watches)
		room, mostBorrowed := 1000<<(seed%4), 0
		p.store.LimitOverlay(room)
		p.UseWatches(watches)
		followers := make([]follower, 24)
		for i := range followers {
			followers[i].prefix = fmt.Sprintf("%02d", d.IntN(20))[:1+min(d.IntN(6), 1)]
		}
		for range 60 {
			for range d.IntN(1 << d.IntN(9)) {
				key := fmt.Sprintf("%02d/%d", d.IntN(60), d.IntN(3))
				version := p.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}}).GetPut().Version
				for i := range followers {
					if f := &followers[i]; strings.HasPrefix(key, f.prefix) {
						f.due = append(f.due, version)
					}
				}
			}
			for range d.IntN(1 << d.IntN(10)) {
				followers[d.IntN(1+d.IntN(len(followers)))].step(t, p, d.Uint32N(4))
			}
			if mostBorrowed = max(mostBorrowed, watches.BorrowedBytes()); d.IntN(10) == 0 {
				watches.KeepOnly(func(state.Topic) bool { return seed%2 == 0 })
			}
		}
		for i := range followers {
			for len(followers[i].due) > 0 {
				followers[i].step(t, p, 0)
			}
		}
		watches.KeepOnly(func(state.Topic) bool { return false })
		if mostBorrowed == 0 || mostBorrowed > room/2 || watches.BorrowedBytes() != 0 {
			t.Errorf("seed %d: they have borrowed up to %d bytes of %d, and still have %d", seed, mostBorrowed, room, watches.BorrowedBytes())
		}
	}
}

// Each has more changes in the gap than its prefix has room for, so they soon stand all over it. They are served as a partition
// serves a long line: in turn, in time slices, at whose end a page with changes is sent.
func TestWatchesWithoutRoomReadTheirGapAFewTimes(t *testing.T) {
	const watches, gap, rowsPerSlice = 3000, 90_000, 40
	d, p, line := rand.New(rand.NewPCG(1, 0)), newPartition(t), make([]*follower, watches)
	p.store.LimitOverlay(20_000)
	for i := range line {
		line[i] = &follower{prefix: fmt.Sprintf("%d/", i)}
	}
	for range gap {
		f := line[d.IntN(watches)]
		f.due = append(f.due, p.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: f.prefix}}}).GetPut().Version)
	}
	p.UseWatches(new(state.Watches))
	rows := 0
	for ; len(line) > 0; line = line[1:] {
		f, end := line[0], rows+rowsPerSlice
		if f.read(t, p, 0, true, func() bool { rows++; return rows >= end }); len(f.due) > 0 {
			line = append(line, f)
		}
	}
	if rows > 11*gap/2 {
		t.Errorf("they have read %d rows, for a gap of %d", rows, gap)
	}
}
