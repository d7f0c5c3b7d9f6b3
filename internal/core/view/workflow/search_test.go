package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// tags reads "shipper=acme lane=7".
func tags(text string) (all []*api.Tag) {
	for word := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(word, "=")
		all = append(all, &api.Tag{Name: name, Value: value})
	}
	return all
}

func tagging(cmd *api.Command, text string) *api.Command {
	for _, tag := range tags(text) {
		cmd.Step.Sent = append(cmd.Step.Sent, effects(tag)...)
	}
	return cmd
}

// pages asks the home partition in the shortest time slices.
func (c *cluster) pages(filter *api.ListRuns) (pages []*api.ListRunsResult) {
	c.t.Helper()
	for part, token := c.partitions[home], []byte(nil); len(pages) == 0 || len(token) > 0; token = pages[len(pages)-1].NextPage {
		list := proto.CloneOf(filter)
		list.Page = token
		q := wrap(&api.Query{Namespace: namespace, SlotEnd: part.config.SlotEnd}, list)
		var reply *api.Reply
		for draft := view.Draft(nil); reply == nil || draft != nil; {
			reply, _, draft = part.machine.Browse(q, draft, func() bool { return true })
		}
		pages = append(pages, c.ok(reply).GetListRuns())
	}
	return pages
}

// wantFound takes the runs' names in the home partition, and checks the count too.
func (c *cluster) wantFound(filter *api.ListRuns, names string) {
	c.t.Helper()
	var found []string
	for _, page := range c.pages(filter) {
		for _, run := range page.Runs {
			found = append(found, strings.TrimPrefix(run.RunId, in(home, "")))
		}
	}
	want(c.t, fmt.Sprint("found by ", filter), strings.Join(found, " "), names)
	counting, count := proto.CloneOf(filter), 0
	counting.CountOnly = true
	for _, page := range c.pages(counting) {
		count += int(page.Count)
	}
	want(c.t, fmt.Sprint("counted by ", filter), count, len(found))
}

// doMany logs one entry for the home partition.
func (c *cluster) doMany(n int, kind func(i int) proto.Message) {
	entry := new(viewpb.Entry)
	for i := range n {
		_, data := c.prepare(&api.Command{Effects: effects(kind(i))})
		entry.Commands = append(entry.Commands, data)
	}
	want(c.t, "commands applied", len(c.apply(home, entry).Commands), n)
}

func (c *cluster) wantNoSearchRows() {
	c.t.Helper()
	want(c.t, "rows left of searches", c.rows(state.SearchTables, state.SearchTables+0x10), 0)
}

func TestTagsFollowARunThroughItsLife(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	acme := &api.ListRuns{Tags: tags("shipper=acme")}
	c.do(&api.Start{RunId: in(home, "a"), Workflow: flow, Tags: tags("shipper=acme paid=no")})
	h := w.take()
	c.do(&api.Start{RunId: h.id(), Workflow: flow, Tags: tags("shipper=repeat")})
	c.wantFound(&api.ListRuns{Tags: tags("paid=no shipper=acme")}, "a")
	c.wantFound(&api.ListRuns{Tags: tags("shipper=acm")}, "")

	h.step("0", tagging(commit("pay", add(in(site, "k"))), "paid=yes lane=7"))
	c.wantFound(&api.ListRuns{Tags: tags("paid=yes")}, "")
	c.settle()
	c.wantFound(&api.ListRuns{Tags: tags("paid=yes lane=7 shipper=acme")}, "a")
	c.wantFound(&api.ListRuns{Tags: tags("paid=no")}, "")

	c.refused(h.try("1", tagging(commit("lose", &api.Put{Key: in(home, "k"), IfVersion: new(uint64(7))}), "lane=8")), api.Code_CODE_CONFLICT)
	c.wantFound(&api.ListRuns{Tags: tags("lane=8")}, "")
	h.step("1", tagging(commit("untag"), "lane="))
	h.continueAsNew("again")
	want(t, "tags", fmt.Sprint(c.describe(h.id()).Tags), fmt.Sprint(tags("paid=yes shipper=acme")))

	w.take().finish("done")
	c.advance(1)
	c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork")})
	c.wantFound(acme, "fork a")
	w.take().finish("done")
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE, Tags: tags("shipper=other")})
	c.wantFound(acme, "fork")
	w.take().finish("done")
	c.pass(2 * retention)
	c.wantNoSearchRows()
}

func TestAStepCannotGiveARunTooManyTags(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	h := c.worker(home, longLease).begin("a")
	all := ""
	for i := range api.MaxTags - 1 {
		all += fmt.Sprintf("t%d=x ", i)
	}
	h.step("0", tagging(commit("most"), all))
	c.refused(h.try("1", tagging(commit("more"), "y=1 z=1")), api.Code_CODE_TOO_LARGE)
	h.step("1.0/0", tagging(commit("one", add(in(site, "k"))), "y=1"))
	h.step("1.1/0", tagging(commit("other", add(in(site, "k"))), "z=1"))
	c.settle()
	want(t, "tags", len(c.describe(h.id()).Tags), api.MaxTags)
	letters := c.ask(&api.ListDead{Queue: api.UndeliveredQueue}).GetListDead().Jobs
	want(t, "dead letters", len(letters), 1)
	want(t, "their target", letters[0].Undelivered.Target, h.id())
}

func TestRunsAreFoundByWhatTheyWaitFor(t *testing.T) {
	t.Parallel()
	for _, tagged := range []string{"", "shipper=acme"} {
		c := newCluster(t)
		w := c.worker(home, longLease)
		begin := func(name string) *held {
			c.do(&api.Start{RunId: in(home, name), Workflow: flow, Tags: tags(tagged)})
			c.advance(20 * second)
			return w.take()
		}
		begin("unpaid").step("0", yielding(signalOr("paid", 30*minute)))
		begin("unsent").step("0", yielding(signalOr("sent", 30*minute)))
		begin("asleep").step("0", yielding(sleep(30*minute)))
		begin("retrying").step("0", yielding(retry("charge", 30*minute)))
		parent := begin("parent")
		parent.step("0", child(in(site, "kid")))
		parent.step("1", yielding(awaitChild(in(site, "kid"))))
		c.do(&api.Start{RunId: in(home, "later"), Workflow: flow, DelayMs: minute, Tags: tags(tagged)})
		c.do(&api.Limit{Scope: &api.LimitScope{Workflow: "narrow"}, Concurrency: 1})
		c.settle()
		for _, name := range []string{"first", "held"} {
			c.do(&api.Start{RunId: in(home, name), Workflow: "narrow", Tags: tags(tagged)})
			c.settle()
		}
		for kind, names := range map[api.WaitKind]string{
			api.WaitKind_WAIT_KIND_SIGNAL: "unsent unpaid", api.WaitKind_WAIT_KIND_TIMER: "later asleep", api.WaitKind_WAIT_KIND_CHILD: "parent",
			api.WaitKind_WAIT_KIND_RETRY: "retrying", api.WaitKind_WAIT_KIND_LIMIT: "held",
		} {
			c.wantFound(&api.ListRuns{Tags: tags(tagged), WaitingFor: kind}, names)
		}
		unpaid := &api.ListRuns{Tags: tags(tagged), AwaitedSignal: "paid"}
		c.wantFound(unpaid, "unpaid")
		c.signal(in(home, "unpaid"), "paid", "")
		c.wantFound(unpaid, "")
	}
}

func TestRunsOfTheLastFormatAreFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var old *held
	c.beforeTheRaise(func() {
		w := c.worker(home, longLease)
		w.begin("old/done").finish("")
		c.advance(minute)
		w.begin("old/unpaid").step("0", yielding(signalOr("paid", 30*minute)))
		c.advance(100)
		old = w.begin("old/held")
	})
	c.advance(100)
	w := c.worker(home, longLease)
	old.step("0", tagging(commit("tag"), "shipper=acme"))
	old.finish("")
	c.advance(minute)
	w.begin("new").step("0", yielding(signalOr("paid", 30*minute)))
	c.wantFound(&api.ListRuns{Workflow: flow}, "new old/held old/unpaid old/done")
	c.wantFound(&api.ListRuns{AwaitedSignal: "paid"}, "new old/unpaid")
	c.wantFound(&api.ListRuns{Status: completed}, "old/held old/done")
	c.wantFound(&api.ListRuns{IdPrefix: in(home, "old/"), Limit: 1}, "old/done old/held old/unpaid")
	c.wantFound(&api.ListRuns{Tags: tags("shipper=acme")}, "old/held")
}

func TestARunIsFoundForAsLongAsItIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.do(&api.Start{RunId: in(home, "long"), Workflow: flow})
	c.pass(3 * retention)
	c.wantFound(&api.ListRuns{Workflow: flow}, "long")
	c.worker(home, longLease).take().finish("")
	config := proto.CloneOf(c.partitions[home].config)
	config.LayoutVersion, config.Settings.RunRetentionMs = 2, 4*retention
	c.apply(home, &viewpb.Entry{Config: config})
	for range 3 {
		c.pass(retention + minute)
		c.wantFound(&api.ListRuns{Workflow: flow, Status: completed}, "long")
	}
	c.pass(2 * retention)
	c.wantFound(&api.ListRuns{Workflow: flow}, "")
	c.wantNoSearchRows()
}

func TestASearchPassesOverWhatItsIndexesRuleOut(t *testing.T) {
	t.Parallel()
	const entries, each = 200, 10
	c := newCluster(t)
	w := c.worker(home, longLease)
	w.begin("done").finish("")
	c.do(&api.Start{RunId: in(home, "unpaid"), Workflow: flow, Tags: tags("a=common z=rare")})
	w.take().step("0", yielding(signalOr("paid", 30*minute)))
	c.do(&api.Start{RunId: in(home, "invoice"), Workflow: "invoices", DelayMs: 30 * minute})
	for entry := range entries {
		c.advance(10)
		id := func(i int) string { return in(home, fmt.Sprint("b", entry*each+i)) }
		c.doMany(each, func(i int) proto.Message { return &api.Start{RunId: id(i), Workflow: flow, Tags: tags("a=common")} })
		c.doMany(each, func(i int) proto.Message { return &api.Control{RunId: id(i), Action: terminate} })
	}
	flush(t, c.partitions[home].store)
	for filter, names := range map[*api.ListRuns]string{
		{Workflow: "invoices"}: "invoice", {Workflow: "none"}: "", {Status: completed}: "done", {Status: failed}: "", {Status: waiting}: "invoice unpaid",
		{IdPrefix: in(home, "un")}: "unpaid", {AwaitedSignal: "paid"}: "unpaid", {Tags: tags("a=common z=rare")}: "unpaid",
		{Tags: tags("a=common"), AwaitedSignal: "paid"}: "unpaid",
	} {
		before := c.partitions[home].machine.Work()
		c.wantFound(filter, names)
		if rows := (c.partitions[home].machine.Work() - before) / api.RowWorkBytes; rows > entries*each/5 {
			t.Errorf("a list and a count by %v did the work of %d rows", filter, rows)
		}
	}
}

func TestASearchGetsThroughTheDeletedRowsOfSeveralTags(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	start := func(text string) func(int) proto.Message {
		return func(i int) proto.Message {
			return &api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: flow, Tags: tags(text), IfRunning: api.IdPolicy_ID_POLICY_REPLACE}
		}
	}
	c.do(start("a=1 b=1")(-1))
	for _, text := range []string{"a=1 b=1", ""} {
		c.advance(1)
		c.doMany(600, start(text))
		flush(t, c.partitions[home].store)
	}
	c.do(start("a=1 b=1")(-2))
	for _, order := range []string{"a=1 b=1", "b=1 a=1"} {
		c.wantFound(&api.ListRuns{Tags: tags(order)}, "-2 -1")
	}
}

func TestASearchThatNoIndexServesEndsItsPagesEarly(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.doMany(1000, func(i int) proto.Message { return &api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: flow} })
	c.do(&api.Start{RunId: in(home, "later"), Workflow: flow, DelayMs: minute})
	filter := &api.ListRuns{IdPrefix: in(home, ""), Status: waiting}
	c.wantFound(filter, "later")
	want(t, "the first page is empty", slices.IndexFunc(c.pages(filter), func(p *api.ListRunsResult) bool { return len(p.Runs) > 0 }) > 0, true)
}

func TestASearchFindsRunsOfFormat5BeforeAnyNewerEntry(t *testing.T) {
	c := newCluster(t)
	c.beforeTheRaise(func() { c.do(startOf(in(home, "old"))) })
	c.wantFound(&api.ListRuns{Workflow: flow}, "old")
}

func TestACountOfUnfinishedRunsByWorkflowOrStatusLoadsNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	c.do(&api.Start{RunId: in(home, "ended"), Workflow: flow})
	w.take().finish("done")
	c.do(&api.Start{RunId: in(home, "running"), Workflow: flow})
	w.take()
	const runs = 300
	c.doMany(runs, func(i int) proto.Message {
		return &api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: []string{flow, flow, "other"}[i%3]}
	})
	machine := c.partitions[home].machine
	for filter, count := range map[*api.ListRuns]uint64{
		{Unfinished: true}:                                       runs + 1,
		{Unfinished: true, Workflow: "other"}:                    runs / 3,
		{Status: api.RunStatus_RUN_STATUS_READY}:                 runs,
		{Status: api.RunStatus_RUN_STATUS_READY, Workflow: flow}: 2 * runs / 3,
		{Status: api.RunStatus_RUN_STATUS_WAITING}:               0,
	} {
		filter.CountOnly = true
		before := machine.Work()
		pages := c.pages(filter)
		want(t, fmt.Sprint("counted by ", filter), pages[0].Count, count)
		want(t, "it has read more than a few rows", machine.Work()-before > 4096, false)
	}
}
