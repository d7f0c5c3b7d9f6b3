package fuzz

import (
	"encoding/binary"
	"fmt"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// checkRows compares a partition's indexes and counts with its rows. quiet says that no message is on its way.
func (w *trial) checkRows(p *partition, quiet bool) {
	onAgenda, lined := w.checkAgendas(p), w.checkLines(p)
	take := func(base string, ticket []byte) {
		if len(ticket) > 0 {
			if lined[itemOf(base, ticket)]--; lined[itemOf(base, ticket)] < 0 {
				w.fail("ticket", "the ticket %x of a %s has no item (sweeping: %v)", ticket, base, p.machine.Sweeping())
			}
		}
	}
	live := map[string]uint64{}
	for _, r := range p.Runs() {
		take("run", r.Ticket)
		w.checkRun(r, onAgenda, quiet)
	}
	for _, r := range p.listedRuns() {
		if r.Live() {
			live[r.Workflow]++
		}
	}
	p.Each("held", func(k state.Key, _ []byte) {
		parts := k.Parts()
		if lease, id := parts.Uint(), parts.Name(); w.Run(id).Lease != lease {
			w.fail("held", "%s is not held by %d", id, lease)
		}
	})
	jobs := map[string]map[viewpb.JobRow_State]uint64{"x": {}, "y": {}, api.UndeliveredQueue: {}}
	for _, j := range p.Jobs() {
		base := "job"
		if j.Recalled {
			base = "recalled-job"
		}
		take(base, j.Ticket)
		take(base, j.RouteTicket)
		jobs[j.Queue][j.State]++
		if (j.State == viewpb.JobRow_STATE_DELAYED || j.State == viewpb.JobRow_STATE_LEASED) && !onAgenda(j.DueMs, j.Key) {
			w.fail("job", "not on the agenda: %v", j.State)
		}
	}
	for name, n := range lined {
		if n != 0 && !strings.HasPrefix(name, "gate") {
			w.fail("ticket", "an item has no owner")
		}
	}
	w.checkMailboxes(p)
	w.checkSearch(p)
	w.checkReaders(p)
	if !p.machine.Sweeping() {
		w.checkCounts(p, jobs, live)
	}
}

// checkMailboxes demands that a run, or the agenda, will come to each signal.
func (w *trial) checkMailboxes(p *partition) {
	known := map[uint64]bool{}
	for _, r := range p.Runs() {
		known[r.Signals.GetNumber()], known[r.SignalsWithStart.GetNumber()], known[r.TakenUpdates.GetNumber()] = true, true, true
	}
	p.Each("closed-mailboxes", func(k state.Key, _ []byte) { parts := k.Parts(); known[parts.Uint()] = true })
	p.Each("signals", func(k state.Key, _ []byte) {
		if parts := k.Parts(); !known[parts.Uint()] {
			w.fail("mailbox", "the signal %q lies in none", k)
		}
	})
}

func (w *trial) checkAgendas(p *partition) (onAgenda func(at int64, row state.Key) bool) {
	head := p.Head()
	agenda := map[string]int{}
	for _, table := range []string{"deadlines", "chores", "local-chores", "lease-ends"} {
		p.Each(table, func(k state.Key, _ []byte) {
			at, row, from := int64(binary.BigEndian.Uint64(k[1:])), k[9:], head.ChoresFromMs
			switch table {
			case "local-chores":
				from = head.LocalChoresFromMs
			case "lease-ends":
				from = head.LeaseEndsFromMs
			case "deadlines":
				row, from = k[17:], head.DeadlinesFromMs
				for _, late := range head.LateFlows {
					if late.Flow == binary.BigEndian.Uint64(k[9:]) {
						if at < late.FromMs {
							w.fail("agenda", "a row lies before its late flow")
						} else if at <= head.NowMs {
							from = late.FromMs
						}
					}
				}
			}
			if at < from {
				w.fail("agenda", "a row of table %x lies before its scan", row[0])
			}
			agenda[fmt.Sprint(at, string(row))]++
		})
	}
	return func(at int64, row state.Key) bool { return agenda[fmt.Sprint(at, string(row))] > 0 }
}

// checkLines counts the items of all lines, by itemOf.
func (w *trial) checkLines(p *partition) map[string]int {
	lined, counts := map[string]int{}, map[string]uint64{}
	for _, base := range []string{"job", "recalled-job", "run", "gate"} {
		p.Each(base+"-tickets", func(k state.Key, _ []byte) {
			parts := k.Parts()
			counts[fmt.Sprint(base, parts.Name(), "/", parts.Name(), parts[0])]++
			lined[itemOf(base, k[len(k)-19:])]++
		})
		p.Each(base+"-lines", func(k state.Key, v []byte) {
			for len(v) > 0 {
				var n [8]uint64
				for i := range n {
					x, size := binary.Uvarint(v)
					n[i], v = x, v[size:]
				}
				parts := k.Parts()
				name := fmt.Sprint(base, parts.Name(), "/", parts.Name(), byte(n[0]))
				if counts[name] != n[1] && !p.machine.Sweeping() {
					w.fail("line", "%s counts %d and has %d", name, n[1], counts[name])
				}
				delete(counts, name)
			}
		})
	}
	p.Each("lone-jobs", func(k state.Key, v []byte) {
		lined[itemOf("job", v)]++
		if _, ok := p.Store.Get(state.Key{byte(rows.Table("job-lines"))}.Bytes(k[1 : len(k)-2]...).In(state.WholePartition)); ok {
			w.fail("line", "the route of the lone job %q has a line too", k)
		}
	})
	if len(counts) > 0 {
		w.fail("line", "items without a head: %v", counts)
	}
	return lined
}

// itemOf names a line's item by its priority, arrival and slot. Its turn is left out, since an item can move up.
func itemOf(base string, ticket []byte) string {
	return fmt.Sprint(base, string(ticket[:1])+string(ticket[9:19]))
}

func (w *trial) checkCounts(p *partition, jobs map[string]map[viewpb.JobRow_State]uint64, live map[string]uint64) {
	for name, n := range jobs {
		reply, _ := p.machine.Query(&api.Query{Namespace: rows.Namespace, Slot: p.From, SlotEnd: p.End, Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: name}}})
		if q := reply.GetQueue(); q.Ready != n[viewpb.JobRow_STATE_READY] || q.Waiting != n[viewpb.JobRow_STATE_BEHIND]+n[viewpb.JobRow_STATE_DELAYED] ||
			q.Leased != n[viewpb.JobRow_STATE_LEASED] || q.Dead != n[viewpb.JobRow_STATE_DEAD] || q.Held != n[viewpb.JobRow_STATE_HELD] {
			w.fail("counts", "%s: %v, and the rows are %v", name, q, n)
		}
		dead := uint64(0)
		for after, more := "", true; more; {
			reply, _ = p.machine.Query(&api.Query{Namespace: rows.Namespace, Slot: p.From, SlotEnd: p.End, Kind: &api.Query_ListDead{ListDead: &api.ListDead{Queue: name, After: after}}})
			dead, after, more = dead+uint64(len(reply.GetListDead().Jobs)), reply.GetListDead().After, reply.GetListDead().More
		}
		if dead != n[viewpb.JobRow_STATE_DEAD] {
			w.fail("dead", "%d of %d are listed", dead, n[viewpb.JobRow_STATE_DEAD])
		}
	}
	reply, _ := p.machine.Query(&api.Query{Namespace: rows.Namespace, Slot: p.From, SlotEnd: p.End, Kind: &api.Query_CountRuns{CountRuns: new(api.CountRuns)}})
	for _, e := range reply.GetCountRuns().Workflows {
		live[e.Workflow] -= e.Ready + e.Running + e.Waiting + e.Paused
	}
	if live["x"] != 0 || live["y"] != 0 {
		w.fail("census", "%v", live)
	}
}
