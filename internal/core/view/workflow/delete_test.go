package workflow_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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
	first := c.ask(&api.ListBulks{Id: "d"}).GetListBulks().Bulks[0]
	bulk.BegunAtMs, bulk.BegunDigest = first.CreatedAtMs, first.Digest
	c.ok(c.try(&api.Command{Slot: c.partitions[third].config.Slot, Effects: effects(bulk)}))
	for range 4 {
		c.advance(10)
		c.apply(third, new(viewpb.Entry))
	}
	c.wantGone(id, "")
	c.turns(8)
	want(t, "once the order has come too", c.bulk("d"), "completed 1+0")
}

func TestAPartitionTakesNoOtherFilterThanTheFirstHas(t *testing.T) {
	t.Parallel()
	c, id := newCluster(t), in(third, "b")
	c.do(startOf(id))
	c.control(id, terminate)
	c.do(deletion("d", &api.ListRuns{Workflow: "another"}))
	first, other := c.ask(&api.ListBulks{Id: "d"}).GetListBulks().Bulks[0], deletion("d", &api.ListRuns{Workflow: flow})
	other.BegunAtMs = first.CreatedAtMs
	c.ok(c.try(&api.Command{Slot: c.partitions[third].config.Slot, Effects: effects(other)}))
	other.BegunDigest = first.Digest
	c.refused(c.try(&api.Command{Slot: c.partitions[third].config.Slot, Effects: effects(other)}), api.Code_CODE_ALREADY_EXISTS)
	c.turns(8)
	want(t, "the deletion", c.bulk("d"), "completed 0+0")
}

func TestADeletionCountsARunThatIsBeingReplaced(t *testing.T) {
	for _, filter := range []*api.ListRuns{{Workflow: flow}, {Tags: tags("shipper=acme")}} {
		c := newCluster(t)
		c.do(&api.Start{RunId: in(home, "b"), Workflow: flow, Tags: tags("shipper=acme")})
		h := c.worker(home, longLease).take()
		uid := c.describe(h.id()).Uid
		h.step("0", commit("remote", add(in(site, "n"))))
		c.do(&api.Start{RunId: h.id(), Workflow: "other", IfRunning: replace})
		c.do(deletion("early", filter))
		for range 8 {
			c.advance(10)
			c.apply(home, new(viewpb.Entry))
		}
		c.turns(8)
		want(t, "while its step is out", c.bulk("early"), "completed 0+1")
		c.outlastStrayCalls()
		want(t, "while it may owe a compensation", c.delete("owing", filter), "completed 0+1")
		filter.OwesCompensation = true
		want(t, "afterwards", c.delete("late", filter), "completed 1+0")
		c.wantGone(h.id(), uid)
		want(t, "rows in the index", c.rows(workflow.Replaced, workflow.Replaced+1), 0)
	}
}

// replaceMany leaves so many replaced runs with the tags.
func (c *cluster) replaceMany(n int, id, text string) {
	c.doMany(n+1, func(int) proto.Message {
		return &api.Start{RunId: in(home, id), Workflow: flow, Tags: tags(text), IfRunning: replace}
	})
}

func TestADeletionByATagReadsNoOtherReplacedRuns(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.replaceMany(12*state.StepRows, "a", "shipper=globex")
	c.replaceMany(3, "b", "shipper=acme")
	want(t, "within eight turns", c.delete("d", &api.ListRuns{Tags: tags("shipper=acme")}), "completed 3+1")
}

func TestADeletionFindsTheRunsThatWereReplacedBeforeTheRaise(t *testing.T) {
	t.Parallel()
	const others = 12 * state.StepRows
	for _, waits := range []bool{false, true} {
		c := newCluster(t)
		newest := c.at.Format
		c.at.Format = 12
		c.replaceMany(others, "a", "shipper=globex")
		c.replaceMany(3, "b", "shipper=acme")
		want(t, "rows in the index of format 12", c.rows(workflow.Replaced, workflow.Replaced+1), 0)
		if c.at.Format = newest; waits {
			c.turns(20)
			want(t, "rows in the index", c.rows(workflow.Replaced, workflow.Replaced+1), others+3)
		}
		c.do(deletion("d", &api.ListRuns{Tags: tags("shipper=acme")}))
		for range 4 { // These are too few entries to index all.
			c.advance(10)
			c.apply(home, new(viewpb.Entry))
		}
		c.turns(20)
		want(t, "the action", c.bulk("d"), "completed 3+1")
		c.pass(retention + 1)
		want(t, "rows after the retention", c.rows(workflow.Replaced, workflow.Replaced+1), 0)
	}
}

func TestALateFollowerIsToldThatTheForkWhichStoodInIsGone(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		fork := c.forkChild(c.startAndTake(parent, "0", id))
		fork.finish("paid")
		c.pass(minute)
		want(c.t, "the action", c.delete("d", &api.ListRuns{Status: completed}), "completed 1+0")
		c.do(startOf(in(third, "late")))
		late, cmd := c.takeAt(in(third, "late")), child(id)
		cmd.Step.Sent[0].GetStart().IfEnded = useExisting
		late.step("0", cmd)
		late.step("1", yielding(awaitChild(id)))
		c.settle()
		c.wantHistory(late.id(), "0:child 1:await!refused")
	})
}

func TestARunThatIsStartedAgainAfterADeletionTakesThePlaceOfItsTwin(t *testing.T) {
	c, _, parent := story(t)
	id, recoverHome := in(site, "child"), c.survivor(home)
	start := child(id)
	start.Step.Sent[0].GetStart().Tags = tags("shipper=acme")
	parent.step("0", proto.CloneOf(start))
	c.settle()
	uid := c.describe(id).Uid
	c.do(&api.Start{RunId: id, Workflow: "other", IfRunning: replace})
	c.control(id, terminate)
	want(t, "the later run", c.delete("d", &api.ListRuns{Workflow: "other"}), "completed 1+0")

	recoverHome()
	c.pass(longLease)
	c.takeAt(parent.id()).step("0", start)
	c.settle()
	want(t, "the uid", c.describe(id).Uid, uid)
	c.do(replacing(id, ""))
	want(t, "replaced runs", c.rows(workflow.PastRuns, workflow.PastRuns+1), 1)
	want(t, "rows in the index", c.rows(workflow.Replaced, workflow.Replaced+1), 1)
}

func TestADeletionSparesARunWhoseForkHasItsPlaceInAScope(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
		kid := c.startAndTake(parent, "0", id)
		kid.step("0", call("reserve", ""))
		grandchild := c.startAndTake(kid, "1", in(third, "grandchild"))
		kid.fail()
		parent.step("1", refund())
		c.forkInFormat13(&api.Fork{RunId: id, NewRunId: id + "f", FromStep: 1})
		c.settle()
		failed := &api.ListRuns{IdPrefix: id, Status: api.RunStatus_RUN_STATUS_FAILED}
		want(c.t, "while its child lives", c.delete("early", failed), "completed 0+1")
		grandchild.fail()
		c.settle()
		want(c.t, "afterwards", c.delete("late", failed), "completed 1+0")
	})
}

func TestATimeThatAClientMakesUpHoldsUpNoOtherDeletion(t *testing.T) {
	t.Parallel()
	for _, aheadMs := range []int64{minute, 1000 * 365 * 24 * 60 * minute} {
		c, id := newCluster(t), in(third, "b")
		bring := func(bulk *api.Bulk, begunAtMs int64) {
			bulk.BegunAtMs, bulk.BegunDigest = begunAtMs, workflow.DigestOf(bulk, begunAtMs)
			c.ok(c.try(&api.Command{Slot: c.partitions[third].config.Slot, Effects: effects(bulk)}))
		}
		c.retain(1000)
		bring(deletion("made-up", &api.ListRuns{Workflow: "none"}), c.at.Now+aheadMs)
		for range 8 {
			c.pass(minute)
			c.settle()
		}
		c.retain(60 * minute)
		c.do(startOf(id))
		c.control(id, terminate)
		bring(deletion("d", &api.ListRuns{Workflow: flow}), c.at.Now)
		for range 4 {
			c.advance(10)
			c.apply(third, new(viewpb.Entry))
		}
		c.wantGone(id, "")
	}
}
