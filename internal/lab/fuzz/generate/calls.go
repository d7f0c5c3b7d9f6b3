package generate

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// Call is an attempt whose code a worker of programs has started.
type Call struct {
	// Run is the row as it was then.
	Run  rows.Run
	Step *api.Step

	returnsAtMs int64
	returned    bool
}

// Returned tells whether its code has returned under its hold. Otherwise it may act for as long as its worker lets it.
func (c *Call) Returned() bool { return c.returned }

// IsAt tells whether it is an attempt at a place of a run.
func (c *Call) IsAt(r rows.Run, place *api.Place) bool {
	return string(c.Run.Incarnation) == string(r.Incarnation) && c.Step.Place.Branch == place.Branch && c.Step.Place.Number == place.Number
}

// Calls has all of a trial's, the oldest first.
type Calls []*Call

func (c *Call) isUnderWayIn(r rows.Run) bool {
	return !c.returned && c.Run.ID == r.ID && c.Run.Epoch == r.Epoch
}

func (all Calls) underWayIn(r rows.Run) bool {
	return slices.ContainsFunc(all, func(c *Call) bool { return c.isUnderWayIn(r) })
}

func (all Calls) underWayAt(r rows.Run, place *api.Place) *Call {
	if i := slices.IndexFunc(all, func(c *Call) bool { return c.isUnderWayIn(r) && c.IsAt(r, place) }); i >= 0 {
		return all[i]
	}
	return nil
}

// begin starts a call's code.
func (g *Generator) begin(r rows.Run, step *api.Step) {
	g.Calls = append(g.Calls, &Call{Run: r, Step: step, returnsAtMs: g.World.Now() + Pick[int64](g.Dice, 0, 0, 300, 1500)})
}
