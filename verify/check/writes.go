package check

import (
	"slices"
	"strings"

	"keelson.dev/keelson/verify/record"
)

// survivors counts each value that the audit found in the keys that are written once and in the streams that are kept.
func survivors(h *history) (count map[string]int, writes []*record.Op) {
	count = map[string]int{}
	for _, read := range slices.Concat(h.audited(record.Entries, record.Scan), h.audited(record.Logs, record.Read), h.audited(record.Banks, record.Read)) {
		for _, item := range read.Items {
			count[item.Value]++
		}
		writes = append(writes, h.of(read.Name, record.Put, record.Append)...)
	}
	return count, writes
}

func valuesOf(write *record.Op) (values []string) {
	for _, item := range write.Items {
		values = append(values, item.Value)
	}
	if write.Value != "" {
		values = append(values, write.Value)
	}
	return values
}

func ackedWritesAreKept(h *history, f *finding) {
	count, writes := survivors(h)
	for _, write := range acked(writes) {
		f.require(!slices.ContainsFunc(valuesOf(write), func(v string) bool { return count[v] == 0 }), "%v is lost", write)
	}
}

func writesApplyOnceAndWhole(h *history, f *finding) {
	count, writes := survivors(h)
	for _, write := range writes {
		values := valuesOf(write)
		f.require(!slices.ContainsFunc(values, func(v string) bool { return count[v] > 1 || count[v] != count[values[0]] }),
			"%v applied twice, or in part", write)
	}
}

func refusedWritesNeverApply(h *history, f *finding) {
	seen := map[string]bool{}
	for _, read := range h.of("", record.Get, record.StaleGet, record.Scan, record.Watch, record.Read, record.Pop) {
		for _, v := range valuesOf(read) {
			seen[v] = true
		}
	}
	for _, write := range h.of("", record.Put, record.Swap, record.Append, record.Push) {
		if write.Outcome == record.NotApplied {
			f.require(!slices.ContainsFunc(valuesOf(write), func(v string) bool { return seen[v] }), "%v was read later", write)
		}
	}
}

func errorsNameTheirOutcome(h *history, f *finding) {
	for _, ops := range h.ops {
		for _, op := range ops {
			if op.Client != "" && op.Error != "" {
				f.require(op.Code != record.Unclassified && op.Code != "internal", "%v", op)
			}
		}
	}
}

func anIsolatedNodeRefuses(h *history, f *finding) {
	byNode := groupBy(h.of("", record.Get, record.Put, record.Swap, record.Add, record.Append, record.Push, record.Ack, record.Start, record.Signal),
		func(op *record.Op) string { return op.Node })
	for _, cut := range acked(h.of(record.Isolate, record.Fault)) {
		for _, op := range byNode[cut.Node] {
			if op.Within(cut) {
				f.require(op.Outcome != record.OK, "%v succeeded during %v", op, cut)
			}
		}
	}
}

// Each key's add gets a sum of its own, and always the same. The counter ends with no more adds than keys.
func idempotencyKeysApplyOnce(h *history, f *finding) {
	for counter, adds := range groupBy(h.of(record.Counters, record.Add), name) {
		byKey, bySum := first(acked(adds), key), first(acked(adds), func(op *record.Op) int64 { return op.Number })
		for _, add := range acked(adds) {
			f.require(byKey[add.Key].Number == add.Number && bySum[add.Number].Key == add.Key, "%v against %v and %v", add, byKey[add.Key], bySum[add.Number])
		}
		for _, final := range h.audited(counter, record.Get) {
			sum, most := number(final.Value), len(first(possible(adds), key))
			f.require(len(byKey) <= sum && sum <= most, "%v follows adds under %d to %d keys", final, len(byKey), most)
		}
	}
}

func transactionsAreAtomic(h *history, f *finding) {
	for _, look := range acked(h.of(record.Banks, record.Balance)) {
		from, to, transfers := look.Items[0].Number, look.Items[1].Number, look.Items[2].Number
		f.require(from == -transfers && to == transfers, "%v saw %d and %d after %d transfers", look, from, to, transfers)
	}
}

// A scan is in name order, keeps to its prefix, and misses no key that was there before it began.
func scansAreComplete(h *history, f *finding) {
	for prefix, scans := range groupBy(acked(h.of(record.Entries, record.Scan)), name) {
		puts := acked(h.of(prefix, record.Put))
		for _, scan := range scans {
			found := map[string]string{}
			for i, item := range scan.Items {
				found[item.Name] = item.Value
				if !strings.HasPrefix(item.Name, prefix) || i > 0 && scan.Items[i-1].Name >= item.Name {
					f.breach("%v has %s out of place", scan, item.Name)
				}
			}
			missed := where(puts, func(put *record.Op) bool { return put.End < scan.Start && found[put.Name] != put.Value })
			f.require(missed == nil, "%v missed %v", scan, missed)
		}
	}
}

func oldDisksDoNotAnswer(h *history, f *finding) {
	for _, probe := range h.ops[record.Probe] {
		f.require(probe.Outcome != record.OK || probe.Number >= probe.Items[0].Number, "%v is below %d", probe, probe.Items[0].Number)
	}
}

func everythingGoesOn(h *history, f *finding) {
	for ; h != nil; h = h.restored {
		for _, expectation := range h.ops[record.Expect] {
			f.require(expectation.Outcome == record.OK, "%v", expectation)
		}
	}
}

// A cluster that cannot be reached may say that instead. No other request is malformed, but for a fork from
// a step that its source has not reached. A workload that was refused as such would leave its checks with nothing to find.
func misuseIsRefused(h *history, f *finding) {
	for _, op := range h.ops[record.Misuse] {
		if !slices.Contains([]string{"unavailable", "overloaded", "no_answer"}, op.Code) {
			f.require(op.Code == op.Key && op.Outcome == record.NotApplied, "%v has the code %q", op, op.Code)
		}
	}
	for kind, ops := range h.ops {
		for _, op := range ops {
			if op.Code == "invalid" && kind != record.Misuse && kind != record.Fork {
				f.breach("%v is sound", op)
			}
		}
	}
	for _, final := range h.audited(record.Stray, record.Scan) {
		f.require(final.Items == nil, "%v found %v", final, final.Items)
	}
}

// A receipt is there once if a transaction that appends it was acknowledged, and never if all were refused.
func receiptsAreWrittenOnce(h *history, f *finding) {
	for _, final := range h.audited(record.Receipts, record.Read) {
		count := map[string]int{}
		for _, item := range final.Items {
			count[item.Value]++
		}
		for receipt, tries := range groupBy(slices.Concat(h.ops[record.Once], h.of(record.ReceiptQueue, record.Ack)), value) {
			applied := where(acked(tries), func(op *record.Op) bool { return op.Number == 1 })
			f.require(len(applied) <= 1 && min(1, len(acked(tries))) <= count[receipt] && count[receipt] <= min(1, len(possible(tries))),
				"%q is there %d times after %v", receipt, count[receipt], tries)
		}
	}
}
