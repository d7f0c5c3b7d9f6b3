package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/storage/durable"
)

// sharedDir is absolute only in memory, where "." cannot be listed.
const sharedDir = "/shared"

var tinyShared = SharedOptions{Bytes: 2 * sharedSegments * blockSize}

// group is a Log on a node, and what a crash may leave of it: the last Write that returned, or the one that is running.
type group struct {
	log              *Log // nil while it is closed
	name             Name
	durable, running model
	seals            bool
}

func (g *group) dir() string { return fmt.Sprint("group-", g.name.Group) }

// take stages a change, and takes it.
func (g *group) take(change func(*model, *Log)) *Write {
	m := g.durable
	change(&m, g.log)
	g.running = m
	return g.log.Take()
}

func (g *group) run(w *Write) error {
	if w == nil {
		return nil
	}
	defer g.log.Done(w)
	if err := w.Run(); err != nil {
		return err
	}
	g.durable = g.running
	return nil
}

func (g *group) differs(m model) error {
	m.writes = g.log.disk.layout.Writes
	return m.compare(g.log)
}

func appendOne(m *model, l *Log) {
	if m.Term == 0 {
		m.vote(l)
	}
	m.append(l, m.last()+1, 100)
}

type node struct {
	fs     vfs.FS
	shared *Shared
	groups []*group
}

func newNode(t failer, fs vfs.FS, groups int) *node {
	n := new(node)
	for i := range groups {
		n.groups = append(n.groups, &group{name: Name{uint32(i), uint64(i) + 100}})
	}
	return n.restart(t, fs)
}

// on is a new process on a disk, which has opened nothing yet.
func (n *node) on(fs vfs.FS) *node {
	dir := "." + sharedDir
	if _, inMemory := vfs.Root(fs).(*vfs.MemFS); inMemory {
		dir = sharedDir
	}
	next := &node{fs: fs, shared: NewShared(fs, dir, tinyShared)}
	for _, g := range n.groups {
		next.groups = append(next.groups, &group{nil, g.name, g.durable, g.running, g.seals})
	}
	return next
}

func (n *node) restart(t failer, fs vfs.FS) *node {
	t.Helper()
	next := n.on(fs)
	for _, g := range next.groups {
		must(t, next.open(g))
	}
	return next
}

func (n *node) open(g *group) (err error) {
	if g.log, err = n.shared.Open(n.fs, g.dir(), g.name, tiny); err != nil {
		return err
	}
	g.log.Seal(g.seals)
	if g.log.Share(true); g.differs(g.running) == nil {
		g.durable = g.running
	}
	g.running = g.durable
	return g.differs(g.durable)
}

// beats has some groups append an entry each, all at once, so many times.
func beats(t failer, times int, groups ...*group) {
	t.Helper()
	for range times {
		var writes []*Write
		for _, g := range groups {
			writes = append(writes, g.take(appendOne))
		}
		for i, g := range groups {
			must(t, g.run(writes[i]))
		}
	}
}

// wander has each group do something at random. One that meets an error is closed, as its replica would be.
func (n *node) wander(rng *rand.Rand) (errs error) {
	writes := make([]*Write, len(n.groups))
	for i, g := range n.groups {
		switch choice := rng.IntN(40); {
		case g.log == nil && choice < 3:
			errs = errors.Join(errs, n.open(g))
		case g.log == nil:
		case choice == 0:
			errs, g.log = errors.Join(errs, g.log.Close()), nil
		case choice == 1:
			g.log = nil // It is stuck, or its own files cannot be written.
		case choice == 2:
			g.log.Share(rng.IntN(3) > 0)
		case choice < 6:
			writes[i] = g.take(func(m *model, l *Log) { m.change(l, func(n int) int { return rng.IntN(min(n, 5000)) }) })
		case choice < 8:
			writes[i] = g.take((*model).vote)
		case choice < 34-10*i:
			writes[i] = g.take(appendOne)
		default:
			writes[i] = g.log.Take()
		}
	}
	for _, i := range rng.Perm(len(writes)) {
		g := n.groups[i]
		if err := g.run(writes[i]); err != nil {
			errs, g.log = errors.Join(errs, err, g.log.Close()), nil
		} else if writes[i] != nil {
			errs = errors.Join(errs, g.differs(g.durable))
		}
	}
	return errs
}

// Each node begins with no shared log, so this covers the change of format too. Some of the disks that are left are run further.
func TestSharedLogSurvivesAPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	rng, shared := rand.New(rand.NewPCG(1, 0)), uint64(0)
	var explore func(n *node, mem *vfs.MemFS, steps int)
	explore = func(n *node, mem *vfs.MemFS, steps int) {
		n = n.restart(t, beforeEachChange(mem, func() error {
			if cut := (history{rng: rng}).powerCut(mem); steps > 3 && rng.IntN(60) == 0 {
				explore(n, cut, 3)
			} else {
				n.restart(t, cut)
			}
			return nil
		}))
		for range steps {
			must(t, n.wander(rng))
		}
		shared += n.shared.Syncs()
	}
	for range 2 {
		mem := vfs.NewCrashableMem()
		explore(newNode(t, mem, 3), mem, 80)
	}
	if shared < 50 {
		t.Fatalf("the shared log was written only %d times", shared)
	}
	mem := vfs.NewCrashableMem()
	sealed := newNode(t, mem, 3)
	sealed.groups[0].seals, sealed.groups[2].seals = true, true
	explore(sealed, mem, 60)
}

// The groups that meet the error are opened again while the others go on.
func TestSharedLogSurvivesErrors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(18) {
		mem, rng, failing := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0)), false
		n := newNode(t, beforeEachChange(mem, func() error {
			if failing && rng.IntN(25) == 0 {
				return syscall.ENOSPC
			}
			return nil
		}), 3)
		for _, g := range n.groups {
			g.seals = seed >= 12
			g.log.Seal(g.seals)
		}
		failing = true
		for range 150 {
			if err := n.wander(rng); err != nil {
				for line := range strings.Lines(err.Error()) {
					if !strings.Contains(line, syscall.ENOSPC.Error()) || errors.Is(err, ErrDamaged) {
						t.Fatalf("with seed %d, a full disk gave %v", seed, err)
					}
				}
			}
			n.restart(t, history{rng: rng}.powerCut(mem))
		}
	}
}

// busyNode has two groups with entries that only the shared log has, and a third that has left it.
func busyNode(t failer) (*node, *vfs.MemFS) {
	mem := vfs.NewCrashableMem()
	n := newNode(t, mem, 3)
	beats(t, 3, n.groups...)
	quiet := n.groups[2]
	quiet.log.Share(false)
	must(t, flush(quiet.log))
	beats(t, 2, n.groups[:2]...)
	return n, mem
}

func crash(mem *vfs.MemFS) *vfs.MemFS { return mem.CrashClone(vfs.CrashCloneCfg{}) }

func TestGroupsShareOneWriteAndOneSync(t *testing.T) {
	steps := 0
	n := newNode(t, vfs.NewMem(), 20)
	n = n.on(beforeEachChange(n.fs, func() error { steps++; return nil }))
	n.shared = NewShared(n.fs, sharedDir, SharedOptions{})
	for _, g := range n.groups {
		must(t, n.open(g))
	}
	beats(t, 3, n.groups...)
	steps = 0
	if beats(t, 10, n.groups...); steps != 20 {
		t.Fatalf("10 beats took %d operations", steps)
	}
}

func TestNothingIsSharedAloneOrUnasked(t *testing.T) {
	n := newNode(t, vfs.NewMem(), 2)
	beats(t, 5, n.groups[0])
	for _, g := range n.groups {
		g.log.Share(false)
	}
	beats(t, 5, n.groups...)
	if _, err := n.fs.Stat(sharedDir); err == nil {
		t.Fatal("there is a shared log")
	}
	for _, g := range n.groups {
		manifest, err := g.log.disk.readFile(manifestName, 0, toEnd)
		if must(t, err); byteOrder.Uint32(manifest[sumSize:]) != formatVersion || g.log.disk.written != int64(g.log.disk.layout.Writes)*blockSize {
			t.Fatal("a log has something that the last release does not know")
		}
	}
}

func TestClosedLogIsWholeByItself(t *testing.T) {
	n, mem := busyNode(t)
	g := n.groups[0]
	if _, err := Open(crash(mem), g.dir(), tiny); err == nil {
		t.Fatal("a log was opened without its newest entries")
	}
	must(t, g.log.Close())
	var err error
	g.log, err = Open(crash(mem), g.dir(), tiny)
	must(t, err)
	must(t, g.differs(g.durable))
}

func TestStuckGroupDoesNotPinTheSharedLog(t *testing.T) {
	n, mem := busyNode(t)
	n.groups[2].log.Share(true)
	beats(t, 300, n.groups[1:]...)
	if bytes, _ := diskUse(t, &Log{disk: n.shared.disk}); bytes > 2*tinyShared.Bytes || n.shared.Syncs() < 200 {
		t.Fatalf("the shared log takes %d bytes after %d writes", bytes, n.shared.Syncs())
	}
	n.restart(t, crash(mem))
}

func copyDir(t failer, from, to vfs.FS, dir string) {
	must(t, to.RemoveAll(dir))
	_, err := vfs.Clone(from, to, dir, dir)
	must(t, err)
}

// wantRefused opens every group, twice over, and expects damage in just some.
func (n *node) wantRefused(t *testing.T, fs vfs.FS, refused ...int) {
	t.Helper()
	for range 2 {
		next := n.on(fs)
		for i, g := range next.groups {
			if err := next.open(g); !slices.Contains(refused, i) {
				must(t, err)
			} else if !errors.Is(err, ErrDamaged) {
				t.Fatalf("opening group %d gave %v", i, err)
			}
		}
	}
}

func TestSuccessorNeverFindsItsPredecessorsEntries(t *testing.T) {
	n, mem := busyNode(t)
	next := n.on(crash(mem))
	g := next.groups[0]
	must(t, next.fs.RemoveAll(g.dir()))
	*g = group{name: Name{g.name.Group, 7}}
	next = next.restart(t, next.fs)
	beats(t, 30, next.groups...)
	if a := next.restart(t, next.fs).shared.accounts[n.groups[0].name]; len(a.entries) > 0 {
		t.Fatal("the predecessor's entries are still carried")
	}
	copyDir(t, mem, next.fs, g.dir())
	next.groups[0] = n.groups[0]
	next.wantRefused(t, next.fs, 0)
}

func TestFoldersFromDifferentTimesAreNoticed(t *testing.T) {
	n, mem := busyNode(t)
	old := crash(mem)
	beats(t, 60, n.groups[:2]...)
	for dir, refused := range map[string][]int{n.groups[0].dir(): {0}, sharedDir: {0, 1}} {
		fs := crash(mem)
		copyDir(t, old, fs, dir)
		n.wantRefused(t, fs, refused...)
	}
}

// sharedDamages can each be done to the shared log of a busyNode. Its second record is the first that both busy groups need.
func sharedDamages(t *testing.T) map[string]func(*Shared, *vfs.MemFS) {
	oldest := func(s *Shared) string { return s.path(segmentName(s.disk.layout.oldestFile())) }
	return map[string]func(*Shared, *vfs.MemFS){
		"a header": func(s *Shared, fs *vfs.MemFS) { flipIn(t, fs, oldest(s), blockSize+10) },
		"a note":   func(s *Shared, fs *vfs.MemFS) { flipIn(t, fs, oldest(s), blockSize+int64(headerSize)+10) },
		"both manifests": func(s *Shared, fs *vfs.MemFS) {
			flipIn(t, fs, s.path(manifestName), 20)
			flipIn(t, fs, s.path(manifestCopyName), 20)
		},
		"a lost file": func(s *Shared, fs *vfs.MemFS) {
			must(t, errors.Join(fs.Remove(oldest(s)), durable.SyncDir(fs, sharedDir)))
		},
	}
}

func TestDamageToTheSharedLogTouchesAllThatUseItAndNoOther(t *testing.T) {
	damages := sharedDamages(t)
	damages["a lost folder"] = func(_ *Shared, fs *vfs.MemFS) { must(t, fs.RemoveAll(sharedDir)) }
	for name, damage := range damages {
		n, mem := busyNode(t)
		fs := crash(mem)
		damage(n.shared, fs)
		n.wantRefused(t, fs, 0, 1)

		// One is rebuilt, and shares a new log with the third. That is of no use to the other.
		next := n.on(fs)
		must(t, fs.RemoveAll(next.groups[1].dir()))
		next.groups[1] = &group{name: Name{1, 7}}
		must(t, errors.Join(next.open(next.groups[1]), next.open(next.groups[2])))
		if beats(t, 20, next.groups[1:]...); next.shared.Syncs() == 0 {
			t.Fatalf("after damage to %s, nothing is shared again", name)
		}
		next.wantRefused(t, crash(fs), 0)
		if _, err := fs.Stat(damagedPrefix + fs.PathBase(sharedDir)); err != nil && name != "a lost folder" {
			t.Fatalf("after damage to %s, the log was not kept: %v", name, err)
		}
	}
}

func TestSharedLogThatComesBackIsReadBeforeItIsUsed(t *testing.T) {
	n, mem := busyNode(t)
	fs := crash(mem)
	next := n.on(fs)
	next.groups = append(next.groups, &group{name: Name{3, 7}})
	must(t, fs.Rename(sharedDir, "away"))
	must(t, errors.Join(next.open(next.groups[2]), next.open(next.groups[3])))
	must(t, fs.Rename("away", sharedDir))
	beats(t, 3, next.groups[2:]...)
	must(t, next.open(next.groups[0]))
}

func TestLogsGoOnAloneWhileTheSharedLogCannotBeMade(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, sharedDir) {
			return syscall.ENOSPC
		}
		return nil
	}))
	n := newNode(t, fs, 2)
	beats(t, 3, n.groups...)
	n.restart(t, fs)
}

// That Write has entries which were acknowledged long before, so it must not pass for a torn one.
func TestDamageToTheWriteThatFiledEntriesLosesNone(t *testing.T) {
	n, mem := busyNode(t)
	g := n.groups[0]
	must(t, g.log.Close())
	own := g.log.disk
	spoiled := func() vfs.FS {
		fs := crash(mem)
		data, err := fs.UnsafeGetFileDataBuffer(own.path(segmentName(own.layout.Head.File)))
		must(t, err)
		flip(own.layout.End - blockSize)(data)
		return fs
	}
	n.restart(t, spoiled())
	beats(t, 2, n.groups[1])
	n.wantRefused(t, spoiled(), 0)
}

func TestScrubMendsTheSharedLog(t *testing.T) {
	for name, damage := range sharedDamages(t) {
		n, mem := busyNode(t)
		damage(n.shared, mem)
		for _, damaged := range []bool{true, false} {
			found, err := n.shared.Scrub(mem)
			if must(t, err); (found != nil) != damaged {
				t.Fatalf("after damage to %s, a scrub found %v", name, found)
			}
			n.restart(t, crash(mem))
			beats(t, 10, n.groups...)
		}
	}
}

func TestGroupWhoseFilesHangHoldsUpNoOther(t *testing.T) {
	hanging, hung, resume := false, make(chan struct{}), make(chan struct{})
	n := newNode(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging && op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, "group-0") {
			close(hung)
			<-resume
		}
		return nil
	})), 3)
	beats(t, 3, n.groups...)
	hanging = true
	closed := make(chan error)
	go func() { closed <- n.groups[0].log.Close() }()
	<-hung
	beats(t, 50, n.groups[1:]...)
	close(resume)
	must(t, <-closed)
}

func TestSurveyAddsWhatTheSharedLogHas(t *testing.T) {
	n, mem := busyNode(t)
	g := n.groups[1]
	own, err := NewSurvey(mem, g.dir())
	must(t, err)
	shared, err := NewSurvey(mem, sharedDir)
	must(t, err)
	if own.IsShared() || !shared.IsShared() || own.Last == g.durable.last() || !own.AddShared(shared) {
		t.Fatal("the two logs are not seen as a pair")
	}
	want := g.durable.entries
	for e, err := range own.Entries(0, own.Last) {
		if must(t, err); !sameEntry(e, want[0]) {
			t.Fatalf("entry %d is wrong", e.GetIndex())
		}
		want = want[1:]
	}
	if must(t, own.Damage); len(want) > 0 {
		t.Fatalf("%d entries are missing", len(want))
	}
}

func TestSharedLogOnARealDisk(t *testing.T) {
	t.Chdir(t.TempDir())
	n := newNode(t, vfs.Default, 4)
	var all sync.WaitGroup
	errs := make([]error, len(n.groups))
	for i, g := range n.groups {
		all.Go(func() {
			for k := 0; k < 30 && errs[i] == nil; k++ {
				errs[i] = g.run(g.take(appendOne))
			}
			errs[i] = errors.Join(errs[i], g.log.disk.close())
		})
	}
	_, err := n.shared.Scrub(n.fs)
	all.Wait()
	must(t, errors.Join(append(errs, err, n.shared.Close())...))
	n = n.restart(t, n.fs)
	for _, g := range n.groups {
		must(t, g.log.Close())
	}
	must(t, n.shared.Close())
}

func FuzzNote(f *testing.F) {
	n, _ := busyNode(f)
	g := n.groups[0]
	a := n.shared.accounts[g.name]
	f.Add(note{g.name, a.after, 0, a.writes, a.change}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if once, ok := decodeNote(data); ok {
			encoded := once.appendTo(nil)
			if again, ok := decodeNote(encoded); !ok || !slices.Equal(again.appendTo(nil), encoded) {
				t.Fatal("a note changed on being written and read")
			}
		}
	})
}

// Their own files work, as on a disk that has no room for a large new file, or a bad spot.
func TestSharedLogThatKeepsFailingStopsEachGroupOnce(t *testing.T) {
	mem, failing := vfs.NewCrashableMem(), false
	n := newNode(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, sharedDir) {
			return syscall.ENOSPC
		}
		return nil
	})), 2)
	beats(t, 3, n.groups...)
	failing = true
	if stops := len(n.persist(t, 100, n.groups...)); stops == 0 || stops > len(n.groups) {
		t.Fatalf("the groups were stopped %d times", stops)
	}
	failing = false
	beats(t, 200, n.groups...)
	before := n.shared.Syncs()
	if beats(t, 5, n.groups...); n.shared.Syncs() == before {
		t.Fatal("nothing is shared once there is room")
	}
	n.restart(t, crash(mem))
}

// A false alarm makes a sound log go through this, and a cut must then cost nothing.
func TestMendSurvivesAPowerCutOrAnErrorAtEveryStep(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for failAt, failed := 1, true; failed; failAt++ {
		n, mem := busyNode(t)
		step, mending := 0, false
		n = n.restart(t, beforeEachChange(mem, func() error {
			if !mending {
				return nil
			}
			if step++; step != failAt {
				return nil
			}
			n.restart(t, history{rng: rng}.powerCut(mem))
			return syscall.EIO
		}))
		mending = true
		_, err := n.shared.mend(n.shared.disk, ErrDamaged)
		failed = err != nil
		mending = false
		n.restart(t, crash(mem))
		beats(t, 5, n.groups[1:]...)
		n.restart(t, crash(mem))
	}
}

// To a replica, a missing file is damage, for which it would set its whole folder aside.
func TestSharedLogThatIsDeletedInUseDamagesNoGroup(t *testing.T) {
	n, mem := busyNode(t)
	n.shared.opts.IsDamage = func(err error) bool { return errors.Is(err, os.ErrNotExist) }
	must(t, mem.RemoveAll(sharedDir))
	stops := n.persist(t, 50, n.groups[:2]...)
	if err := errors.Join(stops...); err == nil || n.shared.isDamage(err) {
		t.Fatalf("the groups were stopped by %v", err)
	}
	n.restart(t, crash(mem))
}

// persist has some groups append in turn. It reopens any that is stopped, and returns why.
func (n *node) persist(t failer, times int, groups ...*group) (stops []error) {
	for range times {
		for _, g := range groups {
			if err := g.run(g.take(appendOne)); err != nil {
				stops = append(stops, err)
				must(t, errors.Join(g.log.Close(), n.open(g)))
			}
		}
	}
	return stops
}
