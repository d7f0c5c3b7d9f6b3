package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/internal/core/view/workflow"
)

func (c *cluster) signalRows() int { return c.rows(workflow.Runs+2, workflow.Runs+3) }

func TestALoneSignalHasNoRowUntilAnotherComes(t *testing.T) {
	c, _, h := story(t)
	c.send(keyed(h.id(), "first"))
	want(t, "rows of one signal", c.signalRows(), 0)
	want(t, "its repeat", c.send(keyed(h.id(), "first")), "duplicate")
	want(t, "unread", strings.Join(c.describe(h.id()).UnreadSignals, " "), "s")
	c.send(keyed(h.id(), "second"))
	want(t, "rows of two", c.signalRows(), 2)
	want(t, "the order", h.read("0")+" "+h.read("1"), "first second")

	c.send(keyed(h.id(), "third"))
	want(t, "a wait for another name", h.step("2", signalOr("other", minute)).Event, nil)
	c.signal(h.id(), "other", "")
	want(t, "the next", h.read("3"), "third")
	want(t, "unread at the end", len(c.describe(h.id()).UnreadSignals)+c.signalRows(), 0)

	c.signal(h.id(), "s", strings.Repeat("x", 1000))
	want(t, "rows of a large one", c.signalRows(), 1)
}

func TestALoneSignalThatIsNeverReadBecomesADeadLetter(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			h.step("0", call("begin", ""))
			c.send(keyed(h.id(), "lone"))
			end(h)
			c.wantUndelivered(doubtIf(name == "terminated", "order") + "unread:signal=lone")
			want(t, "rows", c.signalRows(), 0)
		})
	}
}

func TestALoneSignalOutlastsContinueAsNew(t *testing.T) {
	c, w, h := story(t)
	c.send(keyed(h.id(), "lone"))
	h.continueAsNew("again")
	want(t, "signal", w.take().read("0"), "lone")
}

func TestASignalOfFormat12KeepsItsRowAndItsTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	newest := c.at.Format
	c.at.Format = 12
	h := c.worker(home, longLease).begin("b1")
	c.send(keyed(h.id(), "old"))
	want(t, "rows", c.signalRows(), 1)
	c.at.Format = newest
	c.send(keyed(h.id(), "new"))
	want(t, "the order", h.read("0")+" "+h.read("1"), "old new")
}
