package workflow_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// retain sets the retentions of runs and of idempotency keys in every partition.
func (c *cluster) retain(ms int64) {
	for p, part := range c.partitions {
		part.config = proto.CloneOf(part.config)
		part.config.LayoutVersion++
		part.config.Settings.RunRetentionMs, part.config.Settings.IdempotencyRetentionMs = ms, ms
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
