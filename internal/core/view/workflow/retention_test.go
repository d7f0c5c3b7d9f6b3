package workflow_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// retain sets the retentions of runs and of idempotency keys in every partition.
func (c *cluster) retain(ms int64) { c.retainApart(ms, ms) }

func (c *cluster) retainApart(runsMs, keysMs int64) {
	for p, part := range c.partitions {
		part.config = proto.CloneOf(part.config)
		part.config.LayoutVersion++
		part.config.Settings.RunRetentionMs, part.config.Settings.IdempotencyRetentionMs = runsMs, keysMs
		c.apply(p, &viewpb.Entry{Config: part.config})
	}
}

func TestARaisedRetentionHoldsForRunsAndKeysThatAreThere(t *testing.T) {
	c := newCluster(t)
	c.retain(retention)
	w := c.worker(home, longLease)
	w.begin("completed").finish("")
	c.control(w.begin("terminated").id(), terminate)
	w.begin("replaced").finish("")
	past := c.describe(in(home, "replaced")).Uid
	c.do(&api.Start{RunId: in(home, "replaced"), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE})
	w.take().finish("")
	c.do(&api.Signal{RunId: in(home, "unstarted"), Name: "s", Payload: []byte("early"), BeforeStart: true})
	addOnce := func() string {
		c.ok(c.try(&api.Command{IdempotencyKey: "k", Effects: effects(add(in(home, "n")))}))
		return c.value(in(home, "n"))
	}
	addOnce()
	once := api.OncePrefix + in(home, "k")
	c.do(&api.Put{Key: once, Value: []byte("used"), TtlMs: retention})
	wantRuns := func(code api.Code) {
		t.Helper()
		for _, q := range []*api.DescribeRun{
			{RunId: in(home, "completed")}, {RunId: in(home, "terminated")}, {RunId: in(home, "replaced")}, {RunId: in(home, "replaced"), Uid: past},
		} {
			want(t, "the error about "+q.String(), c.ask(q).Error.GetCode(), code)
		}
	}

	// The second raise comes after the chores have been put off once.
	c.pass(retention)
	c.retain(2 * retention)
	c.pass(retention)
	c.retain(3 * retention)
	c.pass(retention)
	wantRuns(api.Code_CODE_UNSPECIFIED)
	c.wantUndelivered("")
	want(t, "the sum after a repeat", addOnce(), "1")
	want(t, "the key of a transaction", c.value(once), "used")

	c.pass(1)
	wantRuns(api.Code_CODE_NOT_FOUND)
	c.wantUndelivered("never_started:signal=early")
	want(t, "the sum after a repeat that is too late", addOnce(), "2")
	want(t, "the key of a transaction", c.value(once), "")
	c.wantNoRows()
}

func TestARunThatWasKeptForLongerCanBeReplaced(t *testing.T) {
	c, _, h := story(t)
	h.finish("")
	c.retain(2 * retention)
	c.pass(retention + 1)
	c.wantStatus(h.id(), completed)
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE})
	c.pass(2 * retention)
	c.wantStatus(h.id(), ready)
}

func TestARunIsKeptForARetentionThatWasCutAndThenRaised(t *testing.T) {
	c, _, h := story(t)
	h.finish("")
	c.retain(second)
	c.retain(2 * retention)
	c.pass(2 * retention)
	c.wantStatus(h.id(), completed)
	c.pass(1)
	c.wantNoRows()
}

func TestARaisedRetentionStillHoldsAfterItWasLoweredAgain(t *testing.T) {
	c, _, h := story(t)
	c.retain(retention)
	c.pass(second)
	h.finish("")
	addOnce := func(key string) string {
		c.ok(c.try(&api.Command{IdempotencyKey: key, Effects: effects(add(in(home, key)))}))
		return c.value(in(home, key))
	}
	addOnce("early")
	for ms := 20 * retention; ms >= retention; ms -= retention { // more lowerings than the head keeps apart
		c.retain(ms)
		c.pass(1)
	}
	addOnce("late")
	c.pass(19 * retention)
	c.wantStatus(h.id(), completed)
	want(t, "the sum under the earlier key", addOnce("early"), "1")
	want(t, "the sum under the later key", addOnce("late"), "2")
	c.pass(day + 2*retention) // The default of a day was lowered first, and stands for those after it.
	want(t, "the sum after the longest retention", addOnce("early"), "2")
	c.wantNoRows()
}

func TestABulkActionIsKeptForARaisedRetention(t *testing.T) {
	for _, endedIn := range []uint32{9, format.Newest} {
		c := newCluster(t)
		h := c.worker(home, longLease).begin("account")
		credit := func() int {
			c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_SIGNAL, Signal: "credit"})
			c.turns(5)
			return len(c.describe(h.id()).UnreadSignals)
		}
		c.at.Format = endedIn
		credit()
		c.at.Format = format.Newest
		c.retain(10 * retention)
		c.pass(9 * retention)
		want(t, "the signals after a repeat", credit(), 1)
		c.pass(3 * retention)
		want(t, "the signals after the retention", credit(), 2)
	}
}
