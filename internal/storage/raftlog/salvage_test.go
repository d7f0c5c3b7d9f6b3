package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func spoil(t failer, s *Shared, fs *vfs.MemFS, file uint64, offset int64) {
	flipIn(t, fs, s.path(segmentName(file)), offset)
}

func flipIn(t failer, fs *vfs.MemFS, path string, offset int64) {
	f, err := fs.OpenReadWrite(path, writeCategory)
	must(t, err)
	b := []byte{0}
	_, err = f.ReadAt(b, offset)
	must(t, err)
	_, err = f.WriteAt([]byte{^b[0]}, offset)
	must(t, syncAndClose(f, err))
}

// crashWithOldDamage spoils a note that the second group needs, and that the first has filed before it shared more.
func crashWithOldDamage(t *testing.T, offset int64) (*node, *vfs.MemFS) {
	n, mem := busyNode(t)
	at, g := n.shared.disk.layout.summary, n.groups[0]
	beats(t, 1, n.groups[:2]...)
	g.log.Share(false)
	must(t, flush(g.log))
	g.log.Share(true)
	if beats(t, 5, n.groups[:2]...); g.log.sharing.unfiled.writes == 0 {
		t.Fatal("the group has filed everything")
	}
	fs := crash(mem)
	spoil(t, n.shared, fs, at.Head.File, at.End-blockSize+offset)
	return n, fs
}

func TestDamageToANoteTouchesOnlyTheLogsThatMayNeedIt(t *testing.T) {
	t.Parallel()
	for _, offset := range []int64{10, int64(headerSize) + 10} {
		n, fs := crashWithOldDamage(t, offset)
		n.wantRefused(t, fs, 1)
		fs = crash(fs)
		must(t, fs.RemoveAll(sharedDir))
		n.wantRefused(t, fs, 1)
	}
}

func TestALogIsSalvagedAfterOthersHaveReplacedTheSharedLog(t *testing.T) {
	t.Parallel()
	n, fs := crashWithOldDamage(t, 10)
	next := n.on(fs)
	next.groups = append(next.groups, &group{name: Name{3, 7}})
	must(t, errors.Join(next.open(next.groups[2]), next.open(next.groups[3])))
	if beats(t, 5, next.groups[2:]...); next.shared.Syncs() == 0 {
		t.Fatal("nothing is shared again")
	}
	next.wantRefused(t, crash(fs), 1)
	must(t, next.open(next.groups[0]))
	beats(t, 5, next.groups[0], next.groups[2])
	next.wantRefused(t, crash(fs), 1)
}

func TestASalvageSurvivesAPowerCutOrAnErrorAtEveryStep(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	for failAt, failed := 1, true; failed; failAt++ {
		n, mem := crashWithOldDamage(t, 10)
		step := 0
		next := n.on(beforeEachChange(mem, func() error {
			if step++; step != failAt {
				return nil
			}
			n.wantRefused(t, history{rng: rng}.powerCut(mem), 1)
			return syscall.ENOSPC
		}))
		if failed = next.open(next.groups[0]) != nil; failed {
			must(t, next.open(next.groups[0]))
		}
		n.wantRefused(t, crash(mem), 1)
	}
}

func TestNothingIsSalvagedIfTheEndIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, damage := range []func(*Shared, *vfs.MemFS, summary){
		func(s *Shared, fs *vfs.MemFS, l summary) {
			spoil(t, s, fs, l.Head.File, l.End-blockSize+int64(headerSize))
		},
		func(s *Shared, fs *vfs.MemFS, l summary) { spoil(t, s, fs, l.Head.File, l.End-2*blockSize) },
		func(s *Shared, fs *vfs.MemFS, l summary) { must(t, fs.Remove(s.path(segmentName(l.Spare.File)))) },
		func(s *Shared, fs *vfs.MemFS, _ summary) {
			must(t, errors.Join(fs.Remove(s.path(manifestName)), fs.Remove(s.path(manifestCopyName))))
		},
	} {
		n, fs := crashWithOldDamage(t, 10)
		damage(n.shared, fs, n.shared.disk.layout.summary)
		n.wantRefused(t, fs, 0, 1)
	}
}

// The last write is spared, since damage there passes for a tear in any log.
func TestWhateverIsDamagedALogIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	rng, mem := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	n, salvaged, refused := newNode(t, mem, 3), 0, 0
	for range 300 {
		must(t, n.wander(rng))
		if n.shared.disk == nil || len(n.shared.disk.layout.spans) == 0 {
			continue
		}
		l, fs := &n.shared.disk.layout, crash(mem)
		for range 1 + rng.IntN(2) {
			s := l.spans[rng.IntN(len(l.spans))]
			if block := s.Start + rng.Int64N(s.size()/blockSize)*blockSize; !isOfWrite(t, n.shared, s, block, l.Writes) {
				spoil(t, n.shared, fs, s.File, block+rng.Int64N(2*int64(headerSize)))
			}
		}
		next := n.on(fs)
		for _, g := range next.groups {
			own, err := NewSurvey(fs, g.dir())
			must(t, err)
			if err := next.open(g); errors.Is(err, ErrDamaged) {
				refused++
			} else if must(t, err); next.shared.damage != nil && own.Last < g.durable.last() {
				salvaged++
			}
		}
	}
	if t.Logf("%d logs were salvaged, and %d refused", salvaged, refused); min(salvaged, refused) < 20 {
		t.Fatal("that is too few")
	}
}

func isOfWrite(t failer, s *Shared, in span, block int64, write uint64) bool {
	buf, err := s.readFile(segmentName(in.File), block, block+blockSize)
	must(t, err)
	h, ok := decodeHeader(buf, s.disk.layout.Salt)
	return ok && h.Write == write
}

func TestAnOldFolderIsNotSalvaged(t *testing.T) {
	t.Parallel()
	n, fs := crashWithOldDamage(t, 10)
	g, old := n.groups[0], crash(fs)
	must(t, g.log.Close())
	beats(t, 2, n.groups[1])
	fs = crash(n.fs.(*vfs.MemFS))
	spoil(t, n.shared, fs, n.shared.disk.layout.oldestFile(), 10)
	copyDir(t, old, fs, g.dir())
	if next := n.on(fs); !errors.Is(next.open(next.groups[0]), ErrDamaged) {
		t.Fatal("it was not refused")
	}
}

// The files that it names are recycled, and so come to hold an intact chain which is not the end.
func TestNoSalvageStopsShortAtAnOldManifest(t *testing.T) {
	t.Parallel()
	n, mem := busyNode(t)
	manifest, err := n.shared.readFile(manifestName, 0, toEnd)
	must(t, err)
	old, err := decodeLayout(manifest)
	must(t, err)
	tried := 0
	for range 40 {
		beats(t, 1, n.groups[:2]...)
		next := n.on(crash(mem))
		must(t, next.shared.saveManifest(old))
		if err := next.open(next.groups[0]); next.shared.damage != nil {
			if tried++; !errors.Is(err, ErrDamaged) {
				must(t, err)
			}
		}
	}
	if tried == 0 {
		t.Fatal("no salvage was tried")
	}
}

func TestDamageNearTheEndTouchesOnlyTheLogsOfThatWrite(t *testing.T) {
	t.Parallel()
	for later, offset := range map[int]int64{1: int64(headerSize) + 10, 2: 10} {
		n, mem := busyNode(t)
		beats(t, 1, n.groups[1])
		at := n.shared.disk.layout.summary
		if beats(t, later, n.groups[1]); n.groups[0].log.sharing.unfiled.writes == 0 {
			t.Fatal("the group has filed everything")
		}
		fs := crash(mem)
		spoil(t, n.shared, fs, at.Head.File, at.End-blockSize+offset)
		n.wantRefused(t, fs, 1)
	}
}

func TestADamagedManifestCostsNoLog(t *testing.T) {
	t.Parallel()
	for _, damage := range []func(*Shared, *vfs.MemFS){
		func(s *Shared, fs *vfs.MemFS) { flipIn(t, fs, s.path(manifestName), 20) },
		func(s *Shared, fs *vfs.MemFS) { must(t, fs.Remove(s.path(manifestName))) },
	} {
		n, mem := busyNode(t)
		for range 40 {
			beats(t, 1, n.groups[:2]...)
			fs := crash(mem)
			damage(n.shared, fs)
			n.wantRefused(t, fs)
		}
	}
}

func TestADamagedEndTouchesOnlyTheLogsOfItsWrites(t *testing.T) {
	t.Parallel()
	header, body := int64(10), int64(headerSize)+10
	// Each has the places that are spoiled in the last Writes, by their distance from the end.
	for _, damage := range []map[int64]int64{{2: header}, {1: body, 2: header}, {1: body, 2: body}, {1: body, 4: header}} {
		n, mem := busyNode(t)
		var ends []summary
		for range 5 {
			beats(t, 1, n.groups[1])
			ends = append(ends, n.shared.disk.layout.summary)
		}
		if n.groups[0].log.sharing.unfiled.writes == 0 {
			t.Fatal("the group has filed everything")
		}
		fs := crash(mem)
		for back, offset := range damage {
			at := ends[int64(len(ends))-back]
			spoil(t, n.shared, fs, at.Head.File, at.End-blockSize+offset)
		}
		n.wantRefused(t, fs, 1)
	}
}

// The last release leaves the copy as it is.
func TestAnOldCopyOfTheManifestHidesNoMissingSegment(t *testing.T) {
	t.Parallel()
	n := newNode(t, vfs.NewCrashableMem(), 2)
	mem := n.fs.(*vfs.MemFS)
	n = n.on(mem)
	n.shared = NewShared(mem, sharedDir, SharedOptions{})
	must(t, errors.Join(n.open(n.groups[0]), n.open(n.groups[1])))
	beats(t, 5, n.groups...)
	old, err := n.shared.readLayout(manifestCopyName)
	must(t, err)
	l := &n.shared.disk.layout
	for l.Head.File <= old.Spare.File {
		beats(t, 1, n.groups...)
	}
	fs := crash(mem)
	must(t, folder{fs, sharedDir}.replace(manifestCopyName, old))
	must(t, fs.Remove(n.shared.path(segmentName(l.Head.File))))
	n.wantRefused(t, fs, 0, 1)
}

func TestALogThatStaysClosedIsSalvagedAfterLaterDamages(t *testing.T) {
	t.Parallel()
	n, fs := crashWithOldDamage(t, 10)
	n.groups = append(n.groups, &group{name: Name{3, 7}})
	for range 3 {
		n = n.on(fs)
		must(t, errors.Join(n.open(n.groups[2]), n.open(n.groups[3])))
		if beats(t, 5, n.groups[2:]...); n.shared.Syncs() == 0 {
			t.Fatal("nothing is shared again")
		}
		n.wantRefused(t, crash(fs), 1)
		fs = crash(fs)
		flipIn(t, fs, n.shared.path(manifestName), 20)
		n.wantRefused(t, crash(fs), 1)
	}
}
