package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

// memory is a store in which each call first asks before, which may delay or fail it.
type memory struct {
	mu      *sync.Mutex
	objects map[string]held
	before  func(verb, name string) error
}

type held struct {
	data    []byte
	written time.Time
}

func newMemory() memory {
	return memory{new(sync.Mutex), map[string]held{}, func(string, string) error { return nil }}
}

func (m memory) with(before func(verb, name string) error) memory {
	m.before = before
	return m
}

func (m memory) clone() memory {
	m.objects = maps.Clone(m.objects)
	return m
}

func (m memory) do(verb, name string, do func() error) error {
	if err := m.before(verb, name); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return do()
}

func (m memory) String() string { return "memory" }

func (m memory) Create(_ context.Context, name string, data []byte) error {
	return m.do("create", name, func() error {
		if _, exists := m.objects[name]; exists {
			return objects.ErrExists
		}
		m.objects[name] = held{bytes.Clone(data), time.Now()}
		return nil
	})
}

func (m memory) Read(_ context.Context, name string, offset int64, into []byte) error {
	return m.do("read", name, func() error {
		if object, exists := m.objects[name]; !exists {
			return objects.ErrMissing
		} else if copy(into, object.data[min(int(offset), len(object.data)):]) < len(into) {
			return objects.ErrShort
		}
		return nil
	})
}

func (h held) describe(name string) objects.Info {
	return objects.Info{Name: name, Size: int64(len(h.data)), Tag: fmt.Sprint(sha256.Sum256(h.data)), Written: h.written}
}

func (m memory) Stat(_ context.Context, name string) (found objects.Info, err error) {
	err = m.do("stat", name, func() error {
		object, exists := m.objects[name]
		if !exists {
			return objects.ErrMissing
		}
		found = object.describe(name)
		return nil
	})
	return found, err
}

func (m memory) Delete(_ context.Context, name string) error {
	return m.do("delete", name, func() error { delete(m.objects, name); return nil })
}

func (m memory) List(_ context.Context, group string) (found []objects.Info, err error) {
	err = m.do("list", group, func() error {
		for _, name := range slices.Sorted(maps.Keys(m.objects)) {
			if object := m.objects[name]; strings.HasPrefix(name, group+"/") {
				found = append(found, object.describe(name))
			}
		}
		return nil
	})
	return found, err
}

var errKilled = errors.New("killed")

// killedAfter lets so many calls through.
func (m memory) killedAfter(calls int) memory {
	var mu sync.Mutex
	return m.with(func(string, string) error {
		mu.Lock()
		defer mu.Unlock()
		if calls--; calls < 0 {
			return errKilled
		}
		return nil
	})
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func ignore(error) {}

// takeAs backs up files that each hold their own name, and shares those that it can.
func takeAs(store objects.Store, layout *api.Layout, earlier int, names ...string) (*Draft, error) {
	ctx, id := context.Background(), rand.Uint64()
	layout.Partitions = []*api.Partition{{Id: 1}}
	c := &api.Copy{Backup: id, Partition: 1}
	number, err := Next(ctx, store)
	if err != nil {
		return nil, err
	}
	if _, err := Claim(ctx, store, layout); err != nil {
		return nil, err
	}
	d, err := Begin(ctx, store, Plan{Number: number, Manifest: &api.Manifest{Format: 12, Backup: id, Layout: layout, Copies: []*api.Copy{c}}, Earlier: earlier}, ignore)
	if errors.Is(err, ErrOvertaken) {
		return takeAs(store, layout, earlier, names...)
	} else if err != nil {
		return nil, err
	}
	var files []File
	for _, name := range names {
		var holders []Held
		for _, b := range d.Earlier {
			for file := range b.Files() {
				if file.Name == name {
					holders = append(holders, Held{file, b})
				}
			}
		}
		file, err := d.Share(ctx, holders)
		if err != nil || holders == nil {
			file = d.NewFile(1, &api.CopyFile{Name: name, Size: int64(len(name)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(name)))})
			if err := d.WritePiece(ctx, file, 0, []byte(name)); err != nil {
				return d, err
			}
		}
		files, c.Files = append(files, file), append(c.Files, file.CopyFile)
	}
	return d, d.Finish(ctx, files, ignore)
}

func take(store objects.Store, names ...string) error {
	return errorOf(takeAs(store, &api.Layout{ClusterId: "prod"}, 8, names...))
}

func prune(store objects.Store, keep int, abandonAfter time.Duration) (Pruned, error) {
	return Pruning{Keep: keep, AbandonAfter: abandonAfter, Warn: ignore}.Run(context.Background(), store)
}

func verify(store objects.Store, number int) error {
	b, err := Open(context.Background(), store, number)
	if err != nil {
		return err
	}
	for file := range b.Files() {
		if err := b.Read(context.Background(), 1, file.CopyFile, func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// requireSound gives the numbers of the backups, all of which must be sound, and of which two must share no object.
func requireSound(t *testing.T, m memory) (numbers []int, stems map[string]bool) {
	t.Helper()
	stems = map[string]bool{}
	sideOf := map[string]int{}
	sides := map[int]bool{}
	for b, err := range Backups(t.Context(), m) {
		check(t, err)
		check(t, verify(m, b.Number))
		numbers, sides[b.Side] = append(numbers, b.Number), true
		for file := range b.Files() {
			if stems[file.Stem] && sideOf[file.Stem] != b.Side {
				t.Fatalf("both sides have %s", file.Stem)
			}
			stems[file.Stem], sideOf[file.Stem] = true, b.Side
		}
	}
	if len(sides) != 2 {
		t.Fatalf("the backups %v have one side", numbers)
	}
	return numbers, stems
}

// requireTidy prunes with nothing else running, which must leave two sound backups and no other file.
func requireTidy(t *testing.T, m memory) {
	t.Helper()
	check(t, errorOf(prune(m, 2, 0)))
	_, stems := requireSound(t, m)
	if listed, _ := m.List(t.Context(), filesGroup); len(listed) != len(stems) {
		t.Fatalf("%d files are needed, and it has %v", len(stems), listed)
	}
}

func withFour(t *testing.T) memory {
	m := newMemory()
	check(t, take(m, "old", "gone"), take(m, "old", "gone", "b"), take(m, "old", "b", "c"), take(m, "old", "c", "d"))
	return m
}

func TestAPruneKeepsTheNewestAndWhatIsNotItsOwn(t *testing.T) {
	m, others := withFour(t), []string{"files/notes.txt", "marks/000001", "backups/README"}
	for _, name := range others {
		check(t, m.Create(t.Context(), name, []byte{1}))
	}
	done, err := prune(m, 2, time.Hour)
	if numbers, _ := requireSound(t, m); err != nil || !slices.Equal(numbers, []int{4, 3}) || done != (Pruned{Kept: 2, Deleted: 2, Bytes: 9}) {
		t.Fatalf("it has kept %v: %+v, %v", numbers, done, err)
	}
	for _, name := range others {
		check(t, m.Read(t.Context(), name, 0, make([]byte, 1)))
	}
	if _, err := prune(m, 1, time.Hour); err == nil {
		t.Error("it keeps a single backup")
	}
}

func TestACommandThatIsKilledAtAnyCallLosesNothing(t *testing.T) {
	before := withFour(t)
	for name, command := range map[string]func(memory) error{
		"backup": func(m memory) error { return take(m, "old", "gone", "d", "e") },
		"prune":  func(m memory) error { return errorOf(prune(m, 2, 0)) },
	} {
		for calls, err := 0, errKilled; err != nil; calls++ {
			m := before.clone()
			if err = command(m.killedAfter(calls)); err != nil && !errors.Is(err, errKilled) {
				t.Fatalf("a %s that is killed after %d calls: %v", name, calls, err)
			}
			if numbers, _ := requireSound(t, m); !slices.Contains(numbers, 3) || !slices.Contains(numbers, 4) {
				t.Fatalf("a %s that is killed after %d calls leaves %v", name, calls, numbers)
			}
			check(t, take(m, "old", "e", "f"))
			requireTidy(t, m)
		}
	}
}

func TestAnyMissingOrDamagedObjectIsNoticedAndSparesABackup(t *testing.T) {
	before := withFour(t)
	check(t, errorOf(prune(before, 2, 0)))
	for name, object := range before.objects {
		flipped := bytes.Clone(object.data)
		flipped[len(flipped)/2] ^= 1
		for _, data := range [][]byte{nil, flipped, object.data[:len(object.data)/2], append(bytes.Clone(object.data), 0)} {
			m := before.clone()
			if m.objects[name] = (held{data, object.written}); data == nil {
				delete(m.objects, name)
			}
			third, newest := verify(m, 3), verify(m, 0)
			if harmless := strings.HasSuffix(name, whole) || strings.HasPrefix(name, headsGroup); harmless {
				check(t, third, newest)
			} else if (third == nil) == (newest == nil) || !errors.Is(errors.Join(third, newest), archive.ErrDamaged) {
				t.Fatalf("with %q in %s, they give %v and %v", data, name, third, newest)
			}
			// Later backups do not inherit it, and a prune counts only sound ones.
			check(t, take(m, "old", "c", "d"), errorOf(prune(m, 2, 0)), verify(m, 5))
			if verify(m, 3) != nil && verify(m, 4) != nil {
				t.Fatalf("with %q in %s, a prune has left one sound backup", data, name)
			}
			check(t, take(m, "old", "c", "d"), take(m, "old", "c", "d"), take(m, "old", "c", "d"))
			requireTidy(t, m)
		}
	}
}

// Each call takes a random time, and now and then so long that whole commands pass meanwhile.
func TestBackupsPrunesAndReadsAtTheSameTimeLoseNothing(t *testing.T) {
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			m, commands := withFour(t), new(sync.WaitGroup)
			run := func(id uint64, command func(memory, int) error, mayFailWith ...string) {
				var mu sync.Mutex
				random := rand.New(rand.NewPCG(seed, id))
				slow := m.with(func(string, string) error {
					mu.Lock()
					delay := time.Duration(random.Int64N(int64(time.Second)))
					if random.IntN(12) == 0 {
						delay *= 100
					}
					mu.Unlock()
					time.Sleep(delay)
					return nil
				})
				commands.Go(func() {
					for round := range 4 {
						err := command(slow, round)
						if err != nil && !slices.ContainsFunc(mayFailWith, func(says string) bool { return strings.Contains(err.Error(), says) }) {
							t.Errorf("seed %d, command %d: %v", seed, id, err)
						}
					}
				})
			}
			abandonAfter, excuses := time.Hour, []string(nil)
			if seed%2 == 0 { // The prunes take running backups for dead.
				abandonAfter, excuses = 0, []string{"abandoned"}
			}
			for id := range uint64(3) {
				run(id, func(m memory, round int) error {
					d, err := takeAs(m, &api.Layout{ClusterId: "prod"}, 8, "old", []string{"gone", "b", "c"}[(int(id)+round)%3], fmt.Sprint("new", round))
					if err != nil && d != nil {
						err = d.Explain(t.Context(), err)
					}
					return err
				}, excuses...)
			}
			for id := range uint64(2) {
				run(10+id, func(m memory, _ int) error { return errorOf(prune(m, 2, abandonAfter)) }, "prune again")
			}
			run(20, func(m memory, _ int) error { return verify(m, 0) }, "pruned meanwhile")
			commands.Wait()
			requireSound(t, m)
			requireTidy(t, m)
		})
	}
}

func TestABackupDoesNotTakeTheNumberOfOneThatHasOvertakenIt(t *testing.T) {
	for _, overtakers := range []int{1, 4} { // The first of four is pruned again.
		m := withFour(t)
		var overtake sync.Once
		d, err := takeAs(m.with(func(verb, _ string) error {
			if verb == "create" {
				overtake.Do(func() {
					for range overtakers {
						check(t, take(m, "old", "x"), errorOf(prune(m, 2, time.Hour)))
					}
				})
			}
			return nil
		}), &api.Layout{ClusterId: "prod"}, 8, "old", "gone", "c")
		if err != nil || d.Number != 5+overtakers {
			t.Fatalf("after %d others it is %v: %v", overtakers, d, err)
		}
		requireSound(t, m)
	}
}

func TestABackupThatIsPrunedAsItEndsLeavesNoTrace(t *testing.T) {
	m := withFour(t)
	check(t, take(m.with(func(verb, name string) error {
		if verb == "create" && strings.HasSuffix(name, whole) {
			check(t, take(m, "x"), take(m, "y"), errorOf(prune(m, 2, time.Hour)))
		}
		return nil
	}), "old"))
	requireSound(t, m)
}

func TestAnUnfinishedBackupIsAbandonedOnlyOnceItIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, taken := withFour(t), make(chan error)
		go func() {
			taken <- take(m.with(func(verb, name string) error {
				if verb == "create" && !strings.HasSuffix(name, begun) {
					time.Sleep(map[bool]time.Duration{false: 50 * time.Minute, true: 10 * time.Hour}[strings.HasSuffix(name, ended)])
				}
				return nil
			}), "x", "y")
		}()
		for hour, want := range []Pruned{{Kept: 4, Unfinished: 1}, {Kept: 4, Unfinished: 1}, {Kept: 4, Abandoned: 1, Bytes: 2}} {
			time.Sleep(time.Hour)
			if done, err := prune(m, 9, time.Hour); done != want || err != nil {
				t.Errorf("after %d hours: %+v, %v", hour+1, done, err)
			}
		}
		if err := <-taken; err == nil || !strings.Contains(err.Error(), "abandoned") {
			t.Errorf("the backup that was frozen gives %v", err)
		}
		requireSound(t, m)
	})
}

func TestAPruneMakesRoomInAFullStore(t *testing.T) {
	m := withFour(t)
	if take(m.with(func(verb, name string) error {
		return map[bool]error{true: errKilled}[verb == "create" && strings.Contains(name, "-z-")]
	}), "x", "y", "z") == nil {
		t.Fatal("the backup was not killed")
	}
	done, err := prune(m.with(func(verb, _ string) error { return map[string]error{"create": errKilled}[verb] }), 2, 0)
	if done.Deleted != 2 || done.Unfinished != 1 || !errors.Is(err, errKilled) {
		t.Fatalf("%+v, %v", done, err)
	}
}

func TestNoBackupBuildsOnOneBeforeAFullOne(t *testing.T) {
	m := withFour(t)
	_, before := requireSound(t, m)
	check(t, errorOf(takeAs(m, &api.Layout{ClusterId: "prod"}, 0, "old")), take(m, "old"), take(m, "old"))
	requireTidy(t, m)
	_, after := requireSound(t, m)
	for stem := range after {
		if before[stem] {
			t.Errorf("%s is still in use", stem)
		}
	}
}

func TestAStorePassesOnlyByAdoptionAndOnlyToARestoredCluster(t *testing.T) {
	for _, hasHeads := range []bool{true, false} {
		m := withFour(t)
		maps.DeleteFunc(m.objects, func(name string, _ held) bool { return !hasHeads && strings.HasPrefix(name, headsGroup) })
		for i, c := range []struct {
			id               string
			from             uint64
			adopts, accepted bool
		}{{"staging", 0, false, false}, {"staging", 0, true, false}, {"new", 7, false, false}, {"new", 7, true, true}, {"prod", 0, false, false},
			{"new", 7, false, true}, {"prod", 0, true, true}, {"new", 7, false, false}} {
			layout := &api.Layout{ClusterId: c.id, RestoredFrom: c.from}
			var err error
			if c.adopts {
				_, err = Adopt(t.Context(), m, layout)
			}
			if err == nil {
				_, err = takeAs(m, layout, 8, "old")
			}
			if (err == nil) != c.accepted || err != nil && !strings.Contains(err.Error(), "a prefix of its own") {
				t.Errorf("backup %d, of %s, gives %v", i, c.id, err)
			}
		}
	}
}

func TestADamagedAdoptionGivesTheStoreToNobody(t *testing.T) {
	m, heir := withFour(t), &api.Layout{ClusterId: "new", RestoredFrom: 7}
	check(t, errorOf(Adopt(t.Context(), m, heir)))
	head, err := ReadHead(t.Context(), m)
	check(t, err)
	m.objects[nameOfHead(head.Number)] = held{data: []byte("rot")}
	if err := take(m, "old"); !errors.Is(err, errNoOwner) {
		t.Fatalf("a backup of the former owner gives %v", err)
	}
	check(t, verify(m, 0), errorOf(Adopt(t.Context(), m, heir)), errorOf(takeAs(m, heir, 8, "old")))
}

func dropHeads(m memory) {
	maps.DeleteFunc(m.objects, func(name string, _ held) bool { return headName.MatchString(name) })
}

func TestADamagedFirstHeadGivesTheStoreToNobody(t *testing.T) {
	m, heir := withFour(t), &api.Layout{ClusterId: "new", RestoredFrom: 7}
	dropHeads(m)
	check(t, errorOf(Adopt(t.Context(), m, heir)))
	m.objects[nameOfHead(1)] = held{data: []byte("rot")}
	if err := take(m, "old"); !errors.Is(err, errNoOwner) {
		t.Fatalf("a backup of the former owner gives %v", err)
	}
	check(t, verify(m, 0), errorOf(Adopt(t.Context(), m, heir)), errorOf(takeAs(m, heir, 8, "old")))
}

func TestALaterRecordStandsInForAWitnessThatWasPruned(t *testing.T) {
	m := withFour(t)
	dropHeads(m)
	store := Witnessed(m)
	check(t, findEnd(t.Context(), store, 2))
	delete(m.objects, nameOf(2, ended))
	if there, err := objects.Exists(t.Context(), store, nameOf(9, ended)); there || err != nil {
		t.Fatalf("an absence gives %v, %v", there, err)
	}
	delete(m.objects, nameOf(3, ended))
	delete(m.objects, nameOf(4, ended))
	if _, err := objects.Exists(t.Context(), store, nameOf(9, ended)); err == nil {
		t.Error("a store that has only an earlier record is believed")
	}
}

// tampered passes each list through a function.
type tampered struct {
	memory
	list func(group string, listed []objects.Info) []objects.Info
}

func (s tampered) List(ctx context.Context, group string) ([]objects.Info, error) {
	listed, err := s.memory.List(ctx, group)
	return s.list(group, listed), err
}

func TestNoListMakesACommandLoseOrMissABackup(t *testing.T) {
	for seed := range uint64(100) {
		m, random := withFour(t), rand.New(rand.NewPCG(seed, 0))
		store := tampered{m, func(_ string, listed []objects.Info) []objects.Info {
			return listed[:random.IntN(2)*random.IntN(len(listed)+1)]
		}}
		check(t, Pin{1, 1}.Create(t.Context(), m), take(m, "old"))
		for number := 6; number < 9; number++ {
			check(t, take(store, "old", fmt.Sprint(number)), errorOf(prune(store, 2, time.Hour)))
			newest, err := Open(t.Context(), store, 0)
			if numbers, _ := requireSound(t, m); err != nil || newest.Number != number || !slices.Equal(numbers, []int{number, number - 1, 1}) {
				t.Fatalf("with seed %d the store has %v, and the newest is %v: %v", seed, numbers, newest, err)
			}
		}
	}
}

// absent is a server that calls everything missing for a while, and then obeys the deletes that have waited.
type absent struct {
	memory
	isAway func() bool
}

func (s absent) here() memory {
	if s.isAway() {
		return newMemory()
	}
	return s.memory
}

func (s absent) List(ctx context.Context, group string) ([]objects.Info, error) {
	return s.here().List(ctx, group)
}

func (s absent) Stat(ctx context.Context, name string) (objects.Info, error) {
	return s.here().Stat(ctx, name)
}

func (s absent) Read(ctx context.Context, name string, offset int64, into []byte) error {
	return s.here().Read(ctx, name, offset, into)
}

func TestAPruneLosesNothingToAServerThatGoesAwayAtAnyCall(t *testing.T) {
	for _, hasHeads := range []bool{true, false} {
		before := withFour(t)
		maps.DeleteFunc(before.objects, func(name string, _ held) bool { return !hasHeads && strings.HasPrefix(name, headsGroup) })
		for from, reached := int64(0), true; reached; from++ {
			m, calls := before.clone(), new(atomic.Int64)
			_, _ = prune(absent{m, func() bool { return calls.Add(1) > from }}, 9, time.Hour)
			if numbers, _ := requireSound(t, m); len(numbers) != 4 {
				t.Fatalf("after %d calls it has left %v", from, numbers)
			}
			reached = calls.Load() > from
		}
	}
}

func TestNoBackupSharesAColdObjectAndNoPruneCountsOne(t *testing.T) {
	m := withFour(t)
	cold := maps.Clone(m.objects)
	store := tampered{m, func(_ string, listed []objects.Info) []objects.Info {
		for i := range listed {
			_, listed[i].Cold = cold[listed[i].Name]
		}
		return listed
	}}
	check(t, take(store, "old"))
	if done, err := prune(store, 2, time.Hour); err != nil || done.Kept != 1 || done.Deleted != 0 {
		t.Errorf("beside one warm backup a prune gives %+v: %v", done, err)
	}
	check(t, take(store, "old"), errorOf(prune(store, 2, time.Hour)))
	_, stems := requireSound(t, m)
	for stem := range stems {
		if _, isCold := cold[stem+".0"]; isCold {
			t.Errorf("%s is still needed", stem)
		}
	}
}

// overwriting is a server that ignores If-None-Match.
type overwriting struct{ memory }

func (o overwriting) Create(ctx context.Context, name string, data []byte) error {
	return errors.Join(o.Delete(ctx, name), o.memory.Create(ctx, name, data))
}

func TestAStoreThatOverwritesIsRefused(t *testing.T) {
	if err := take(overwriting{newMemory()}, "a"); err == nil || !strings.Contains(err.Error(), "If-None-Match") {
		t.Fatal(err)
	}
}

// The store in testdata is never written again.
func TestAStoreOfTheFirstVersionOpens(t *testing.T) {
	store := objects.Folder("testdata/version-1")
	var found []string
	for b, err := range Backups(t.Context(), store) {
		check(t, err)
		for file := range b.Files() {
			check(t, b.Read(t.Context(), file.Partition, file.CopyFile, func(data []byte) error {
				found = append(found, fmt.Sprint(b.Number, b.Side, " ", string(data)))
				return nil
			}))
		}
	}
	if want := []string{"3 0 old", "3 0 new", "2 1 old", "1 0 old"}; !slices.Equal(found, want) || PieceBytes != 8<<20 {
		t.Errorf("it has %q, in pieces of %d bytes", found, PieceBytes)
	}
}

func TestABackupWhoseLastAnswerIsLostIsNotAbandoned(t *testing.T) {
	m := withFour(t)
	d, err := takeAs(answerless{m}, &api.Layout{ClusterId: "prod"}, 8, "new")
	if !errors.Is(err, ErrMayBeWhole) {
		t.Fatal(err)
	}
	check(t, d.Abandon(t.Context()), verify(m, 5))
}

type answerless struct{ memory }

func (a answerless) Create(ctx context.Context, name string, data []byte) error {
	if err := a.memory.Create(ctx, name, data); err != nil || !strings.HasSuffix(name, ended) {
		return err
	}
	return errKilled
}

func signed(text string) []byte { return fmt.Appendf(nil, "%x\n%s", sha256.Sum256([]byte(text)), text) }

func TestNothingIsPrunedBesideARecordOfALaterVersion(t *testing.T) {
	m := withFour(t)
	check(t, m.Create(t.Context(), nameOf(5, ended), signed(`{"version": 2, "files": []}`)))
	before := len(m.objects)
	if _, err := prune(m, 2, 0); err == nil || !strings.Contains(err.Error(), "version 2") || len(m.objects) != before {
		t.Fatal(err)
	}
}

func FuzzARecordIsReadOrRefused(f *testing.F) {
	m := newMemory()
	if err := take(m, "a"); err != nil {
		f.Fatal(err)
	}
	_, text, _ := strings.Cut(string(m.objects[nameOf(1, ended)].data), "\n")
	for _, seed := range []string{text, strings.Replace(text, `"size":"1"`, `"size":"-9"`, 1), strings.Replace(text, `"stem"`, `"x"`, 1), `{"number":1,"manifest":null}`, ``} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, changed string) {
		m := m.clone()
		m.objects[nameOf(1, ended)] = held{data: signed(changed)}
		if err := verify(m, 0); changed == text {
			check(t, err)
		}
	})
}
