package check

import (
	"slices"
	"time"

	"keelson.dev/keelson/verify/record"
)

// member is a sleeper, which changes sides at most once.
type member struct{ start, change *record.Op }

func batches(h *history) map[string][]member {
	all, changes := map[string][]member{}, first(possible(h.ops[record.Retag]), name)
	for _, start := range possible(h.ops[record.Enlist]) {
		all[start.Key] = append(all[start.Key], member{start, changes[start.Name]})
	}
	return all
}

// chosen tells whether the sleeper was surely on that side for all of a time, and whether it may have been for any of it.
func (m member) chosen(from, to time.Duration) (surely, maybe bool) {
	var sides []bool
	if m.change == nil || m.change.Outcome != record.OK || m.change.End >= from {
		sides = append(sides, m.start.Value == record.Chosen)
	}
	if m.change != nil && m.change.Start <= to {
		sides = append(sides, m.change.Value == record.Chosen)
	}
	return m.start.Outcome == record.OK && m.start.End < from && !slices.Contains(sides, false), m.start.Start <= to && slices.Contains(sides, true)
}

func searchesFindWhatMatches(h *history, f *finding) {
	members := batches(h)
	for _, search := range acked(h.of("", record.Search, record.Tally)) {
		var least, most int64
		strays := slices.Clone(search.Items)
		for _, m := range members[search.Key] {
			surely, maybe := m.chosen(search.Start, search.End)
			at := slices.Index(strays, record.Item{Name: m.start.Name})
			if surely {
				least++
				f.require(search.Kind == record.Tally || at >= 0, "%v misses %v", search, m)
			}
			if maybe {
				if most++; at >= 0 {
					strays = slices.Delete(strays, at, at+1)
				}
			}
		}
		f.require(len(strays) == 0, "%v should not have %v", search, strays)
		f.require(search.Kind == record.Search || least <= search.Number && search.Number <= most, "%v is not from %d to %d", search, least, most)
	}
}

// treatments counts what a batch's bulk action has done to a sleeper. Nothing else cancels one, or pokes it with the batch's name.
func treatments(run *record.Op, batch string) (n int64) {
	if run == nil {
		return 0
	} else if run.Value == "canceled" {
		n++
	}
	for _, item := range run.Items {
		if item.Value == batch {
			n++
		}
	}
	return n
}

func bulkActionsTreatEachMatchOnce(h *history, f *finding) {
	members, sleepers, bulks := batches(h), runs(h, record.Sleeper), first(acked(h.ops[record.Bulk]), key)
	for _, end := range acked(h.ops[record.Ending]) {
		bulk, sum := bulks[end.Key], int64(0)
		if bulk == nil || len(sleepers) == 0 {
			continue
		}
		for _, m := range members[end.Key] {
			surely, maybe := m.chosen(bulk.Start, end.End)
			n := treatments(sleepers[m.start.Name], end.Key)
			sum += n
			f.require(n == 1 && maybe && m.start.Start < bulk.End || n == 0 && (!surely || end.Result == "stopped"), "%v has treated %v %d times", bulk, m, n)
		}
		f.require(sum == end.Number && end.Result != "running", "%v is %s, and %d runs were treated", end, end.Result, sum)
	}
}

func countsAreExactOrSaySo(h *history, f *finding) {
	for _, census := range acked(h.ops[record.Census]) {
		f.require(census.Number == record.Statues || census.Number > record.Statues && census.Result == record.Overcounted, "%v should be %d", census, record.Statues)
	}
}
