package workflow

import (
	"bytes"
	"iter"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

func usualRun() *pb.Run {
	return &pb.Run{
		Workflow: "booking", Input: &pb.Tape{Tail: []byte("input")}, History: &pb.Tape{Tail: []byte("history")}, SignalKeys: new(pb.Tape),
		Open: []*pb.Open{{Step: &api.OpenStep{Place: new(api.Place), Name: "accepted"}}}, Ending: new(pb.Ending),
	}
}

// largest gives the value of a field that takes most bytes, or for a string just one that usualRun does not have.
func largest(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case int64:
		return protoreflect.ValueOf(int64(-1))
	case uint32:
		return protoreflect.ValueOf(^uint32(0))
	case uint64:
		return protoreflect.ValueOf(^uint64(0))
	case string:
		return protoreflect.ValueOf(string(field.Name()))
	case []byte:
		return protoreflect.ValueOf([]byte(field.Name()))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(2)
	}
	return empty
}

func setLargest(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	if field.IsList() {
		list := m.Mutable(field).List()
		list.Append(largest(field, list.NewElement()))
	} else {
		m.Set(field, largest(field, m.NewField(field)))
	}
}

// changes yields one for each field of each message that an object takes apart.
func changes() iter.Seq2[protoreflect.FieldDescriptor, func(*pb.Run)] {
	parts := func(r *pb.Run) []proto.Message {
		return []proto.Message{r, r.Input, r.History, r.SignalKeys, r.Ending, r.Open[0], r.Open[0].Step, r.Open[0].Step.Place}
	}
	return func(yield func(protoreflect.FieldDescriptor, func(*pb.Run)) bool) {
		for i, part := range parts(usualRun()) {
			fields := part.ProtoReflect().Descriptor().Fields()
			for j := range fields.Len() {
				field := fields.Get(j)
				if field.Message() != nil && part.ProtoReflect().Has(field) {
					continue
				}
				if !yield(field, func(r *pb.Run) { setLargest(parts(r)[i].ProtoReflect(), field) }) {
					return
				}
			}
		}
	}
}

func checkObject(t *testing.T, tx *state.Tx, what any, v *runObject, r *pb.Run) {
	t.Helper()
	want, data := api.Encode(r), make([]byte, v.SizeVT())
	n, err := v.MarshalToSizedBufferVT(data)
	if row := data[:n]; err != nil || !bytes.Equal(row, want) {
		t.Fatalf("%v: the row is %x, %v, and should be %x", what, row, err, want)
	}
	var read runObject
	if err := read.UnmarshalVTUnsafe(want); err != nil || read.SizeVT() != v.SizeVT() {
		t.Fatalf("%v: read back, it has the size %d, %v, and should have %d", what, read.SizeVT(), err, v.SizeVT())
	}
	var d draft
	d.prepare()
	if read.open(&d); !proto.Equal(&d.Run, r) {
		t.Fatalf("%v: read back, it is %v, and should be %v", what, &d.Run, r)
	}
	if kept := *v; read.keep(tx, usualRun()) != kept.keep(tx, usualRun()) {
		t.Fatalf("%v: the next sum shows whether it was read back", what)
	}
}

func TestAnObjectKeepsAndSumsEveryFieldOfARun(t *testing.T) {
	t.Parallel()
	tx := statetest.New(t)
	var usual, all runObject
	usual.keep(tx, usualRun())
	withAll := usualRun()
	for field, change := range changes() {
		r, v, same := usualRun(), usual, usual
		change(r)
		if v.keep(tx, r) == same.keep(tx, usualRun()) {
			t.Errorf("the digest does not cover %s", field.FullName())
		}
		checkObject(t, tx, field.FullName(), &v, r)
		if len(v.rare) == 0 {
			change(withAll)
		}
	}
	all.keep(tx, withAll)
	checkObject(t, tx, "all of its own fields", &all, withAll)
}

func TestAUsualRunIsOpenedAndKeptWithoutAllocating(t *testing.T) {
	tx, v, d := statetest.New(t), new(runObject), new(draft)
	v.keep(tx, usualRun())
	if n := testing.AllocsPerRun(10, func() {
		*d = draft{}
		d.prepare()
		v.open(d)
		d.Steps++
		v.keep(tx, &d.Run)
	}); n != 0 {
		t.Errorf("that takes %v allocations", n)
	}
}

func FuzzRunRow(f *testing.F) {
	two := usualRun()
	two.Open, two.Paused = append(two.Open, two.Open[0]), true
	f.Add(api.Encode(usualRun()))
	f.Add(api.Encode(two))
	tx := statetest.New(f)
	f.Fuzz(func(t *testing.T, row []byte) {
		tx.Enter("")
		_ = new(runObject).UnmarshalVTUnsafe(row) // It may be damaged, but must not cause a panic.
		var d draft
		d.prepare()
		err := proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(row, &d.Run)
		if err != nil || slices.ContainsFunc(d.Open, func(o *pb.Open) bool { return o.Step.GetPlace() == nil }) {
			return
		}
		var v runObject
		v.keep(tx, &d.Run)
		checkObject(t, tx, "the run", &v, &d.Run)
	})
}
