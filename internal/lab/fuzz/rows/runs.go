package rows

import (
	"encoding/hex"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Run is a run's row.
type Run struct {
	*pb.Run
	ID   string
	Key  state.Key
	Home *Partition
}

// Live tells whether it has started and not ended.
func (r Run) Live() bool { return r.Workflow != "" && r.EndedAtMs == 0 }

// UID names it among the runs that have had its id.
func (r Run) UID() string {
	if len(r.FirstIncarnation) > 0 {
		return hex.EncodeToString(r.FirstIncarnation)
	}
	return hex.EncodeToString(r.Incarnation)
}

// Run is empty if there is no such row.
func (p *Partition) Run(id string) Run {
	r := Run{new(pb.Run), id, Key("runs").Name(id).In(api.NameSlot(Namespace, id)), p}
	value, _ := p.Store.Get(r.Key)
	Must(r.UnmarshalVT(value))
	return r
}

// Runs lists those that have their ids.
func (p *Partition) Runs() []Run { return p.runsIn("runs") }

// PastRuns lists those whose ids later runs have taken.
func (p *Partition) PastRuns() []Run { return p.runsIn("past-runs") }

func (p *Partition) runsIn(table string) (all []Run) {
	p.Each(table, func(key state.Key, value []byte) {
		parts := key.Parts()
		r := Run{new(pb.Run), parts.Name(), key, p}
		Must(r.UnmarshalVT(value))
		all = append(all, r)
	})
	return all
}

// Events is the run's history.
func (r Run) Events() []*api.Event {
	var a api.Activation
	Must(a.UnmarshalVTUnsafe(r.read(r.History)))
	return a.History
}

// InputBytes is the run's input.
func (r Run) InputBytes() []byte { return r.read(r.Input) }

// OpenAt is nil if no step is open at the place.
func (r Run) OpenAt(place *api.Place) *pb.Open {
	for _, o := range r.Open {
		if o.Step.Place.Branch == place.Branch && o.Step.Place.Number == place.Number {
			return o
		}
	}
	return nil
}

func (r Run) read(t *pb.Tape) (data []byte) {
	data = make([]byte, 0, int(t.GetChunkBytes())+len(t.GetTail()))
	for i := t.GetFirst(); i < t.GetEnd(); i++ {
		chunk, ok := r.Home.Store.Get(Key("chunks").Uint(t.Number).Uint(uint64(i)).In(r.Key.Slot()))
		if !ok {
			panic("a chunk of a tape is missing")
		}
		data = append(data, chunk...)
	}
	return append(data, t.GetTail()...)
}
