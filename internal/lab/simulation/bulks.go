package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// From firstBulkSeed up to firstRaisingSeed, the load is bulk signals, which are slow enough for faults and splits to meet them.
const firstBulkSeed = 900_000_000

const (
	// bulkRuns are more than a turn of a bulk action finds, in each partition.
	bulkRuns = 600
	// Each of two users sends so many. A run's description names no more unread signals than that makes.
	bulksPerUser = 4
)

// bulkRecord has runs that no worker serves, so that each keeps all of its signals.
type bulkRecord struct {
	runs  []*idleRun
	bulks []*bulkSignal
}

type idleRun struct {
	id, shipper string
	// sent and started are when its start was first sent, and was answered.
	sent, started time.Duration
}

type bulkSignal struct {
	*api.Bulk
	// begun is when every partition was first seen to have it.
	sent, begun time.Duration
	outcome     *api.BulkInfo
}

func (c *cluster) playBulks() {
	record := new(bulkRecord)
	c.asAuditor(func(t *task) {
		for _, route := range c.routes {
			t.startIdleRuns(record, route, bulkRuns/len(c.routes))
		}
	})
	for _, id := range idsFrom(firstUserID, 2) {
		c.startClient(id).work(func(t *task) {
			for range bulksPerUser {
				t.signalInBulk(record)
			}
		})
	}
	n := newNemesis(c)
	for range maxSplits {
		n.After(n.upTo(30*time.Second), n.split)
	}
	n.strikeMany()
	c.runWhile(c.unfinished)
	c.runWhile(c.unwell)
	c.asAuditor(func(t *task) { t.auditBulks(record) })
	c.runWhile(c.uncompared)
}

func (t *task) startIdleRuns(record *bulkRecord, route string, n int) {
	cmd := new(api.Command)
	var runs []*idleRun
	for range n {
		r := &idleRun{id: within(route, fmt.Sprint("idle", t.c.next())), shipper: pick(t.c, []string{"a", "a", "a", "b"}), sent: t.c.Now()}
		start := &api.Start{RunId: r.id, Workflow: "idle", Tags: []*api.Tag{{Name: "shipper", Value: r.shipper}}}
		runs, cmd.Effects = append(runs, r), append(cmd.Effects, &api.Effect{Kind: &api.Effect_Start{Start: start}})
	}
	t.do(cmd)
	for _, r := range runs {
		r.started, record.runs = t.c.Now(), append(record.runs, r)
	}
}

func (t *task) signalInBulk(record *bulkRecord) {
	c, name := t.c, fmt.Sprint("news", len(record.bulks))
	filter := pick(c, []*api.ListRuns{{Workflow: "idle"}, {IdPrefix: "{"}, {Tags: []*api.Tag{{Name: "shipper", Value: "a"}}}})
	b := &bulkSignal{Bulk: &api.Bulk{Id: name, Filter: filter, Action: api.Bulk_ACTION_SIGNAL, Signal: name, Rate: 100}, sent: c.Now()}
	record.bulks = append(record.bulks, b)
	// A partition with few slots has so little of the rate that only a stop ends its share.
	stopAt, partitions := c.Now()+25*time.Second, len(c.layout.Partitions)
	if c.Chance(0.3) {
		stopAt = c.Now() + c.upTo(10*time.Second)
	}
	t.do(command(&api.Effect{Kind: &api.Effect_Bulk{Bulk: b.Bulk}}))
	for ; b.outcome.GetSlotsOver() < api.Slots; t.sleep(c.upTo(time.Second)) {
		if c.Now() > stopAt {
			t.do(&api.Command{Slot: pick(c, c.layout.DataPartitions()).Slot, Effects: []*api.Effect{{Kind: &api.Effect_StopBulk{StopBulk: &api.StopBulk{Id: name}}}}})
		}
		before := b.outcome.GetTreated()
		if b.outcome = t.describeBulk(name); b.begun == 0 && b.outcome.SlotsBegun == api.Slots {
			b.begun = c.Now()
			t.startIdleRuns(record, pick(c, c.routes), 2)
		}
		c.require(b.outcome.Treated >= before, bulksOnce, "%s has treated %d runs, after %d", name, b.outcome.Treated, before)
	}
	c.counts["splits during a bulk action"] += len(c.layout.Partitions) - partitions
	c.counts["bulk actions with "+b.outcome.Status.String()]++
}

func (t *task) describeBulk(id string) *api.BulkInfo {
	sum, q := new(api.BulkInfo), &api.Query{Namespace: namespace, Kind: &api.Query_ListBulks{ListBulks: &api.ListBulks{Id: id}}}
	call := func() *api.Call {
		q.SlotEnd = t.link.layout.Owner(q.Slot).SlotEnd
		return &api.Call{Slot: q.Slot, Query: api.Encode(q)}
	}
	for ; q.Slot < api.Slots; q.Slot = q.SlotEnd {
		for _, share := range t.heard(q, t.exchange(call, 0, math.MaxInt), nil).GetListBulks().GetBulks() {
			sum.Treated, sum.Status = sum.Treated+share.Treated, max(sum.Status, share.Status)
			sum.SlotsBegun, sum.SlotsOver = sum.SlotsBegun+share.SlotsBegun, sum.SlotsOver+share.SlotsOver
		}
	}
	return sum
}

func (t *task) auditBulks(record *bulkRecord) {
	c, reached := t.c, map[string]uint64{}
	for _, r := range record.runs {
		unread := t.ask(&api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: r.id}}}).GetRun().UnreadSignals
		c.require(len(slices.Compact(slices.Clone(unread))) == len(unread), bulksOnce, "%s has the signals %v", r.id, unread)
		for _, b := range record.bulks {
			matches := len(b.Filter.Tags) == 0 || b.Filter.Tags[0].Value == r.shipper
			if slices.Contains(unread, b.Signal) {
				reached[b.Id]++
				c.require(matches && r.sent < b.begun, bulksOnce, "%s has reached %+v", b.Id, r)
			} else {
				c.require(!matches || r.started > b.sent || b.outcome.Status == api.BulkInfo_STATUS_STOPPED, bulksOnce, "%s has missed %+v", b.Id, r)
			}
		}
	}
	for _, b := range record.bulks {
		c.require(reached[b.Id] == b.outcome.Treated, bulksOnce, "%s has reached %d runs, and ended as %v", b.Id, reached[b.Id], b.outcome)
	}
}
