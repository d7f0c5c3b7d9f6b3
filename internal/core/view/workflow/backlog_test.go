package workflow_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// backlog is a partition whose store is read ahead as a replica's is, and flushed so often that all which waits lies in its files.
type backlog struct {
	*cluster
	w        *worker
	fs       vfs.FS
	counters store.Counters
	entries  int
}

const (
	backlogBookings = 8000
	bookingsInEntry = 20
	entriesToFlush  = 100
)

func newBacklog(t *testing.T) *backlog {
	b := &backlog{cluster: newCluster(t), fs: vfs.NewMem()}
	b.open()
	t.Cleanup(func() { b.partitions[home].store.Close() })
	b.w = b.worker(home, longLease)
	return b
}

func (b *backlog) open() {
	s, err := store.Open(b.fs, "store", store.Options{
		Repeatable: true, Counters: &b.counters, RowCache: store.NewRowCache(8 << 20), ReadAtRandom: view.ReadAtRandom(),
	})
	if err != nil {
		b.t.Fatal(err)
	}
	b.partitions[home].store, b.partitions[home].machine = s, view.New(s)
}

func (b *backlog) fetch() {
	for s := b.partitions[home].store; s.Wants(); {
		f := s.StartFetch()
		f.Read()
		f.Finish()
	}
}

func (b *backlog) each(n int, command func(i int) *api.Command) [][]byte {
	part, entry := b.partitions[home], new(viewpb.Entry)
	for i := range n {
		_, data := b.prepare(command(i))
		entry.Commands = append(entry.Commands, data)
	}
	if b.entries++; b.entries%entriesToFlush == 0 {
		flush(b.t, part.store)
	}
	b.at.Now += 10
	b.at.Steady += 10
	takers := part.machine.Foresee(api.Encode(entry))
	b.fetch()
	part.machine.ForeseeNext(takers)
	b.fetch()
	replies := b.apply(home, entry).Commands
	b.fetch()
	for _, reply := range replies {
		b.ok(b.decode(reply))
	}
	return replies
}

func (b *backlog) send(effect func(id string) *api.Command) {
	for first := 0; first < backlogBookings; first += bookingsInEntry {
		b.each(bookingsInEntry, func(i int) *api.Command { return effect(bookingID(first + i)) })
	}
}

// forget empties the caches, as a longer backlog or a busier node would.
func (b *backlog) forget() {
	flush(b.t, b.partitions[home].store)
	if err := b.partitions[home].store.Close(); err != nil {
		b.t.Fatal(err)
	}
	b.open()
}

func (b *backlog) claim() []*api.Activation {
	cmd := b.w.claimCommand(bookingsInEntry)
	reply := b.each(1, func(int) *api.Command { return cmd })[0]
	runs := b.decode(b.partitions[home].machine.CompleteReply(cmd, reply)).Results[0].GetClaim().Runs
	want(b.t, "runs claimed", len(runs), bookingsInEntry)
	return runs
}

func (b *backlog) wait(runs []*api.Activation, command func() *api.Command) [][]byte {
	return b.each(len(runs), func(i int) *api.Command {
		cmd := command()
		cmd.Step.Hold, cmd.Step.Place = runs[i].Hold, new(api.Place)
		return cmd
	})
}

func (b *backlog) finish(runs []*api.Activation) {
	b.each(len(runs), func(i int) *api.Command {
		return &api.Command{Effects: effects((&held{Activation: runs[i]}).finishing("paid"))}
	})
}

// cost is for each booking. The loop's gets and scans are those that went to the files, whatever the block cache had.
type cost struct{ written, deleted, loopGets, loopScans, fetched, vain float64 }

func (b *backlog) costs() (byTable map[string]cost) {
	byTable = map[string]cost{}
	for table, schema := range view.Schemas() {
		c, each := &b.counters.Tables[table], func(n uint64) float64 { return float64(n) / backlogBookings }
		loop := &c.Reads[store.OnLoop]
		byTable[schema.Name] = cost{
			each(c.Flushed.Load()), each(c.Deleted.Load()), each(loop[store.Found].Lookups.Load() + loop[store.Absent].Lookups.Load()),
			each(loop[store.Scanned].Lookups.Load()), each(c.Fetched.Load()), each(c.Fetched.Load() - c.Used.Load()),
		}
	}
	return byTable
}

// total also logs the tables that matter.
func (b *backlog) total() (sum cost) {
	costs := b.costs()
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		c := costs[name]
		if c.written+c.loopGets+c.loopScans+c.fetched >= 0.003 {
			b.t.Logf("%-16s %+.3v", name, c)
		}
		sum = cost{sum.written + c.written, sum.deleted + c.deleted, sum.loopGets + c.loopGets, sum.loopScans + c.loopScans,
			sum.fetched + c.fetched, sum.vain + c.vain}
	}
	b.t.Logf("%-16s %+.3v", "all", sum)
	return sum
}

func pushBooking(id string) *api.Command {
	return &api.Command{Effects: effects(&api.Push{Queue: jobs, RunId: id, Payload: make([]byte, 200)})}
}

func acceptBooking(id string) *api.Command {
	return &api.Command{Effects: effects(&api.Signal{RunId: id, Name: "accepted", Key: "k", Payload: []byte("carrier"), BeforeStart: true})}
}

func TestTheLoopReadsNothingForABacklogOfJobsWhoseSignalsHaveCome(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	b.send(pushBooking)
	b.send(acceptBooking)
	b.forget()
	for range backlogBookings / bookingsInEntry {
		runs := b.claim()
		for _, reply := range b.wait(runs, func() *api.Command { return signalOr("accepted", minute) }) {
			want(t, "signal", string(b.decode(reply).GetStep().Event.Result), "carrier")
		}
		b.finish(runs)
	}
	// The first claim comes unannounced.
	if sum := b.total(); sum.loopGets > 0.02 || sum.loopScans > 0.01 || sum.written > 8.3 || sum.deleted > 4.3 {
		t.Errorf("a booking costs %+.3v", sum)
	}
}

func TestTheLoopReadsNothingForTimersAndTheRunsThatTheyHaveWoken(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	const sleepMs = 20 * second
	var fetched float64
	for first := 0; first < backlogBookings; first += bookingsInEntry {
		b.each(bookingsInEntry, func(i int) *api.Command { return pushBooking(bookingID(first + i)) })
		pushed := b.costs()["jobs"]
		b.wait(b.claim(), func() *api.Command { return yielding(sleep(sleepMs)) })
		if now := b.costs()["jobs"]; now.written == pushed.written && now.fetched > fetched {
			t.Fatalf("the jobs from %d on were fetched while they were in memory", first)
		}
		fetched = b.costs()["jobs"].fetched
	}
	b.forget()
	for end := b.at.Now + sleepMs; b.at.Now <= end; {
		b.each(0, nil)
	}
	b.forget()
	for range backlogBookings / bookingsInEntry {
		b.finish(b.claim())
	}
	if sum := b.total(); sum.loopGets > 0.02 || sum.loopScans > 0.01 {
		t.Errorf("a booking costs %+.3v", sum)
	}
}

// Views that have just been opened have no lookout yet, as after a split or a stretch of the leader's rows.
func TestTheLoopReadsNoRunForTimersThatComeUnannounced(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	const sleepMs, bookings = 20 * second, 50 * bookingsInEntry
	for first := 0; first < bookings; first += bookingsInEntry {
		b.each(bookingsInEntry, func(i int) *api.Command { return pushBooking(bookingID(first + i)) })
		b.wait(b.claim(), func() *api.Command { return yielding(sleep(sleepMs)) })
	}
	b.at.Now, b.at.Steady = b.at.Now+sleepMs-1500, b.at.Steady+sleepMs-1500
	before := b.costs()["runs"]
	for i := range 150 {
		if i%10 == 0 {
			b.forget()
		}
		b.each(0, nil)
	}
	if runs := b.costs()["runs"]; runs.loopGets > before.loopGets || runs.fetched-before.fetched < 1.0*bookings/backlogBookings {
		t.Errorf("runs cost %+.3v, and %+.3v before their timers", runs, before)
	}
}

// No lookout has seen what these claims take: they come after a lull, several in one entry, and go through three priorities.
func TestTheLoopReadsNothingForLargeClaimsThatComeUnannounced(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	const claims, limit = 4, 100
	priority := uint32(0)
	b.send(func(id string) *api.Command {
		cmd := pushBooking(id)
		priority++
		cmd.Effects[0].GetPush().Priority = priority % 3
		return cmd
	})
	b.send(acceptBooking)
	for range backlogBookings / claims / limit {
		b.forget()
		for _, reply := range b.each(claims, func(int) *api.Command { return b.w.claimCommand(limit) }) {
			want(t, "runs claimed", len(b.decode(reply).Results[0].GetClaim().Runs), limit)
		}
	}
	if costs := b.costs(); costs["runs"].loopGets > 0 || costs["jobs"].loopGets > 0 {
		t.Errorf("for a booking, runs cost %+.3v and jobs %+.3v", costs["runs"], costs["jobs"])
	}
}

func TestAPayloadIsFetchedOnlyIfItHasARow(t *testing.T) {
	t.Parallel()
	for size, rows := range map[int]float64{512: 0, 513: 1} {
		b := newBacklog(t)
		b.each(bookingsInEntry, func(i int) *api.Command {
			return &api.Command{Effects: effects(&api.Push{Queue: jobs, RunId: bookingID(i), Payload: make([]byte, size)})}
		})
		b.forget()
		b.claim()
		c := b.costs()["payloads"]
		if c.fetched != rows*bookingsInEntry/backlogBookings || c.fetched != c.written || c.loopGets > 0 {
			t.Errorf("payloads of %d bytes cost %+.3v", size, c)
		}
	}
}

func TestTheLoopReadsFewRecordsToTrimStreams(t *testing.T) {
	t.Parallel()
	const streams, records, ageMs = 200, 30, 20 * second
	b := newBacklog(t)
	name := func(i int) string { return bookingID(i % streams) }
	b.each(streams, func(i int) *api.Command {
		return &api.Command{Effects: effects(&api.Retain{Stream: name(i), MaxAgeMs: ageMs})}
	})
	for range records {
		b.each(streams, func(i int) *api.Command {
			return &api.Command{Effects: effects(&api.Append{Stream: name(i), Records: [][]byte{make([]byte, 100)}})}
		})
		for range 30 {
			b.each(0, nil)
		}
	}
	b.forget()
	before := b.costs()["records"]
	for end := b.at.Now + 2*ageMs; b.at.Now <= end; {
		b.each(0, nil)
	}
	flush(t, b.partitions[home].store)
	want(t, "a record is left", hasRows(b.partitions[home].store, "records"), false)
	// A trim that comes a few milliseconds late may go one record further than its rehearsal.
	if after := b.costs()["records"]; after.fetched == 0 || after.loopGets-before.loopGets > after.fetched/10 {
		t.Errorf("records have cost %+.3v before their trims, and %+.3v after", before, after)
	}
}

func hasRows(s *store.Store, name string) bool {
	for table, schema := range view.Schemas() {
		if schema.Name == name {
			for range s.Scan([]byte{byte(table)}, []byte{byte(table) + 1}) {
				return true
			}
		}
	}
	return false
}
