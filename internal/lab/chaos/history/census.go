package history

import (
	"slices"
)

// checkScans holds each scan to the puts and deletes that ended before it began, or began after it ended.
// A stale one answers only for those of its own session.
func (c *checker) checkScans() {
	for _, ops := range c.byName(Enrol, StrikeOff, Scan, StaleScan) {
		puts, deletes := map[string]Op{}, map[string]Op{}
		for _, op := range ops {
			switch {
			case op.Outcome == NotApplied:
			case op.Kind == Enrol:
				puts[op.Value] = op
			case op.Kind == StrikeOff:
				deletes[op.Value] = op
			}
		}
		for _, scan := range slices.Concat(done(ops, Scan), done(ops, StaleScan)) {
			c.checkScan(scan, puts, deletes)
		}
	}
}

func (c *checker) checkScan(scan Op, puts, deletes map[string]Op) {
	keys := scan.Values
	scan.Values = nil // too long to show
	binds := func(write Op) bool {
		return write.Outcome == Done && write.Return < scan.Call && (scan.Kind == Scan || write.Client == scan.Client)
	}
	c.hold(Scans, slices.IsSorted(keys) && len(slices.Compact(slices.Clone(keys))) == len(keys), "a scan is out of order, or has a key twice", scan, keys)
	found := map[string]bool{}
	for _, key := range keys {
		if put, ok := puts[key]; !ok || put.Call > scan.Return || binds(deletes[key]) {
			c.fail(Scans, "a scan has a key that was not there", scan, key, put, deletes[key])
		}
		found[key] = true
	}
	for key, put := range puts {
		if gone, ok := deletes[key]; binds(put) && !found[key] && (!ok || gone.Call > scan.Return) {
			c.fail(Scans, "a scan lacks a key", scan, put)
		}
	}
}

func (c *checker) checkCounts() {
	for _, ops := range c.byName(Shelve, Count) {
		var sent, acknowledged []Time
		for _, op := range ops {
			if op.Kind == Shelve && op.Outcome != NotApplied {
				sent = append(sent, op.Call)
				if op.Outcome == Done {
					acknowledged = append(acknowledged, op.Return)
				}
			}
		}
		slices.Sort(sent)
		for _, count := range done(ops, Count) {
			least, _ := slices.BinarySearch(acknowledged, count.Call)
			most, _ := slices.BinarySearch(sent, count.Return)
			holds := uint64(least) <= count.Number && count.Number <= uint64(most) && count.Value == count.Expect
			c.hold(Counts, holds, "a queue's counts are wrong; the bounds on its ready jobs follow", count, least, most)
		}
	}
}

func (c *checker) checkMirrors() {
	kept := c.byName(Kept)
	for _, mirror := range done(c.ops, Mirror) {
		copies, originals := done(kept[mirror.Name], Kept), done(kept[mirror.Expect], Kept)
		if len(copies) != 1 || len(originals) != 1 {
			c.fail(Relayed, "a stream has no single final read to be judged by", mirror)
			continue
		}
		got, sent := copies[0].Values, originals[0].Values
		for i := range max(len(got), len(sent)) - 1 { // each ends with a seal of its own
			c.hold(Relayed, i < min(len(got), len(sent)) && got[i] == sent[i], "a message is lost, repeated or out of order at this offset", mirror, i)
		}
	}
}

func (c *checker) checkCalm() {
	for _, calm := range done(c.ops, Calm) {
		for _, op := range c.ops {
			if op.Kind != Calm && op.Call >= calm.Call && op.Call <= calm.Return {
				c.hold(Seamless, op.Hurried || op.Code != "unavailable" && op.Code != "overloaded", "a request failed during a split without faults", op)
			}
		}
	}
}
