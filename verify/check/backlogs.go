package check

import "keelson.dev/keelson/verify/record"

// One client pushes to each queue, and pops only afterwards. A partition's share of the bound is at least one job, and at most all.
func backlogsKeepToTheirBound(h *history, f *finding) {
	for _, bids := range groupBy(h.ops[record.Bid], name) {
		count := map[record.Outcome]int{}
		for _, bid := range bids {
			if bid.Key == record.Porter {
				f.require(bid.Result == "", "%v has failed: %s", bid, bid.Result)
				continue
			} else if bid.Key == record.Again {
				count[record.OK] = 0
			}
			count[bid.Outcome]++
			f.require(count[record.OK] <= record.Backlog, "%v is over the bound", bid)
			if bid.Number == 1 {
				f.require(bid.Code == "overloaded" && bid.Outcome == record.NotApplied && count[record.OK]+count[record.Unknown] > 0, "%v is refused after %v", bid, count)
			}
		}
	}
}

func backlogsHoldJustWhatTheyAccepted(h *history, f *finding) {
	drains := groupBy(h.ops[record.Drain], name)
	for _, bids := range groupBy(h.ops[record.Bid], func(op *record.Op) [2]string { return [2]string{op.Name, op.Value} }) {
		jobs := map[string]bool{}
		for _, drain := range drains[bids[0].Name] {
			for _, job := range drain.Items {
				if job.Value == bids[0].Value {
					jobs[job.Name] = true
				}
			}
		}
		f.require(len(jobs) == 1 && possible(bids) != nil || len(jobs) == 0 && acked(bids) == nil, "%v made the jobs %v", bids, jobs)
	}
}
