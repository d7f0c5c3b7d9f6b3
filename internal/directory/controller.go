package directory

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory/placement"
)

// The controller's pace slows as the cluster grows, so that its cost does not grow.
const (
	// It decides once a round, and asks the nodes that an operation concerns as often.
	shortestRound = 250 * time.Millisecond
	roundPerNode  = time.Millisecond
	// It asks the other nodes in one round of so many.
	roundsPerSurvey = 8
	// askingAtOnce bounds its questions, and actTime a change of the layout or a hand-over.
	askingAtOnce = 256
	actTime      = 5 * time.Second
)

// Cluster is the world as the controller sees it.
type Cluster interface {
	// Layout is the newest that is known here, and SetLayout makes another known.
	Layout() *api.Layout
	SetLayout(*api.Layout)
	// Ask has a time-out of its own, and gives a status with an Error for a node that does not answer.
	Ask(ctx context.Context, node *api.Node) *api.NodeStatus
	HandOver(ctx context.Context, leader uint32, to *api.HandOver) error
	// Scrub has a time-out of its own too, and does not wait for the scrub.
	Scrub(ctx context.Context, node uint32, wish *api.Scrub) error
}

// controller runs placement: it asks, decides and acts, round after round. It never waits for an
// answer, so that silent nodes do not slow it down, and decides on the latest that it has.
type controller struct {
	cluster Cluster
	writer  *Writer
	logger  *slog.Logger
	planner placement.Planner
	rounds  uint32

	asks  sync.WaitGroup
	seats chan struct{}
	// handOvers counts those under way. One can take seconds, in which moves must go on.
	handOvers atomic.Int32

	mu sync.Mutex
	// asking has the nodes to which a question is on its way, or waits in line for a seat.
	asking   map[uint32]bool
	statuses placement.Statuses
	reads    reads
}

// Control carries out the layout's operations and keeps the cluster balanced, until ctx ends. It
// should run where the directory is led.
func Control(ctx context.Context, cluster Cluster, w *Writer, logger *slog.Logger) {
	c := &controller{
		cluster: cluster, writer: w, logger: logger,
		seats: make(chan struct{}, askingAtOnce), asking: map[uint32]bool{}, statuses: placement.Statuses{}, reads: reads{},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.asks.Wait()
	defer cancel() // A panic must not wait for the nodes to answer.
	c.finishRecovery(ctx)
	informed := false // once every node has answered, or failed to
	for ; ; c.rounds++ {
		round := max(shortestRound, time.Duration(len(cluster.Layout().Nodes))*roundPerNode)
		began := time.Now()
		c.survey(ctx, cluster.Layout())
		select {
		case <-time.After(round):
		case <-ctx.Done():
			return
		}
		c.planner.HandingOver = c.handOvers.Load() > 0
		layout, statuses := cluster.Layout(), c.latest()
		informed = informed || len(statuses) >= len(layout.Nodes)
		if informed {
			// Time is counted in rounds, so that a controller which was paused blames nobody for it.
			c.planner.Read = c.finishedReads(layout)
			decision := c.planner.Decide(layout, statuses, round)
			c.askToRead(ctx, decision.Unread, began)
			c.act(ctx, layout, decision)
		}
	}
}

// finishRecovery has the writer salvage what the heir's log holds, without waiting for somebody to change the layout.
func (c *controller) finishRecovery(ctx context.Context) {
	var pause driver.Backoff
	for own := c.cluster.Layout(); own.Recovered != 0 && own.Recovered == own.Version; own = c.cluster.Layout() {
		reading, cancel := context.WithTimeout(ctx, actTime)
		layout, err := c.writer.Change(reading, func(*api.Layout) *api.Error { return nil })
		cancel()
		if err == nil {
			c.cluster.SetLayout(layout)
		}
		if err == nil || pause.Wait(ctx) != nil {
			return
		}
	}
}

// survey sends this round's questions.
func (c *controller) survey(ctx context.Context, layout *api.Layout) {
	concerned := map[uint32]bool{}
	for _, id := range placement.Concerned(layout) {
		concerned[id] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known := make(placement.Statuses, len(layout.Nodes))
	for _, n := range layout.Nodes {
		status := c.statuses[n.Id]
		if status != nil {
			known[n.Id] = status
		}
		due := status == nil || concerned[n.Id] || (n.Id+c.rounds)%roundsPerSurvey == 0
		if due && !c.asking[n.Id] {
			c.asking[n.Id] = true
			c.asks.Go(func() { c.ask(ctx, n) })
		}
	}
	c.statuses = known
}

func (c *controller) ask(ctx context.Context, n *api.Node) {
	c.seats <- struct{}{}
	asked := time.Now()
	status := c.cluster.Ask(ctx, n)
	<-c.seats
	c.mu.Lock()
	defer c.mu.Unlock()
	c.statuses[n.Id] = status
	c.reads.note(n.Id, status, asked)
	delete(c.asking, n.Id)
}

func (c *controller) latest() placement.Statuses {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.statuses)
}

var errOvertaken = api.Errorf(api.Code_CODE_CONFLICT, "the layout has changed meanwhile")

func (c *controller) act(ctx context.Context, layout *api.Layout, decision placement.Decision) {
	if decision.Layout != nil && !c.commit(ctx, layout, decision.Layout) {
		return
	}
	for _, note := range decision.Notes {
		c.logger.Info(note, "layout", c.cluster.Layout().Version)
	}
	for _, h := range decision.HandOvers {
		c.handOvers.Add(1)
		c.asks.Go(func() { c.handOver(ctx, layout, h) })
	}
}

// commit reports whether next has taken the place of the layout on which it was decided.
func (c *controller) commit(ctx context.Context, layout, next *api.Layout) bool {
	ctx, cancel := context.WithTimeout(ctx, actTime)
	defer cancel()
	var newer *api.Layout
	written, err := c.writer.Change(ctx, func(current *api.Layout) *api.Error {
		if current.Version != layout.Version {
			newer = current
			return errOvertaken
		}
		current.Nodes, current.Partitions, current.RevokedKeys = next.Nodes, next.Partitions, next.RevokedKeys
		current.FormerAddrs = next.FormerAddrs
		return nil
	})
	switch {
	case newer != nil:
		c.cluster.SetLayout(newer)
	case err != nil:
		c.logger.Warn("the controller cannot change the layout", "error", err)
	default:
		c.cluster.SetLayout(written)
	}
	return err == nil
}

// handOver also asks both nodes anew, so that the next round knows who leads.
func (c *controller) handOver(ctx context.Context, layout *api.Layout, h placement.HandOver) {
	defer c.handOvers.Add(-1)
	acting, cancel := context.WithTimeout(ctx, actTime)
	defer cancel()
	if err := c.cluster.HandOver(acting, h.From, &api.HandOver{Partition: h.Partition, ToNode: h.To}); err != nil {
		c.logger.Warn("a lead was not handed over", "partition", h.Partition, "error", err)
	}
	for _, n := range layout.Nodes {
		if n.Id == h.From || n.Id == h.To {
			c.ask(ctx, n)
		}
	}
}
