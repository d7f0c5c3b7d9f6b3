package check

import (
	"cmp"
	"slices"
	"time"

	"keelson.dev/keelson/verify/record"
)

// lease is a pop that got a job, with what its holder went on to do.
type lease struct {
	pop *record.Op
	// It was surely live from the end of its pop until this, which may be earlier.
	until time.Duration
	// ack is nil unless the job may have been acked under it.
	ack *record.Op
}

// leases lists those of a queue, or of all, in the order of their fencing tokens.
func leases(h *history, queue string) (all []lease) {
	under := groupBy(possible(h.of(queue, record.Ack, record.Extend, record.Release)), key)
	for _, pop := range acked(h.of(queue, record.Pop)) {
		if pop.Key == "" {
			continue
		}
		l := lease{pop: pop, until: pop.Start + pop.Span - leaseSlack(pop.Span)}
		for _, op := range under[pop.Key] {
			if op.Kind != record.Extend {
				l.until = min(l.until, op.Start)
			} else if op.Outcome == record.OK {
				l.until = max(l.until, op.Start+op.Span-leaseSlack(op.Span))
			}
			if op.Kind == record.Ack {
				l.ack = op
			}
		}
		all = append(all, l)
	}
	slices.SortFunc(all, func(a, b lease) int { return cmp.Compare(a.pop.Number, b.pop.Number) })
	return all
}

// byJob groups leases by their jobs' payloads, which are unique.
func byJob(all []lease) map[string][]lease {
	jobs := map[string][]lease{}
	for _, l := range all {
		jobs[l.pop.Value] = append(jobs[l.pop.Value], l)
	}
	return jobs
}

func aJobHasOneHolder(h *history, f *finding) {
	for _, all := range byJob(leases(h, "")) {
		f.judged += len(all)
		for i, next := range all[1:] {
			if last := all[i]; next.pop.End < last.until || next.pop.End < last.pop.Start || next.pop.Number == last.pop.Number {
				f.breach("%v came while %v was live, until %d", next.pop, last.pop, last.until)
			}
		}
	}
}

func anAckIsFinal(h *history, f *finding) {
	released := first(acked(h.ops[record.Release]), key)
	for _, all := range byJob(leases(h, "")) {
		for i, l := range all {
			if l.ack != nil && l.ack.Outcome == record.OK {
				f.require(i == len(all)-1, "%v was followed by %v", l.ack, all[len(all)-1].pop)
				if release := released[l.ack.Key]; release != nil {
					f.breach("%v succeeded after %v", l.ack, release)
				}
			}
		}
	}
}

// The audit waits for the queues to be empty, so each job's last holder must have acked it.
func noJobIsLost(h *history, f *finding) {
	jobs := byJob(leases(h, ""))
	for _, push := range h.ops[record.Push] {
		if all := jobs[push.Value]; push.Name != record.DoomedQueue && (push.Outcome == record.OK || all != nil) {
			f.require(all != nil && all[len(all)-1].ack != nil, "the job of %v went without an ack", push)
		}
	}
}

func jobsEndAsDeadLetters(h *history, f *finding) {
	jobs := byJob(leases(h, record.DoomedQueue))
	for _, final := range h.audited(record.DoomedQueue, record.Dead) {
		dead := map[string]int{}
		for _, item := range final.Items {
			dead[item.Value]++
		}
		for _, push := range acked(h.of(record.DoomedQueue, record.Push)) {
			f.require(dead[push.Value] == 1 && len(jobs[push.Value]) <= record.Attempts,
				"%v led to %d leases and %d dead letters", push, len(jobs[push.Value]), dead[push.Value])
		}
	}
}

func delaysAreKept(h *history, f *finding) {
	pushes := first(h.ops[record.Push], value)
	for _, l := range leases(h, "") {
		if push := pushes[l.pop.Value]; push != nil && push.Span > 0 {
			f.require(l.pop.End >= push.Start+push.Span-h.slack(push.Span), "%v came before the delay of %v", l.pop, push)
		}
	}
}

// One client pushes all of a key's jobs, one after another.
func orderKeysAreKept(h *history, f *finding) {
	jobs := byJob(leases(h, record.OrderedQueue))
	for _, pushes := range groupBy(acked(h.of(record.OrderedQueue, record.Push)), key) {
		for i, push := range pushes[1:] {
			ahead, behind := jobs[pushes[i].Value], jobs[push.Value]
			if ahead == nil || behind == nil {
				continue
			}
			ack := ahead[len(ahead)-1].ack
			f.require(ack != nil && ack.Start < behind[0].pop.End, "%v came before the ack of %v", behind[0].pop, pushes[i])
		}
	}
}

func queuesKeepToTheirConcurrency(h *history, f *finding) {
	pushes, all := first(h.of(record.NarrowQueue, record.Push), value), leases(h, record.NarrowQueue)
	for _, l := range all {
		var live []*record.Op
		for _, other := range all {
			if other.pop.End <= l.pop.End && l.pop.End < other.until {
				live = append(live, other.pop)
			}
		}
		tenants := first(live, func(pop *record.Op) string { return cmp.Or(pushes[pop.Value], pop).Key })
		f.require(len(live) <= record.QueueConcurrency && len(tenants) == len(live), "these were live together: %v", live)
	}
}

// Each window begins with the start of one pop, and ends with the end of another.
func queuesKeepToTheirRate(h *history, f *finding) {
	all := leases(h, record.SlowQueue)
	slices.SortFunc(all, func(a, b lease) int { return cmp.Compare(a.pop.End, b.pop.End) })
	for _, from := range all {
		f.judged++
		count := 0
		for _, to := range all {
			if to.pop.Start < from.pop.Start {
				continue
			}
			window := to.pop.End - from.pop.Start
			if count++; float64(count) > record.QueueBurst+record.QueueRate*(window+leaseSlack(window)).Seconds() {
				f.breach("%d jobs were leased in %v, from %v to %v", count, window, from.pop, to.pop)
				break
			}
		}
	}
}
