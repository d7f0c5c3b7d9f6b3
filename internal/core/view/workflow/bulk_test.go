package workflow_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// bulk adds up the partitions' shares, as in "completed 7+1".
func (c *cluster) bulk(id string) string {
	c.t.Helper()
	sum := new(api.BulkInfo)
	for _, part := range c.partitions {
		reply, _ := part.machine.Query(wrap(&api.Query{Namespace: namespace, Slot: part.config.Slot, SlotEnd: part.config.SlotEnd}, &api.ListBulks{Id: id}))
		for _, share := range reply.GetListBulks().GetBulks() {
			sum.Treated, sum.Refused, sum.SlotsOver = sum.Treated+share.Treated, sum.Refused+share.Refused, sum.SlotsOver+share.SlotsOver
			sum.Status = max(sum.Status, share.Status)
		}
	}
	if sum.SlotsOver < api.Slots {
		sum.Status = min(sum.Status, api.BulkInfo_STATUS_RUNNING)
	}
	return fmt.Sprintf("%s %d+%d", []string{"absent", "running", "completed", "stopped"}[sum.Status], sum.Treated, sum.Refused)
}

// turns lets bulk actions work.
func (c *cluster) turns(n int) {
	for range n {
		c.settle()
		c.pass(10)
	}
	c.settle()
}

func (c *cluster) startTagged(n int, text string) {
	c.doMany(n, func(i int) proto.Message {
		return &api.Start{RunId: in(home, fmt.Sprintf("%03d", i)), Workflow: flow, Tags: tags(text)}
	})
}

func TestABulkSignalReachesEachMatchingRunOnce(t *testing.T) {
	t.Parallel()
	for _, filter := range []*api.ListRuns{{Tags: tags("shipper=acme")}, {Workflow: flow}, {Workflow: flow, IdPrefix: "{"}} {
		c := newCluster(t)
		c.startTagged(300, "shipper=acme")
		c.control(in(home, "000"), terminate)
		c.do(&api.Start{RunId: in(third, "far"), Workflow: flow, Tags: tags("shipper=acme")})
		c.do(&api.Start{RunId: in(home, "other"), Workflow: "other"})
		bulk := &api.Bulk{Id: "b", Filter: filter, Action: api.Bulk_ACTION_SIGNAL, Signal: "news", Payload: []byte("one"), PayloadDigest: []byte("d"), Rate: api.MaxRate}
		c.do(bulk)
		c.turns(1)
		c.do(&api.Start{RunId: in(home, "late"), Workflow: flow, Tags: tags("shipper=acme")})
		c.turns(5)
		bulk.Payload = []byte("encrypted anew")
		c.do(bulk)
		bulk.PayloadDigest = nil
		c.refused(c.tryEffect(bulk), api.Code_CODE_ALREADY_EXISTS)
		c.turns(5)
		want(t, "the action", c.bulk("b"), "completed 300+0")
		for id, signals := range map[string]int{in(home, "001"): 1, in(home, "299"): 1, in(third, "far"): 1, in(home, "other"): 0, in(home, "late"): 0} {
			want(t, "signals of "+id, len(c.describe(id).UnreadSignals), signals)
		}

		c.pass(retention)
		bulk.Filter = &api.ListRuns{Workflow: "other"}
		c.do(bulk)
		c.turns(3)
		want(t, "the next action with the id", c.bulk("b"), "completed 1+0")
		c.pass(2 * retention)
		want(t, "after its retention", c.bulk("b"), "absent 0+0")
	}
}

func TestABulkActionJudgesARunWhenItsTurnComes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startTagged(4, "paid=no")
	runs := c.worker(home, longLease).claim(4)
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Tags: tags("paid=no")}, Action: api.Bulk_ACTION_TERMINATE, Reason: "unpaid"})
	c.turns(1)
	runs[0].step("0", tagging(commit("pay"), "paid=yes"))
	runs[1].finish("")
	c.do(&api.Start{RunId: runs[2].id(), Workflow: flow, Tags: tags("paid=no"), IfRunning: api.IdPolicy_ID_POLICY_REPLACE})
	c.turns(3)
	want(t, "the action", c.bulk("b"), "completed 1+0")
	for i, status := range []api.RunStatus{running, completed, ready, terminated} {
		c.wantStatus(runs[i].id(), status)
	}
	want(t, "the reason", c.describe(runs[3].id()).Failure.Message, "unpaid")
}

func TestABulkActionKeepsToItsRateUntilItIsStopped(t *testing.T) {
	t.Parallel()
	for filter, rate := range map[*api.ListRuns]uint32{{IdPrefix: in(home, "")}: 50, {Workflow: flow}: 50 * partitionCount} {
		c := newCluster(t)
		c.startTagged(100, "")
		c.do(&api.Bulk{Id: "b", Filter: filter, Action: api.Bulk_ACTION_PAUSE, Rate: rate})
		c.turns(99)
		want(t, "within a second", c.bulk("b"), "running 50+0")
		c.do(&api.StopBulk{Id: "b"})
		c.turns(10)
		want(t, "after the stop", c.bulk("b"), "stopped 50+0")
		c.do(&api.Bulk{Id: "undo", Filter: &api.ListRuns{Status: paused}, Action: api.Bulk_ACTION_RESUME, Rate: api.MaxRate})
		c.turns(3)
		c.do(&api.StopBulk{Id: "undo"})
		c.turns(1)
		want(t, "a stop after the end", c.bulk("undo"), "completed 50+0")
		c.wantFound(&api.ListRuns{Status: paused}, "")
	}
}

func TestABulkActionCountsTheRunsThatRefuseIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startTagged(2, "")
	c.doMany(api.MaxUnreadSignals, func(int) proto.Message { return &api.Signal{RunId: in(home, "000"), Name: "old"} })
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Unfinished: true}, Action: api.Bulk_ACTION_SIGNAL, Signal: "news"})
	c.turns(3)
	want(t, "the action", c.bulk("b"), "completed 1+1")
}

func TestABulkActionWhoseLastRoundIsLostLeavesNoRows(t *testing.T) {
	t.Parallel()
	for _, lateByMs := range []int64{minute, 2 * retention} {
		c := newCluster(t)
		c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_CANCEL})
		c.settle()
		c.pass(10)
		for from := range partitionCount {
			c.carry(from, (from+1)%partitionCount)
		}
		c.acknowledge(c.unsent(home, site))
		c.pass(lateByMs)
		c.settle()
		c.pass(2 * retention)
		c.wantNoSearchRows()
	}
}

func TestABulkActionWhoseOrderIsLostReachesAllPartitions(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.do(&api.Start{RunId: in(third, "far"), Workflow: flow})
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_CANCEL})
	for range 3 {
		c.carry(home, site)
		c.pass(10)
		c.acknowledge(c.unsent(site, third))
	}
	c.turns(3)
	want(t, "the action", c.bulk("b"), "running 0+0")
	c.pass(minute)
	c.turns(3)
	want(t, "the action", c.bulk("b"), "completed 1+0")
	want(t, "canceled", c.describe(in(third, "far")).CancelRequested, true)
}

// The others' shares may expire before the first partition is recovered, or after.
func TestABulkActionWhoseEndTheFirstPartitionHasLostDoesNotBeginAgain(t *testing.T) {
	t.Parallel()
	for _, downMs := range []int64{0, 2 * retention} {
		for turnsKept := range 2 {
			c := newCluster(t)
			early, late := in(third, "early"), in(third, "late")
			c.do(&api.Start{RunId: early, Workflow: flow})
			c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_SIGNAL, Signal: "news"})
			c.settle()
			c.pass(10 * int64(turnsKept))
			recoverFirst := c.survivor(home)
			c.turns(3)
			want(t, "the action", c.bulk("b"), "completed 1+0")
			c.do(&api.Start{RunId: late, Workflow: flow})
			c.pass(downMs)
			recoverFirst()
			for _, ms := range []int64{0, minute, 2 * retention} {
				c.pass(ms)
				c.turns(3)
			}
			want(t, "signals of the early run", len(c.describe(early).UnreadSignals), 1)
			want(t, "signals of the late run", len(c.describe(late).UnreadSignals), 0)
			want(t, "after its retention", c.bulk("b"), "absent 0+0")
		}
	}
}

func TestABulkActionThatHasExpiredDoesNotBeginAgainUnderALongerRetention(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	early, late := in(third, "early"), in(third, "late")
	c.do(&api.Start{RunId: early, Workflow: flow})
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_SIGNAL, Signal: "news"})
	c.settle()
	recoverFirst := c.survivor(home)
	c.turns(3)
	c.do(&api.Start{RunId: late, Workflow: flow})
	c.pass(2 * retention)
	c.retain(10 * retention)
	recoverFirst()
	for range 3 {
		c.turns(3)
		c.pass(minute)
	}
	want(t, "signals of the early run", len(c.describe(early).UnreadSignals), 1)
	want(t, "signals of the late run", len(c.describe(late).UnreadSignals), 0)
	want(t, "the action", c.bulk("b"), "stopped 0+0")
}

func TestPartitionsTakeTurnsInASlowBulkAction(t *testing.T) {
	c := newCluster(t)
	for p := range c.partitions {
		c.do(startOf(in(p, "r")))
	}
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_TERMINATE, Rate: 1})
	c.turns(20)
	want(t, "after a fifth of a second", c.bulk("b"), "running 1+0")
	c.turns(400)
	want(t, "in the end", c.bulk("b"), fmt.Sprintf("completed %d+0", len(c.partitions)))
}
