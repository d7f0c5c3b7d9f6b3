package generate

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
)

func (g *Generator) wildCommand() *api.Command {
	c := new(api.Command)
	if g.OneIn(2) && len(g.holds) > 0 {
		g.fill(c.ProtoReflect())
		c.Step = new(api.Step)
		g.fill(c.Step.ProtoReflect())
		c.IdempotencyKey = ""
		c.Step.Place.Number = uint32(g.IntN(3) * g.IntN(2))
		if g.OneIn(2) {
			c.Step.Place = &api.Place{Number: g.World.Run(c.Step.Hold.RunId).Next}
		}
		if s := c.Step; g.IntN(4) > 0 { // mend most, so that more get past Check
			if s.Kind != api.StepKind_STEP_KIND_COMMIT {
				c.Conditions, c.Effects, s.Sent, s.OpenAt, s.AtSite = nil, nil, nil, "", false
			}
			if s.Wait = nil; s.Kind == api.StepKind_STEP_KIND_WAIT {
				s.Wait = new(api.Wait)
				g.fill(s.Wait.ProtoReflect())
			}
			if s.Kind == api.StepKind_STEP_KIND_CHILD {
				start := new(api.Start)
				g.fill(start.ProtoReflect())
				s.Sent = []*api.Effect{effect(start)}
			}
		}
		return c
	}
	for range 1 + g.IntN(2)*g.IntN(3) {
		e := new(api.Effect)
		g.fill(e.ProtoReflect())
		c.Effects = append(c.Effects, e)
	}
	if g.OneIn(5) {
		c.IdempotencyKey = Pick(g.Dice, "i", "j")
	}
	return c
}

// needed are the fields without which few messages pass their check.
var needed = func() map[protoreflect.Name]bool {
	all := map[protoreflect.Name]bool{}
	for _, name := range strings.Fields("key stream queue workflow run_id new_run_id name group member records sources lease hold place scope action kind lease_ms") {
		all[protoreflect.Name(name)] = true
	}
	return all
}()

func (g *Generator) fill(m protoreflect.Message) {
	if hold, ok := m.Interface().(*api.Hold); ok && len(g.holds) > 0 {
		h := g.holds[len(g.holds)-1-g.IntN(min(len(g.holds), 4))]
		hold.RunId, hold.Epoch = h.RunId, h.Epoch
		return
	}
	d := m.Descriptor()
	for i := range d.Fields().Len() {
		f := d.Fields().Get(i)
		if o := f.ContainingOneof(); o != nil && !o.IsSynthetic() {
			if f == o.Fields().Get(0) {
				f = o.Fields().Get(g.IntN(o.Fields().Len()))
				m.Set(f, g.value(f, func() protoreflect.Value { return m.NewField(f) }))
			}
			continue
		}
		if !needed[f.Name()] && g.IntN(4) != 0 {
			continue
		}
		if f.IsList() {
			for range 1 + g.IntN(2) {
				list := m.Mutable(f).List()
				list.Append(g.value(f, list.NewElement))
			}
		} else {
			m.Set(f, g.value(f, func() protoreflect.Value { return m.NewField(f) }))
		}
	}
}

func (g *Generator) value(f protoreflect.FieldDescriptor, fresh func() protoreflect.Value) protoreflect.Value {
	small := Pick[int64](g.Dice, 0, 1, 1, 2, 3, 50, 2000)
	if g.OneIn(60) {
		small = Pick[int64](g.Dice, 1<<31-1, 1<<32-1, api.MaxDuration.Milliseconds(), 1<<63-1, -1)
	}
	switch f.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(g.text(f))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(Pick(g.Dice, []byte{}, []byte("1"), []byte("zz"), g.pad("q"), g.pad("q")))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(f.Enum().Values().Get(g.IntN(f.Enum().Values().Len())).Number())
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return protoreflect.ValueOfInt64(small)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(small))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(small))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(Pick(g.Dice, 0.5, 10, 1e6, 4e-10))
	}
	v := fresh()
	g.fill(v.Message())
	return v
}

func (g *Generator) text(f protoreflect.FieldDescriptor) string {
	switch name := string(f.Name()); {
	case strings.Contains(name, "run_id"):
		return g.runID()
	case name == "lease" && len(g.jobs) > 0:
		return Pick(g.Dice, g.jobs...).Lease
	case name == "job_id" && len(g.jobs) > 0:
		return Pick(g.Dice, g.jobs...).Id
	case name == "cron":
		return Pick(g.Dice, "@every 1s", "* * * * *", "*/2 * */3 * 0-7", "")
	case f.FullName() == "keelson.v1.Schedule.zone":
		return Pick(g.Dice, "America/Chicago", "Australia/Lord_Howe", "Mars/Olympus")
	case name == "branch":
		return Pick(g.Dice, "", "", "", "0.0/", "0.1/", "1.0/", "0.0/0.0/", "2.0/")
	case name == "workflow" || name == "workflows" || name == "queue" || name == "signal" || name == "name" || name == "member":
		return Pick(g.Dice, "x", "x", "y")
	}
	return Pick(g.Dice, "a", "a", "d", "{a}k", "{d}k", "b")
}
