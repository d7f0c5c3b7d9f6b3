package simulation

import (
	"flag"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
)

var heavySeeds = flag.Int("heavy-seeds", 2, "how many seeds TestSeedsWithLargeValuesAndTrees plays")

// The usual load never uses up an entry's budget. This one does, with the real limits, under the same faults and checks.
// The views check the work of each entry themselves, and panic here if it is over the budget.
func TestSeedsWithLargeValuesAndTrees(t *testing.T) {
	eachSeed(*heavySeeds, func(seed uint64) bool {
		if out, err := runApart(t, "TestHeavySeed", seed); err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, out)
		}
		return true
	})
}

// TestHeavySeed plays one such seed in this process.
func TestHeavySeed(t *testing.T) {
	cryptotest.SetGlobalRandom(t, *seed)
	w := newWorld(*seed)
	shape := drawShape(w)
	shape.flushBytes = 32 << 20 // A repeatable store never compacts, so large rows must not each cause a flush.
	c := newCluster(w, shape, io.Discard)
	if err := c.play(c.playHeavy); err != nil {
		t.Fatal(err)
	}
	t.Log(c.counts["costly commands"], "costly commands,", c.counts["runs"], "runs,", c.counts["faults"], "faults")
}

func (c *cluster) playHeavy() {
	c.runWhile(c.unwell)
	large := largeKeys{}
	c.asAuditor(func(t *task) {
		for _, route := range c.routes {
			t.do(command(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: largeKey(route), Value: make([]byte, api.MaxValueBytes)}}}))
			large[route] = t.ask(&api.Query{Kind: get(largeKey(route))}).GetKey().Version
		}
	})
	c.startLoad()
	user, tally := c.clients[firstUserID], map[string]int{}
	user.repeat(300*time.Millisecond, func(t *task) { t.sendCostlyCommands(large, tally) })
	user.repeat(300*time.Millisecond, func(t *task) { t.startCostlyRun(large) })
	user.work(func(t *task) { t.cancelTree(1, 40) })
	user.work(func(t *task) { t.cancelTree(20, 2) })
	newNemesis(c).strikeMany()
	c.windDown()
	c.audit()
	c.asAuditor(func(t *task) {
		for _, key := range sortedKeys(tally) {
			count := numberOf(t.ask(&api.Query{Kind: get(key)}).GetKey())
			c.require(count == tally[key], requestsOnce, "%d costly commands have counted on %s, and it is at %d", tally[key], key, count)
		}
	})
}

func largeKey(route string) string { return within(route, "large") }

// largeKeys has the version of each route's large key.
type largeKeys map[string]uint64

// reads are conditions that always hold, and each cost 1 MiB of work.
func (large largeKeys) reads(route string, n int) []*api.Condition {
	return slices.Repeat([]*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: largeKey(route), Version: new(large[route])}}}}, n)
}

// sendCostlyCommands sends more at once than one entry has a budget for.
func (t *task) sendCostlyCommands(large largeKeys, tally map[string]int) {
	route := pick(t.c, t.c.routes)
	for range 4 {
		t.work(func(t *task) {
			key := within(route, "costly")
			cmd := command(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: key, Delta: 1}}})
			cmd.Conditions = large.reads(route, 1+t.c.Rand.IntN(30))
			t.do(cmd)
			tally[key]++
			t.c.counts["costly commands"]++
		})
	}
}

// startCostlyRun starts a run whose steps do so much work that the effects which they send are left to later entries.
// Two of them go out side by side, and are then too much for one entry of their site.
func (t *task) startCostlyRun(large largeKeys) {
	c := t.c
	r := c.newRun(pick(c, c.routes))
	costly := func(site string, reads int) *step {
		s := c.reserveAt(site)
		s.alsoReads = large.reads(site, reads)
		return s
	}
	site := pick(c, c.routes)
	r.steps = []*step{costly(pick(c, c.routes), 5), {kind: inParallel, arms: []*step{costly(site, 20), costly(site, 20)}}}
	t.do(command(r.start()))
	r.started = true
}

// cancelTree grows a tree of runs whose leaves sleep for longer than the simulation lasts, and then cancels its root.
// So the cluster gets its work done only if the cancel reaches every run.
func (t *task) cancelTree(width, depth int) {
	c, route := t.c, pick(t.c, t.c.routes)
	var lastSteps []*step // the waits and the sleeps
	var plan func(depth int) *run
	plan = func(depth int) *run {
		r := c.newRun(route)
		if depth == 0 {
			r.steps = []*step{{kind: sleep, delay: 1000 * time.Hour}}
			lastSteps = append(lastSteps, r.steps[0])
			return r
		}
		waits := &step{kind: inParallel}
		for range width {
			child := plan(depth - 1)
			r.steps = append(r.steps, &step{kind: startChild, child: child})
			waits.arms = append(waits.arms, &step{kind: awaitChild, child: child})
		}
		r.steps, lastSteps = append(r.steps, waits), append(lastSteps, waits.arms...)
		return r
	}
	root := plan(depth)
	t.do(command(root.start()))
	root.started = true
	for slices.ContainsFunc(lastSteps, func(s *step) bool { return s.began == 0 }) {
		t.sleep(100 * time.Millisecond)
	}
	t.sleep(time.Second)
	for _, reached := range root.tree() {
		reached.canceled = true
	}
	// Every run keeps the reason, so with this one the wide tree is too much for one command.
	cancel := &api.Control{RunId: root.id, Action: api.Control_ACTION_CANCEL, Reason: strings.Repeat("r", api.MaxTextBytes)}
	t.do(command(&api.Effect{Kind: &api.Effect_Control{Control: cancel}}))
}
