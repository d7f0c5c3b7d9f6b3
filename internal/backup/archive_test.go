package backup_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/node/nodetest"
)

const links = 8

var emptyNode = nodetest.Options{Nodes: 1, Empty: true}

// startInMemory is for the many clusters whose files no test looks at. Creating those would take half of the time.
func startInMemory(t *testing.T, opts nodetest.Options) site {
	opts.Configure = nodetest.InMemory
	return start(t, opts)
}

var chainKeys = keelson.NewKeys[int]("chain/")

// chain writes its next number to the next of its keys, each after the last was acknowledged. So the keys show how many writes there were, and whether any is lacking.
type chain struct {
	site
	client *keelson.Client
	mu     sync.Mutex
	length int
}

func (s site) newChain() *chain { return &chain{site: s, client: s.connect()} }

func (c *chain) grow(by int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range by {
		c.length++
		if err := chainKeys.Put(c.Context(), c.client, fmt.Sprint(c.length%links), c.length); err != nil {
			c.Error(err)
		}
	}
	return c.length
}

func (c *chain) growMeanwhile() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var growing sync.WaitGroup
	growing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			c.grow(1)
		}
	})
	return func() { cancel(); growing.Wait() }
}

func (s site) chainLength() (length int) {
	s.Helper()
	c, values := s.connect(), make([]int, links)
	for i := range values {
		value, err := chainKeys.Get(s.Context(), c, fmt.Sprint(i))
		if !errors.Is(err, keelson.ErrNotFound) {
			s.check(err)
		}
		values[i], length = value, max(length, value)
	}
	for n := length; n > max(length-links, 0); n-- {
		if values[n%links] != n {
			s.Fatalf("the chain %v is of no one instant", values)
		}
	}
	return length
}

func (s site) requireChain(length int) site {
	s.Helper()
	if got := s.chainLength(); got != length {
		s.Fatalf("the restored chain has %d writes, and not %d", got, length)
	}
	return s
}

type shipping struct {
	site
	*backup.Shipper
	// stop gives what Run has, and ended is closed by then.
	stop  func() error
	ended chan struct{}
}

func (s site) ship(store objects.Store, adjust ...func(*backup.Shipping)) shipping {
	return s.shipJob(s.storeJob(store, nil), adjust...)
}

func (s site) shipJob(job backup.Job, adjust ...func(*backup.Shipping)) shipping {
	how := backup.Shipping{
		MarkEvery: 40 * time.Millisecond, BaseEvery: time.Hour, Keep: time.Hour, BytesPerS: unpaced, SpareAfter: time.Second,
		Name: "a test", Logger: slog.New(slog.NewTextHandler(s.Output(), nil)),
	}
	for _, change := range adjust {
		change(&how)
	}
	ctx, cancel := context.WithCancel(s.Context())
	sh := shipping{site: s, Shipper: job.Shipper(how), ended: make(chan struct{})}
	var err error
	go func() {
		defer close(sh.ended)
		err = sh.Run(ctx)
	}()
	sh.stop = func() error { cancel(); <-sh.ended; return err }
	s.Cleanup(func() { _ = sh.stop() })
	return sh
}

func (sh shipping) await(what string, holds func(backup.Shipped) bool) {
	sh.Helper()
	sh.Await(what, func() bool {
		select {
		case <-sh.ended:
			sh.Fatalf("the shipper has ended: %v", sh.stop())
		default:
		}
		return holds(sh.Shipped())
	})
}

// catchUp gives the time of a mark that can be restored, and was begun after the call.
func (sh shipping) catchUp() (at time.Time) {
	sh.Helper()
	before := sh.Shipped().Marks
	sh.await("a mark", func(now backup.Shipped) bool {
		at = now.Restorable
		return now.Marks > before+1 && at.Equal(now.Marked)
	})
	return at
}

func (sh shipping) require(bases, gaps int64) {
	sh.Helper()
	if got := sh.Shipped(); got.Bases != bases || got.Gaps != gaps {
		sh.Fatalf("there were %d bases and %d gaps, and not %d and %d", got.Bases, got.Gaps, bases, gaps)
	}
}

func (s site) replayJob(store objects.Store, at time.Time) backup.Job {
	job := s.job("")
	job.Store, job.At, job.Scratch = store, at, s.TempDir()
	return job
}

// replayed is a new node, restored from an archive.
func replayed(t *testing.T, store objects.Store, at time.Time) site {
	t.Helper()
	s := startInMemory(t, emptyNode)
	job := s.replayJob(store, at)
	s.check(errorOf(job.Restore(t.Context(), s.Addrs, 0)))
	if left, _ := os.ReadDir(job.Scratch); len(left) > 0 {
		t.Errorf("the replay has left %v", left)
	}
	return s
}

func (s site) look(store objects.Store) *marks.Survey {
	s.Helper()
	survey, err := marks.Look(s.Context(), store)
	s.check(err)
	return survey
}

func TestAnArchiveFollowsSplitsAMoveAndTheLossOfANode(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 3, Partitions: 2}).putParcels()
	bucket, c := s.newBucket(), s.newChain()
	sh := s.ship(bucket)
	early, earlyAt := c.grow(20), sh.catchUp()

	stop := c.growMeanwhile()
	s.Split(1)
	midst := sh.catchUp()
	s.Split(3)
	s.AddNode()
	s.check(errorOf(s.admin().SetDuty(t.Context(), &api.SetDuty{Node: 3, Duty: api.Duty_DUTY_DRAIN})))
	s.Await("the moves", func() bool {
		for _, p := range s.Node(0).Layout().Partitions {
			if len(p.Hosts()) != 3 || len(p.Arriving) > 0 || !strings.Contains(fmt.Sprint(p.Nodes), "4") {
				return false
			}
		}
		return true
	})
	sh.catchUp()
	s.Stop(0)
	sh.catchUp()
	stop()
	length := c.grow(1)
	sh.catchUp()
	sh.require(1, 0)
	s.check(sh.stop())

	newest := replayed(t, bucket, time.Time{}).requireChain(length)
	if newest.requireParcels(); len(newest.Node(0).Layout().DataPartitions()) != 4 {
		t.Errorf("the restored layout is %v", newest.Node(0).Layout())
	}
	replayed(t, bucket, earlyAt).requireChain(early)
	if got := replayed(t, bucket, midst).chainLength(); got <= early || got >= length {
		t.Errorf("a mark between %d and %d writes has %d", early, length, got)
	}
}

func TestOneMarkCanSpanManyPacksAndTwoGenerations(t *testing.T) {
	t.Parallel()
	const records = 100
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store, c := objects.Folder(t.TempDir()), s.newChain()
	sh := s.ship(store)
	sh.catchUp()
	s.check(sh.stop())
	s.appendParcels(0, records/5)
	s.Split(1)
	c.grow(20)
	s.Split(2)
	s.appendParcels(records/5, records)
	length := c.grow(20)

	sh = s.ship(store)
	sh.catchUp()
	sh.require(0, 0)
	s.check(sh.stop())
	if got := sh.Shipped().LogBytes; got < 2*marks.PackBytes {
		t.Fatalf("only %d bytes were shipped", got)
	}
	replayed(t, store, time.Time{}).requireChain(length).requireLedger(records)
}

func TestARaiseIsReplayedAndLeadsToANewBase(t *testing.T) {
	t.Parallel()
	for _, from := range []uint32{5, 12} {
		t.Run(fmt.Sprint(from), func(t *testing.T) {
			t.Parallel()
			s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 2, Format: from})
			store, c := objects.Folder(t.TempDir()), s.newChain()
			sh := s.ship(store)
			sh.catchUp()
			before, beforeAt := c.grow(20), sh.catchUp()
			s.check(errorOf(s.admin().Upgrade(t.Context(), &api.Upgrade{Format: 13})))
			sh.await("a second base", func(now backup.Shipped) bool { return now.Bases == 2 })
			length := c.grow(20)
			at := sh.catchUp()
			sh.require(2, 0)
			s.check(sh.stop())
			replayed(t, store, beforeAt).requireChain(before)
			across := startInMemory(t, emptyNode)
			job := across.replayJob(store, at)
			job.Number = 1
			s.check(errorOf(job.Restore(t.Context(), across.Addrs, 0)))
			across.requireChain(length)
		})
	}
}

func TestARecoveryIsAGap(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 3, Partitions: 1})
	store, c := objects.Folder(t.TempDir()), s.newChain()
	sh := s.ship(store)
	before, beforeAt := c.grow(20), sh.catchUp()
	s.recoverOnLastNode()
	length := c.grow(20)
	sh.catchUp()
	sh.require(2, 1)
	s.check(sh.stop())
	replayed(t, store, beforeAt).requireChain(before)
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestOnlyARestoredClusterThatHasAdoptedItGoesOnWithAnArchive(t *testing.T) {
	t.Parallel()
	old := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store := objects.Folder(t.TempDir())
	sh := old.ship(store)
	sh.catchUp()
	length, at := old.newChain().grow(5), sh.catchUp()
	old.check(sh.stop())

	requireRefused := func(s site) {
		before, sh := s.look(store).Newest, s.ship(store)
		if <-sh.ended; !errors.Is(sh.stop(), catalog.ErrStranger) || s.look(store).Newest != before {
			t.Fatalf("another cluster's shipper gives %v", sh.stop())
		}
	}
	requireRefused(startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1}))
	heir := replayed(t, store, time.Time{})
	requireRefused(heir)
	heir.adopt(store)
	c := heir.newChain()
	c.length = length
	sh = heir.ship(store)
	later := c.grow(5)
	sh.catchUp()
	heir.check(sh.stop())
	requireRefused(old)
	replayed(t, store, at).requireChain(length)
	replayed(t, store, time.Time{}).requireChain(later)
}

func TestARestoreTakesABackupThatIsNewerThanTheArchive(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store, c := objects.Folder(t.TempDir()), s.newChain()
	sh := s.ship(store)
	sh.catchUp()
	s.check(sh.stop())
	length := c.grow(5)
	s.takeTo(store)
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestPruningKeepsWhatTheKeptTimeNeeds(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store, c := objects.Folder(t.TempDir()), s.newChain()
	sh := s.ship(store, func(how *backup.Shipping) { how.BaseEvery = 200 * time.Millisecond })
	stop := c.growMeanwhile()
	sh.await("bases", func(now backup.Shipped) bool { return now.Bases >= 5 })
	stop()
	length := c.grow(1)
	sh.catchUp()
	s.check(sh.stop())

	all := s.look(store).Bases
	s.check(errorOf(catalog.Pruning{Keep: 2, AbandonAfter: time.Hour}.Run(t.Context(), store)))
	if left := s.look(store).Bases; len(left) != len(all) || len(all) < 5 {
		t.Fatalf("a prune of backups has left %d of %d bases", len(left), len(all))
	}
	oldest := all[2].Mark.Time().Add(-time.Millisecond)
	wanted := replayed(t, store, oldest).chainLength()
	s.check(s.look(store).Prune(t.Context(), oldest, func(err error) { t.Error(err) }))
	replayed(t, store, oldest).requireChain(wanted)
	empty := startInMemory(t, emptyNode)
	if _, err := empty.replayJob(store, all[0].Mark.Time()).Restore(t.Context(), empty.Addrs, 0); err == nil || !strings.Contains(err.Error(), "begins at") {
		t.Errorf("a restore of a pruned instant gives %v", err)
	}
	for _, group := range []string{"marks", "logs", "pins"} {
		if listed, _ := store.List(t.Context(), group); filepath.Base(listed[0].Name)[:10] != fmt.Sprintf("%010d", all[1].Mark.Number) {
			t.Errorf("%s is the first, and the first base is at mark %d", listed[0].Name, all[1].Mark.Number)
		}
	}
	if _, err := catalog.Open(t.Context(), store, all[0].Backup); err == nil {
		t.Error("the first base is still there")
	}

	sh = s.ship(store, func(how *backup.Shipping) { how.Keep = time.Millisecond })
	s.Await("a prune", func() bool { return len(s.look(store).Bases) == catalog.MinKeep })
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}
