package format_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

func reservation() *api.Command {
	return &api.Command{
		Namespace: api.DefaultNamespace, Slot: 9000,
		Id:         &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 70_000, DoneBelow: 69_000, FirstSentMs: 1_800_000_000_000},
		Conditions: []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "free/{truck-7}", Version: new(uint64(12345))}}}},
		Effects:    []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: "free/{truck-7}", Value: []byte("17")}}}},
		Step: &api.Step{
			Hold: &api.Hold{RunId: "{truck-7}/b1", Epoch: 12346}, Place: &api.Place{Number: 1},
			Name: "reserve", Kind: api.StepKind_STEP_KIND_COMMIT, Result: []byte("{}"),
		},
	}
}

func commandShape() *format.Shape {
	return format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())
}

func TestWhatThisProgramDoesNotKnowIsRefusedAtAnyDepth(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 900, protowire.VarintType), 1)
	for want, change := range map[string]func(*api.Command){
		"keelson.v1.Command has no field 900": func(c *api.Command) { c.ProtoReflect().SetUnknown(unknown) },
		"keelson.v1.Put has no field 900":     func(c *api.Command) { c.Effects[0].GetPut().ProtoReflect().SetUnknown(unknown) },
		"there is no value 99":                func(c *api.Command) { c.Step.Kind = 99 },
		"there is no value -1":                func(c *api.Command) { c.Step.Failure = &api.Failure{Kind: -1} },
	} {
		cmd := reservation()
		change(cmd)
		if _, err := commandShape().Needs(api.Encode(cmd)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestACommandNeedsTheFormatOfTheNewestThingThatItUses(t *testing.T) {
	format.Since["keelson.v1.Put.ttl_ms"], format.Since["keelson.v1.STEP_KIND_CALL"] = format.Oldest+1, format.Oldest+2
	defer delete(format.Since, "keelson.v1.Put.ttl_ms")
	defer delete(format.Since, "keelson.v1.STEP_KIND_CALL")
	cmd := reservation()
	for i, change := range []func(){
		func() {},
		func() { cmd.Effects[0].GetPut().TtlMs = 5 },
		func() { cmd.Step.Kind = api.StepKind_STEP_KIND_CALL },
	} {
		change()
		if got, err := commandShape().Needs(api.Encode(cmd)); got.Format != uint32(format.Oldest+i) {
			t.Errorf("%v needs format %d, not %d: %v", cmd, format.Oldest+i, got, err)
		}
	}
}

func FuzzNeeds(f *testing.F) {
	whole, shape := api.Encode(reservation()), commandShape()
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if needs, err := shape.Needs(data); err == nil && (needs.Format < format.Oldest || needs.Format > format.Newest) {
			t.Errorf("it needs format %d", needs)
		}
	})
}

func BenchmarkNeeds(b *testing.B) {
	data, shape := api.Encode(reservation()), commandShape()
	b.ReportAllocs()
	for b.Loop() {
		_, _ = shape.Needs(data)
	}
}
