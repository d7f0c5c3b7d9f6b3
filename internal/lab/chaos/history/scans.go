package history

import (
	"slices"
)

// checkScans holds each scan to the puts and deletes that ended before it began, or began after it ended.
// A stale one answers only for those of its own session.
func (c *checker) checkScans() {
	for _, ops := range c.byName(PutOnce, DeleteOnce, Scan, StaleScan) {
		puts, deletes := map[string]Op{}, map[string]Op{}
		for _, op := range ops {
			switch {
			case op.Outcome == NotApplied:
			case op.Kind == PutOnce:
				puts[op.Value] = op
			case op.Kind == DeleteOnce:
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
