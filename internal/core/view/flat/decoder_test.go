package flat_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/flat"
)

type message interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// root is one of a Decoder's methods that decode.
type root struct {
	method reflect.Value
	kind   protoreflect.MessageType
	shape  *format.Shape
}

var roots = func() (all []root) {
	for method := range reflect.TypeFor[*flat.Decoder]().Methods() {
		if method.Type.NumIn() == 2 {
			kind := reflect.Zero(method.Type.Out(0)).Interface().(message).ProtoReflect().Type()
			all = append(all, root{method.Func, kind, format.ShapeOf(kind.Descriptor())})
		}
	}
	return all
}()

// empty has not been touched by protoreflect, which leaves a mark that DeepEqual sees.
func (r root) empty() message {
	return reflect.New(r.method.Type().Out(0).Elem()).Interface().(message)
}

// compare holds a Decoder to the general decoder and to format.Shape.
func (r root) compare(t *testing.T, d *flat.Decoder, data []byte) (got, want message, regular bool) {
	t.Helper()
	out := r.method.Call([]reflect.Value{reflect.ValueOf(d), reflect.ValueOf(data)})
	got, want = out[0].Interface().(message), r.empty()
	if err := want.UnmarshalVTUnsafe(data); (err == nil) != out[1].IsNil() {
		t.Fatalf("%x: the error is %v, and should be %v", data, out[1], err)
	}
	// DeepEqual tells nil from empty, but also a NaN from itself.
	again := r.empty()
	_ = again.UnmarshalVTUnsafe(data)
	if !reflect.DeepEqual(got, want) && (reflect.DeepEqual(want, again) || !proto.Equal(got, want)) {
		t.Fatalf("%x gave\n%v\nand should give\n%v", data, got, want)
	}
	needs, regular := d.Needs()
	if wanted, err := r.shape.Needs(data); regular && (err != nil || needs != wanted) {
		t.Fatalf("%x needs %+v, and should need %+v: %v", data, needs, wanted, err)
	}
	return got, want, regular
}

func fill(random *rand.Rand, m protoreflect.Message, share float64) {
	fields := m.Descriptor().Fields()
	for _, i := range random.Perm(fields.Len()) {
		switch f := fields.Get(i); {
		case random.Float64() > share:
		case f.IsList():
			list := m.Mutable(f).List()
			for range 1 + random.IntN(4) {
				list.Append(anyValue(random, f, list.NewElement(), share))
			}
		default:
			m.Set(f, anyValue(random, f, m.NewField(f), share))
		}
	}
}

func anyValue(random *rand.Rand, f protoreflect.FieldDescriptor, zero protoreflect.Value, share float64) protoreflect.Value {
	var value any = random.Uint64() >> random.IntN(65)
	switch f.Kind() {
	case protoreflect.MessageKind:
		fill(random, zero.Message(), share*0.8)
		return zero
	case protoreflect.EnumKind:
		value = f.Enum().Values().Get(random.IntN(f.Enum().Values().Len())).Number()
	case protoreflect.BoolKind:
		value = random.IntN(2) == 0
	case protoreflect.StringKind, protoreflect.BytesKind:
		value = slices.Repeat([]byte{byte('a' + random.IntN(26))}, []int{0, 1, 3, 9, 130}[random.IntN(5)])
	}
	return protoreflect.ValueOf(reflect.ValueOf(value).Convert(reflect.TypeOf(zero.Interface())).Interface())
}

func (r root) sample(random *rand.Rand) message {
	m := r.kind.New()
	fill(random, m, random.Float64())
	return m.Interface().(message)
}

func TestWhatAnEncoderMakesIsRegularAndLastsUntilTheReset(t *testing.T) {
	t.Parallel()
	var d flat.Decoder
	random := rand.New(rand.NewPCG(1, 1))
	for range 40 {
		var pairs [][2]message
		for range random.IntN(100) {
			r := roots[random.IntN(len(roots))]
			data := api.Encode(r.sample(random))
			got, want, regular := r.compare(t, &d, data)
			if !regular {
				t.Fatalf("%v is irregular: run `make generate`", want)
			}
			pairs = append(pairs, [2]message{got, want})
		}
		if random.IntN(8) == 0 {
			d.Release()
		}
		for _, pair := range pairs {
			if !proto.Equal(pair[0], pair[1]) {
				t.Fatalf("%v has become %v", pair[1], pair[0])
			}
		}
		d.Reset()
	}
}

func TestDamagedAndJoinedEncodingsAreReadAsByTheGeneralDecoder(t *testing.T) {
	t.Parallel()
	var d flat.Decoder
	random := rand.New(rand.NewPCG(2, 2))
	for range 1000 {
		r := roots[random.IntN(len(roots))]
		data := api.Encode(r.sample(random))
		d.Reset()
		r.compare(t, &d, slices.Concat(data, api.Encode(r.sample(random))))
		if len(data) > 0 {
			r.compare(t, &d, data[:random.IntN(len(data))])
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			r.compare(t, &d, data)
		}
	}
}

func TestALongListIsWhole(t *testing.T) {
	t.Parallel()
	cmd := new(api.Command)
	for i := range 1500 {
		cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Delta: int64(i)}}})
	}
	if got, err := new(flat.Decoder).Command(api.Encode(cmd)); err != nil || !proto.Equal(got, cmd) {
		t.Fatalf("got %d effects, or other ones: %v", len(got.Effects), err)
	}
}

func FuzzDecoder(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 3))
	for i := range 5 * len(roots) {
		f.Add(uint8(i), api.Encode(roots[i%len(roots)].sample(random)))
	}
	var d flat.Decoder
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		d.Reset()
		roots[int(which)%len(roots)].compare(t, &d, data)
	})
}

var reservation = api.Encode(&api.Command{
	Namespace: api.DefaultNamespace, Slot: 9000,
	Id:         &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 70_000, DoneBelow: 69_000, FirstSentMs: 1_800_000_000_000},
	Conditions: []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "free/{truck-7}", Version: new(uint64(12345))}}}},
	Effects:    []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: "free/{truck-7}", Value: []byte("17")}}}},
	Step: &api.Step{
		Hold: &api.Hold{RunId: "{truck-7}/b1", Epoch: 12346}, Place: &api.Place{Number: 1},
		Name: "reserve", Kind: api.StepKind_STEP_KIND_COMMIT, Result: []byte("{}"),
	},
})

func TestACommandIsDecodedWithoutAllocation(t *testing.T) {
	var d flat.Decoder
	if allocations := testing.AllocsPerRun(100, func() { d.Reset(); _, _ = d.Command(reservation) }); allocations != 0 {
		t.Errorf("it took %v allocations", allocations)
	}
}

func BenchmarkFlat(b *testing.B) {
	var d flat.Decoder
	for b.Loop() {
		d.Reset()
		_, _ = d.Command(reservation)
	}
}

func BenchmarkGeneral(b *testing.B) {
	for b.Loop() {
		_ = new(api.Command).UnmarshalVTUnsafe(reservation)
	}
}
