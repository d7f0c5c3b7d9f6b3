package simulation

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// Work is drawn one of these fairness keys. Children have none, since a child that waited for a
// place which its parent holds would wait for ever.
var fairnessKeys = []string{"", "", "a", "b", "c"}

// limits is the record of the limits, and of all the work that was handed out.
type limits struct {
	// ceilings are in force before any work comes. Their concurrency is lowered now and then, and raised again.
	ceilings []*api.Limit
	stints   []*stint
}

// stint is one lease of a job, or the life of a run, in true time.
type stint struct {
	queue, workflow, key string
	// It was handed out between asked and from. It then counted until at least until.
	asked, from time.Duration
	until       *time.Duration
}

// setLimits leaves some runs without any, as most clusters are.
func (t *task) setLimits() {
	c := t.c
	for _, l := range []*api.Limit{
		{Scope: &api.LimitScope{Queue: jobQueue}, Concurrency: pick(c, []uint32{0, 6}), Rate: 12, Burst: 3},
		{Scope: &api.LimitScope{Queue: jobQueue, EachKey: true}, Concurrency: pick(c, []uint32{1, 2})},
		{Scope: &api.LimitScope{Queue: runQueue}, Concurrency: 8},
		{Scope: &api.LimitScope{Workflow: workflow, EachKey: true}, Concurrency: 3, Rate: 4, Burst: 1},
	} {
		if c.Chance(0.3) {
			c.limits.ceilings = append(c.limits.ceilings, l)
			t.setLimit(l)
		}
	}
}

// mostHeld is how much work that limits have held back must be done within the patience of one wait.
const mostHeld = 80

// crowded tells whether limits have held back so much that users should add no more. Starts that are still on
// their way do not count, so hundreds can gather during an outage and then arrive together.
func (c *cluster) crowded() bool {
	var held int
	for _, j := range c.jobs.all {
		if j.id != "" && len(j.leases) == 0 {
			held++
		}
	}
	for _, r := range c.runs.all {
		if r.yetToBegin() {
			held++
		}
	}
	return len(c.limits.ceilings) > 0 && held > mostHeld
}

func (r *run) yetToBegin() bool { return r.started && r.epoch == 0 && !r.terminated }

// awaitBacklog is for a burst of runs that their limits cannot let through in the time of one wait. It demands
// the same pace as for a small backlog, which is mostHeld runs in each wait, and returns when so many are left.
// allowed is the time that all of them have at that pace.
func (c *cluster) awaitBacklog() (allowed time.Duration) {
	backlog := func() (held int) {
		for _, r := range c.runs.all {
			if r.yetToBegin() && !r.canceled {
				held++
			}
		}
		return held
	}
	allowed = patience * time.Duration(max(backlog(), mostHeld)) / mostHeld
	for len(c.limits.ceilings) > 0 && backlog() > mostHeld {
		c.counts["waits for a backlog"]++
		goal := max(backlog()-mostHeld, mostHeld)
		c.runWhile(func() string {
			if held := backlog(); held > goal {
				return fmt.Sprintf("a backlog of %d runs to fall to %d", held, goal)
			}
			return ""
		})
	}
	return allowed
}

// setLimit returns when the limit is in force everywhere.
func (t *task) setLimit(l *api.Limit) {
	version := t.do(command(&api.Effect{Kind: &api.Effect_SetLimit{SetLimit: l}})).Results[0].GetSetLimit().Version
	list := &api.Query_ListLimits{ListLimits: &api.ListLimits{MinVersion: version}}
	for inForce := false; !inForce; {
		reply := t.ask(&api.Query{Slot: api.Slots - 1, SlotEnd: api.Slots, WaitMs: 1000, Kind: list})
		inForce = reply.GetListLimits().Version >= version
	}
	t.c.counts["limits set"]++
}

// squeezeLimit lowers one limit's concurrency for a while.
func (t *task) squeezeLimit() {
	if ceilings := t.c.limits.ceilings; len(ceilings) > 0 {
		ceiling := pick(t.c, ceilings)
		lower := proto.CloneOf(ceiling)
		lower.Concurrency = 1
		t.setLimit(lower)
		t.sleep(t.c.upTo(time.Second))
		t.setLimit(ceiling)
	}
}

// auditLimits judges the record, and demands that every permit has come back.
func (t *task) auditLimits() {
	c := t.c
	for _, l := range c.limits.ceilings {
		byKey := map[string][]*stint{}
		for _, s := range c.limits.stints {
			switch {
			case s.queue != l.Scope.Queue && l.Scope.Queue != "" || s.workflow != l.Scope.Workflow && l.Scope.Workflow != "":
			case !l.Scope.EachKey:
				byKey[""] = append(byKey[""], s)
			case s.key != "":
				byKey[s.key] = append(byKey[s.key], s)
			}
		}
		for _, key := range sortedKeys(byKey) {
			c.auditConcurrency(l, byKey[key])
			c.auditRate(l, byKey[key])
		}
	}
	for _, p := range c.layout.DataPartitions() {
		usages := t.ask(&api.Query{Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: &api.Query_ListUsage{ListUsage: new(api.ListUsage)}}).GetListUsage().Usages
		c.require(len(usages) == 0, bounds, "all work has ended, and partition %d counts %v", p.Id, usages)
	}
}

// auditConcurrency takes stints in the order of their from.
func (c *cluster) auditConcurrency(l *api.Limit, stints []*stint) {
	for i, last := range stints {
		var atOnce uint32
		for _, s := range stints[:i+1] {
			if *s.until > last.from {
				atOnce++
			}
		}
		c.require(l.Concurrency == 0 || atOnce <= l.Concurrency, bounds, "%d went at once at %v, under %v", atOnce, last.from, l)
		if atOnce == l.Concurrency && atOnce > 0 {
			c.counts["limits reached"]++
		}
	}
}

// auditRate takes stints in the same order.
func (c *cluster) auditRate(l *api.Limit, stints []*stint) {
	for i, first := range stints {
		var within float64
		for _, s := range stints[i:] {
			if s.asked < first.asked {
				continue
			}
			within++
			// Stamps are rounded to milliseconds, and a clock may be fast by a two-thousandth.
			span := s.from - first.asked
			allowed := float64(l.Burst) + l.Rate*(span+span/2000+time.Millisecond).Seconds()
			c.require(l.Rate == 0 || within <= allowed, bounds, "%v went within %v from %v on, under %v", within, span, first.asked, l)
		}
	}
}

// sawBegin notes a run's first activation.
func (c *cluster) sawBegin(r *run, asked time.Duration) {
	c.limits.stints = append(c.limits.stints, &stint{queue: r.queue, workflow: workflow, key: r.key, asked: asked, from: c.Now(), until: &r.livedUntil})
}

// noteEnding comes before anything that could end the run is sent.
func (c *cluster) noteEnding(r *run) {
	if r.livedUntil == 0 {
		r.livedUntil = c.Now()
	}
}
