package partition_test

import (
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/node/folder"
)

// The test in this file knows no command by name. It takes the fuzzer's, which come from the protocol's descriptors, gives them new
// names and large values, and sends more of whatever is taken. Two partitions share a small disk, whose files are counted.

const (
	diskBytes     = 24 << 20
	headroomBytes = diskBytes / 3
	lookEvery     = 100 * time.Millisecond
	// So many bulk actions and schedules each want more than the reserve.
	hogs = 5
)

// smallDisk has the files of some partitions, and those of another program.
type smallDisk struct {
	files  []*vfs.MemFS
	others int64
}

type smallDiskFS struct {
	vfs.FS
	disk *smallDisk
}

func (fs smallDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: uint64(max(fs.disk.free(), 0))}, nil
}

func (d *smallDisk) free() int64 {
	free := diskBytes - d.others
	for _, fs := range d.files {
		eachFile(fs, "p", func(_ string, bytes int64) { free -= bytes })
	}
	return free
}

func eachFile(fs vfs.FS, path string, visit func(path string, bytes int64)) {
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		visit(path, info.Size())
		return
	}
	names, _ := fs.List(path) // It may be gone.
	for _, name := range names {
		eachFile(fs, fs.PathJoin(path, name), visit)
	}
}

type flood struct {
	t     *testing.T
	disk  smallDisk
	desks []*desk
	gen   *generate.Generator
	noise *rand.ChaCha8
	space folder.Space
	// lookedAt is by the clock of the desk that is ahead.
	lookedAt time.Duration
	// samples has a valid command for each kind of effect so far.
	samples map[protoreflect.Name]*api.Command
}

func newFlood(t *testing.T, seed uint64) *flood {
	f := &flood{t: t, noise: rand.NewChaCha8([32]byte{byte(seed)}), samples: map[protoreflect.Name]*api.Command{}}
	f.gen = generate.New(generate.NewDice(seed, 0), f)
	f.disk.files = []*vfs.MemFS{vfs.NewMem(), vfs.NewMem()}
	halves := []*api.Partition{{Id: 1, SlotEnd: api.Slots / 2}, {Id: 2, Slot: api.Slots / 2, SlotEnd: api.Slots}}
	for i, p := range halves {
		f.desks = append(f.desks, openDesk(t, replica.Config{Group: p.Id, FS: smallDiskFS{f.disk.files[i], &f.disk}}, halves...))
		settings := api.DefaultSettings() // Short retentions bring the chores within the test.
		settings.RunRetentionMs, settings.IdempotencyRetentionMs, settings.WatchWindowMs = 10_000, 10_000, 5000
		f.desks[i].p.SetLayout(&api.Layout{Version: 2, Configured: 2, Settings: settings, Partitions: halves})
	}
	f.look()
	return f
}

func (f *flood) deskAt(slot uint32) *desk { return f.desks[slot/(api.Slots/2)] }

func rowsOf(d *desk) *rows.Partition {
	from, end := d.p.Slots()
	return &rows.Partition{Store: d.p.Store(), From: from, End: end}
}

func (f *flood) Run(id string) rows.Run {
	return rowsOf(f.deskAt(api.NameSlot(rows.Namespace, id))).Run(id)
}
func (f *flood) Now() int64 { return f.desks[0].Wall().UnixMilli() }

// look does what a node does for its replicas.
func (f *flood) look() {
	synctest.Wait()
	f.space = folder.Space{Total: diskBytes, Free: f.disk.free()}
	if f.space.Free <= 0 {
		f.t.Fatalf("the disk is full, and would stop its replicas. It has %v", f.sizes())
	}
	for _, d := range f.desks {
		f.space.Free -= int64(d.p.Buffers().Changed + d.p.Buffers().Flushing)
	}
	for _, d := range f.desks {
		const share = headroomBytes / 8 / 2
		d.p.LimitDisk(replica.DiskLimits{KeepLog: share, Shortage: replica.Shortage(f.space.Shortage()), ReserveRate: share, KeepFree: f.space.Reserve(),
			DeleteRate: (min(f.space.Free, headroomBytes/4) - headroomBytes/32) / 4 / 2})
	}
}

func (f *flood) pass(span time.Duration) {
	for range span / lookEvery {
		f.lookedAt = max(f.desks[0].now, f.desks[1].now, f.lookedAt+lookEvery)
		for _, d := range f.desks {
			d.pass(f.lookedAt - d.now)
			d.carry(f.deskAt)
		}
		time.Sleep(lookEvery) // for the stores' own work
		f.look()
	}
}

// do gives nil for a command that no client could send, and for one whose answer waits.
func (f *flood) do(cmd *api.Command) *api.Reply {
	if !f.gen.Prepare(rowsOf(f.deskAt(cmd.Slot)), cmd) {
		return nil
	}
	cmd.Id.DoneBelow = cmd.Id.Number
	for _, effect := range slices.Concat(cmd.Effects, cmd.Step.GetSent()) {
		f.samples[effect.ProtoReflect().WhichOneof(effectKinds).Name()] = cmd
	}
	d, reply := f.deskAt(cmd.Slot), new(api.Reply)
	if d.now >= f.lookedAt+lookEvery {
		f.pass(lookEvery)
	}
	tag := d.submit(&api.Call{Command: api.Encode(cmd)})
	if d.commit(); d.answers[tag] == nil {
		return nil
	}
	want(f.t, "the reply's error", reply.UnmarshalVT(d.answers[tag].Reply), nil)
	delete(d.answers, tag)
	f.gen.Learn(cmd, reply)
	return reply
}

func (f *flood) must(op proto.Message) *api.Reply {
	f.t.Helper()
	reply := f.do(generate.Lone(op))
	if reply == nil || reply.Error != nil {
		f.t.Fatalf("%T was answered with %v", op, reply)
	}
	return reply
}

var effectKinds = new(api.Effect).ProtoReflect().Descriptor().Oneofs().ByName("kind")

// missingKind leaves out the answer to an update, which only a rare step can have. No step is taken without room.
func (f *flood) missingKind() protoreflect.Name {
	for i := range effectKinds.Fields().Len() {
		if kind := effectKinds.Fields().Get(i).Name(); f.samples[kind] == nil && kind != "answer_update" {
			return kind
		}
	}
	return ""
}

func (f *flood) draw() *api.Command {
	f.gen.OnlyTame = false
	return f.gen.Command(rowsOf(generate.Pick(f.gen.Dice, f.desks...)))
}

func (f *flood) bytes(n int) []byte {
	noise := make([]byte, n)
	_, _ = f.noise.Read(noise) // never fails
	return noise
}

func (f *flood) text(n int) string { return base64.RawURLEncoding.EncodeToString(f.bytes(n * 3 / 4)) }

// swell changes some fields of a message. Equal dice choose the same fields and sizes, which get new contents.
func (f *flood) swell(dice generate.Dice, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() != nil && field.IsList():
			for j, list := 0, m.Get(field).List(); j < list.Len(); j++ {
				f.swell(dice, list.Get(j).Message())
			}
		case field.Message() != nil && m.Has(field):
			f.swell(dice, m.Get(field).Message())
		case !dice.OneIn(3), field.ContainingOneof() != nil && !m.Has(field):
		case field.Kind() == protoreflect.StringKind && field.IsList():
			for range 100 {
				m.Mutable(field).List().Append(protoreflect.ValueOfString(f.text(400)))
			}
		case field.Kind() == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOfString(f.text(generate.Pick(dice, 16, 400, 400, 4000))))
		case field.Kind() == protoreflect.BytesKind && !field.IsList():
			m.Set(field, protoreflect.ValueOfBytes(f.bytes(generate.Pick(dice, 500, 50_000))))
		}
	}
}

// sizes has the bytes of each table's rows, and of each kind of file.
func (f *flood) sizes() map[string]int {
	sizes := map[string]int{}
	for i, d := range f.desks {
		eachFile(f.disk.files[i], "p", func(path string, bytes int64) { sizes["*"+filepath.Ext(path)] += int(bytes) })
		for table, schema := range view.Schemas() {
			for key, value := range d.p.Store().Scan(state.Key{byte(table)}, state.Key{byte(table)}.End()) {
				sizes[schema.Name] += len(key) + len(value)
			}
		}
	}
	return sizes
}

// press sends one command in some swollen forms, and each form again and again for as long as it is taken.
func (f *flood) press(cmd *api.Command) {
	const forms, repeats = 3, 10
	f.do(proto.CloneOf(cmd))
	for range forms {
		for seed, taken := f.gen.Uint64(), 0; taken < repeats; taken++ {
			swollen := proto.CloneOf(cmd)
			f.swell(generate.NewDice(seed, 0), swollen.ProtoReflect())
			if reply := f.do(swollen); reply == nil || reply.Error != nil {
				break
			}
		}
	}
}

// prepare leaves rows of all kinds that come due, with work for far more bytes than the disk has, and a stream to delete.
func (f *flood) prepare() (records uint64) {
	const sleepers = 400
	for i := range sleepers {
		f.must(&api.Start{RunId: fmt.Sprint("sleeper", i), Workflow: "sleeper", DelayMs: int64(20_000 + 20*i), Input: f.bytes(200)})
	}
	for ; records < headroomBytes/50_000; records++ {
		f.must(&api.Append{Stream: "old", Records: [][]byte{f.bytes(50_000)}})
		f.look()
	}
	f.pass(12 * time.Second)
	for i := 0; i < 600 || f.missingKind() != ""; i++ {
		if f.do(f.draw()); i == 20_000 {
			f.t.Fatalf("the fuzzer draws no valid command with the effect %s", f.missingKind())
		}
	}
	filter := &api.ListRuns{Workflow: "sleeper"}
	f.must(&api.Bulk{Id: "signal", Filter: filter, Action: api.Bulk_ACTION_SIGNAL, Signal: "s", Payload: f.bytes(16_000), Rate: 20})
	for i := range hogs {
		f.must(&api.Bulk{Id: fmt.Sprint("cancel", i), Filter: filter, Action: api.Bulk_ACTION_CANCEL, Reason: f.text(4000), Rate: 20})
		f.must(&api.Schedule{Name: fmt.Sprint("schedule", i), Cron: "@every 1s", Workflow: "scheduled", Input: f.bytes(50_000)})
	}
	f.must(&api.Put{Key: "kept", Value: []byte("1")})
	f.must(&api.Put{Key: "expiring", Value: []byte("1"), TtlMs: 5000})
	return records
}

func TestNoWorkFillsANearlyFullDisk(t *testing.T) {
	for seed, free := range []int64{headroomBytes * 7 / 8, headroomBytes / 2, headroomBytes * 7 / 32} {
		t.Run(fmt.Sprint(free>>10, " KiB"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { floodDisk(newFlood(t, uint64(seed)), free) })
		})
	}
}

func floodDisk(f *flood, free int64) {
	records := f.prepare()
	f.look()
	f.disk.others = f.space.Free - free
	f.look()
	var ofEachKind []*api.Command
	for _, kind := range slices.Sorted(maps.Keys(f.samples)) {
		ofEachKind = append(ofEachKind, f.samples[kind])
	}
	for i := range 400 {
		if i%10 == 0 {
			f.pass(500 * time.Millisecond)
			want(f.t, "a read finds its key", f.deskAt(api.NameSlot(rows.Namespace, "kept")).query(&api.Query{
				Namespace: rows.Namespace, Kind: &api.Query_Get{Get: &api.Get{Key: "kept"}},
			}).GetKey().GetVersion() != 0, true)
		}
		f.press(f.draw())
		f.press(ofEachKind[i%len(ofEachKind)])
	}
	if least := min(free, headroomBytes/4) / 2; f.space.Free < least {
		f.t.Errorf("only %d bytes are free, and not %d. The disk has %v", f.space.Free, least, f.sizes())
	}

	f.must(&api.StopBulk{Id: "signal"}) // What has waited would otherwise take the room at once.
	for i := range hogs {
		f.must(&api.Schedule{Name: fmt.Sprint("schedule", i)})
	}
	f.must(&api.Erase{Stream: "old", Before: &records})
	for waited := time.Duration(0); f.do(generate.Lone(&api.Put{Key: "new"})).GetError() != nil; waited += time.Second {
		if f.pass(time.Second); waited > 2*time.Minute {
			f.t.Fatalf("two minutes after a deletion, %d bytes are free, and the disk has %v", f.space.Free, f.sizes())
		}
	}
}
