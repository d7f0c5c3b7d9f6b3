// Package generate draws commands and queries for the views, and checks nothing.
//
// A tame command is drawn from the rows, so that steps are at valid places and runs get far. A wild one has random fields.
// In a trial of programs, workers replay their runs' code as the SDKs do, and so the checks can say what home owes them.
package generate

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// World is all that a Generator sees of the partitions.
type World interface {
	// Run is the row of a run, wherever it lives.
	Run(id string) rows.Run
	// Now is log time.
	Now() int64
}

// Generator draws the commands of one client session.
type Generator struct {
	Dice
	World World
	// OnlyTame leaves wild commands out, so that every payload has a token by which it can be audited.
	OnlyTame bool
	// LargeBytes, if it is not 0, bounds the size of a third of the payloads.
	LargeBytes int
	// Format is the latest whose fields the commands may have.
	Format uint32
	// Programs has workers follow programs, which takes format 12. Hoards has one of those fill its history.
	Programs, Hoards bool
	// Calls are those that the programs have made.
	Calls Calls

	// underWay has, by the hold, the run as it was when its worker drew a command that has no reply yet.
	underWay   map[string]rows.Run
	hasLimited bool
	// refused are keyed signals that have found their runs ended.
	refused []*api.Signal

	ids              []string
	holds            []*api.Hold
	jobs             []*api.Job
	requests, tokens uint64
}

var commandShape = format.ShapeOf(new(api.Command).ProtoReflect().Descriptor())

var routes = []string{"a", "b", "c", "d", "e", "f"}

// New draws a few run ids, so that commands often meet on them.
func New(dice Dice, world World) *Generator {
	g := &Generator{Dice: dice, World: world, OnlyTame: !dice.OneIn(3), Format: format.Newest, underWay: map[string]rows.Run{}}
	for _, route := range routes[:2+g.IntN(5)] {
		for i := range 1 + g.IntN(3) {
			g.ids = append(g.ids, fmt.Sprintf("{%s}%d", route, i))
		}
	}
	return g
}

// Route draws one of those that commands use.
func (g *Generator) Route() string { return Pick(g.Dice, routes...) }

func (g *Generator) runID() string { return Pick(g.Dice, g.ids...) }

// BusySlot is that of one of the run ids.
func (g *Generator) BusySlot() uint32 { return api.NameSlot(rows.Namespace, g.runID()) }

// Command gives one that has passed its check. It is for the partition, unless it is an attempt at a step's site.
func (g *Generator) Command(p *rows.Partition) *api.Command {
	for {
		var c *api.Command
		switch {
		case g.Programs:
			c = g.programCommand(p)
		case g.OnlyTame || !g.OneIn(3):
			c = g.tameCommand(p)
		default:
			c = g.wildCommand()
		}
		if len(c.Effects) == 1 && c.Effects[0].GetStart() != nil && c.Step == nil && c.IdempotencyKey == "" && g.requests%2 == 0 {
			c.IdempotencyKey = fmt.Sprint("start ", g.requests) // Its run's origin then comes from the key.
		}
		if !g.Prepare(p, c) || !p.Owns(c.Slot) && !c.Step.GetAtSite() {
			continue
		}
		if hold := holdIn(c); hold != nil && g.Programs {
			g.underWay[holdName(hold)] = g.World.Run(hold.RunId)
		}
		return c
	}
}

// holdIn is nil unless the command is a worker's, about one run.
func holdIn(c *api.Command) *api.Hold {
	if c.Step != nil {
		return c.Step.Hold
	}
	e := c.Effects[0]
	return cmp.Or(e.GetYield().GetHold(), e.GetFinish().GetHold(), e.GetProbation().GetHold())
}

func holdName(hold *api.Hold) string { return fmt.Sprint(hold.GetRunId(), " ", hold.GetEpoch()) }

// Prepare does what a client and a leader do before a command is logged, and tells whether they would let it through.
func (g *Generator) Prepare(p *rows.Partition, c *api.Command) bool {
	c.Namespace, c.Slot, c.WaitMs = rows.Namespace, p.From, 0
	c.Id = &api.RequestId{Session: make([]byte, api.SessionBytes), Number: g.requests + 1, DoneBelow: g.requests - min(g.requests, 200), FirstSentMs: g.World.Now()}
	if c.Address(g.Route) != nil || c.Check() != nil || c.SizeVT() > api.MaxCommandBytes {
		return false
	}
	if needs, err := commandShape.Needs(api.Encode(c)); err != nil || needs.Format > g.Format {
		return false
	}
	g.requests++
	return true
}

// Query gives a wild one, or nil if that fails its check.
func (g *Generator) Query(p *rows.Partition) *api.Query {
	q := new(api.Query)
	g.fill(q.ProtoReflect())
	q.Namespace, q.Slot, q.SlotEnd, q.Turn = rows.Namespace, p.From, p.End, 0
	if q.Address(); q.Check() != nil {
		return nil
	}
	return q
}

// Learn keeps what later commands need of a command's first reply. If a worker of programs has sent it, drawnFrom is its run at the time.
func (g *Generator) Learn(c *api.Command, reply *api.Reply) (drawnFrom rows.Run, ofProgram bool) {
	if s := KeyedSignal(c); s != nil && reply.Error.GetCode() == api.Code_CODE_RUN_ENDED {
		g.refused = append(g.refused[max(len(g.refused)-3, 0):], s)
	}
	for _, result := range reply.Results {
		for _, job := range result.GetPop().GetJobs() {
			g.jobs = append(g.jobs[max(len(g.jobs)-6, 0):], job)
		}
		for _, run := range result.GetClaim().GetRuns() {
			g.holds = append(g.holds, run.Hold)
		}
	}
	if !g.Programs {
		return drawnFrom, false
	}
	hold := holdName(holdIn(c))
	if drawnFrom, ofProgram = g.underWay[hold]; ofProgram && reply.GetStep().GetRetryNow() {
		g.begin(drawnFrom, c.Step)
	}
	delete(g.underWay, hold)
	return drawnFrom, ofProgram
}

// KeyedSignal is nil unless the command is just a signal with a key, and without a start.
func KeyedSignal(c *api.Command) *api.Signal {
	if c.Step != nil || len(c.Effects) != 1 {
		return nil
	}
	if s := c.Effects[0].GetSignal(); s.GetKey() != "" && s.Start == nil {
		return s
	}
	return nil
}

func effect(op proto.Message) *api.Effect {
	e := new(api.Effect)
	kinds := e.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		if kinds.Get(i).Message() == op.ProtoReflect().Descriptor() {
			e.ProtoReflect().Set(kinds.Get(i), protoreflect.ValueOfMessage(op.ProtoReflect()))
		}
	}
	return e
}

// Lone is a command of one effect, such as an *api.Put.
func Lone(op proto.Message) *api.Command { return &api.Command{Effects: []*api.Effect{effect(op)}} }
