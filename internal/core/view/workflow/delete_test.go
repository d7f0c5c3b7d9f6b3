package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
)

func deletion(id string, filter *api.ListRuns) *api.Bulk {
	return &api.Bulk{Id: id, Filter: filter, Action: api.Bulk_ACTION_DELETE, Rate: api.MaxRate}
}

// delete gives the outcome of a whole deletion.
func (c *cluster) delete(id string, filter *api.ListRuns) string {
	c.do(deletion(id, filter))
	c.turns(8)
	return c.bulk(id)
}

func (c *cluster) wantGone(id, uid string) {
	c.t.Helper()
	c.refused(c.ask(&api.DescribeRun{RunId: id, Uid: uid}), api.Code_CODE_NOT_FOUND)
}

func TestADeletionLeavesNoRowOfARun(t *testing.T) {
	for name, input := range map[string]string{"short": "a", "long": strings.Repeat("a", 5000)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, id := newCluster(t), in(home, "b")
			w := c.worker(home, longLease)
			for range 3 {
				c.do(&api.Start{RunId: id, Workflow: flow, Input: []byte(input), IfEnded: replace})
				h := w.take()
				h.step("0", call("charge", input))
				h.finish(input)
			}
			chores := c.rows(state.Chores, state.Chores+1)
			c.do(deletion("d", &api.ListRuns{Workflow: flow}))
			c.turns(8)
			want(t, "the action", c.bulk("d"), "completed 3+0")
			want(t, "runs and chunks", c.rows(workflow.Runs, workflow.Children)+c.rows(workflow.PastRuns, workflow.PastRuns+1), 0)
			want(t, "chores, with those of the action", c.rows(state.Chores, state.Chores+1), chores-3+partitionCount)
			c.wantFound(&api.ListRuns{Workflow: flow}, "")
		})
	}
}

func TestTheNextRunWithAnIDOutlivesTheRetentionOfADeletedOne(t *testing.T) {
	c, w, h := story(t)
	h.finish("")
	want(t, "the action", c.delete("d", &api.ListRuns{Workflow: flow}), "completed 1+0")
	c.wantGone(h.id(), "")
	c.do(startOf(h.id()))
	w.giveUp()
	c.pass(2 * retention)
	c.wantStatus(h.id(), ready)
}

func TestADeletionJudgesEachRunOfAnIDByItself(t *testing.T) {
	t.Parallel()
	c, id := newCluster(t), in(home, "b")
	var uids []string
	for _, shipper := range []string{"acme", "globex", "acme"} {
		c.do(&api.Start{RunId: id, Workflow: flow, Tags: tags("shipper=" + shipper), IfRunning: replace})
		uids = append(uids, c.describe(id).Uid)
	}
	want(t, "the action", c.delete("d", &api.ListRuns{Tags: tags("shipper=acme")}), "completed 1+1")
	c.wantGone(id, uids[0])
	c.ok(c.ask(&api.DescribeRun{RunId: id, Uid: uids[1]}))
	c.wantStatus(id, ready)
}

func TestADeletionOfReplacedRunsKeepsToItsRate(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for range 301 {
		c.do(replacing(in(home, "b"), ""))
	}
	slow := deletion("slow", &api.ListRuns{IdPrefix: in(home, ""), Status: terminated})
	slow.Rate = 50
	c.do(slow)
	c.turns(99)
	c.do(&api.StopBulk{Id: "slow"})
	c.turns(2)
	want(t, "within a second", c.bulk("slow"), "stopped 50+0")
	want(t, "the rest", c.delete("rest", &api.ListRuns{Status: terminated}), "completed 250+0")
}

func TestADeletionSparesARunThatAScopeNeeds(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		grandchild := c.startAndTake(kid, "0", in(third, "grandchild"))
		kid.fail()
		parent.step("1", refund())
		want(c.t, "while its child lives", c.delete("early", &api.ListRuns{IdPrefix: id}), "completed 0+1")
		c.wantAwaitedChildren(parent.id(), id)
		grandchild.fail()
		c.wantAwaitedChildren(parent.id())
		want(c.t, "afterwards", c.delete("late", &api.ListRuns{IdPrefix: id}), "completed 1+0")
	})
}

func TestADeletionSparesTheSourceOfAForkThatStandsIn(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		parent.step("1", yielding(awaitChild(id)))
		fork := c.forkChild(kid)
		want(c.t, "while the fork lives", c.delete("early", &api.ListRuns{Status: terminated}), "completed 0+1")
		fork.finish("paid")
		c.pass(minute)
		want(c.t, "afterwards", c.delete("late", &api.ListRuns{Status: terminated}), "completed 1+0")
		c.wantHistory(parent.id(), "0:child 1:await=paid")
	})
}

func TestADeletionSparesARunWhoseCallMayStillAct(t *testing.T) {
	c, _, h := story(t)
	h.step("0", opening("charge"))
	c.control(h.id(), terminate)
	want(t, "at once", c.delete("early", &api.ListRuns{Workflow: flow}), "completed 0+1")
	c.pass(21_000)
	want(t, "after the call", c.delete("late", &api.ListRuns{Workflow: flow}), "completed 1+0")
}

func TestADeletionTakesARunThatOwesACompensationOnlyIfItAsksForThose(t *testing.T) {
	c, _, h := story(t)
	h.step("0", call("charge", ""))
	h.step("1", yielding(compensating(retry("refund", minute))))
	c.control(h.id(), terminate)
	want(t, "by its workflow", c.delete("all", &api.ListRuns{Workflow: flow}), "completed 0+1")
	want(t, "by its debt", c.delete("owing", &api.ListRuns{OwesCompensation: true}), "completed 1+0")
	want(t, "letters", len(c.lettersAtHome()), 1)
}

func TestADeletionNeedsNoMessageBetweenPartitions(t *testing.T) {
	t.Parallel()
	c, id := newCluster(t), in(third, "b")
	c.do(startOf(id))
	c.control(id, terminate)
	bulk := deletion("d", &api.ListRuns{Workflow: flow})
	c.do(bulk)
	bulk.BegunAtMs = c.ask(&api.ListBulks{Id: "d"}).GetListBulks().Bulks[0].CreatedAtMs
	c.ok(c.try(&api.Command{Slot: c.partitions[third].config.Slot, Effects: effects(bulk)}))
	for range 4 {
		c.advance(10)
		c.apply(third, new(viewpb.Entry))
	}
	c.wantGone(id, "")
	c.turns(8)
	want(t, "once the order has come too", c.bulk("d"), "completed 1+0")
}
