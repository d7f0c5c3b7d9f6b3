package check

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"keelson.dev/keelson/verify/record"
)

// searchTime bounds the search for an order of one key's operations.
const searchTime = time.Minute

func number(text string) int {
	n, _ := strconv.Atoi(text) // an absent key counts as 0
	return n
}

// sightings makes a Get of each register's value in the answers of some kinds, with the times of its request.
func sightings(h *history, kinds ...record.Kind) (gets []*record.Op) {
	for _, op := range h.of("", kinds...) {
		items := op.Items // a watch has some even if it then failed
		if op.Outcome == record.OK && (op.Kind == record.Get || op.Kind == record.StaleGet) {
			items = []record.Item{{Name: op.Name, Value: op.Value, Number: op.Number}}
		}
		for _, item := range items {
			if strings.HasPrefix(item.Name, record.Registers) {
				get := *op
				get.Name, get.Value, get.Number, get.Items = item.Name, item.Value, item.Number, nil
				gets = append(gets, &get)
			}
		}
	}
	return gets
}

func allSightings(h *history) []*record.Op {
	return sightings(h, record.Get, record.StaleGet, record.Scan, record.Watch)
}

var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		switch op := input.(*record.Op); {
		case op.Kind == record.Put:
			return true, op.Value
		case op.Kind != record.Swap:
			return state == op.Value, state
		case op.Outcome == record.NotApplied:
			return state != op.Key, state
		default:
			return state == op.Key, op.Value
		}
	},
}

// Watchers see every write, so one with an unknown outcome has applied by the time that its value is first
// seen, or else never. That keeps the search short.
func keysAreLinearizable(h *history, f *finding) {
	firstSeen := map[string]time.Duration{}
	for _, seen := range allSightings(h) {
		if at, ok := firstSeen[seen.Value]; !ok || seen.End < at {
			firstSeen[seen.Value] = seen.End
		}
	}
	byKey := map[string][]porcupine.Operation{}
	for _, op := range slices.Concat(h.of(record.Registers, record.Put, record.Swap), sightings(h, record.Get, record.Scan)) {
		end := op.End
		if seen, ok := firstSeen[op.Value]; op.Outcome == record.Unknown && ok && (op.Kind == record.Put || op.Kind == record.Swap) {
			end = max(op.Start, seen)
		} else if op.Outcome != record.OK && (op.Kind != record.Swap || op.Code != "conflict" || op.Outcome != record.NotApplied) {
			continue
		}
		byKey[op.Name] = append(byKey[op.Name], porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(end)})
	}
	for key, ops := range byKey {
		f.judged += len(ops)
		switch porcupine.CheckOperationsTimeout(register, ops, searchTime) {
		case porcupine.Illegal:
			f.breach("no order of the operations on %s gets past %v", key, firstMisfit(ops))
		case porcupine.Unknown:
			f.undecided = true
		}
	}
}

// firstMisfit is the first operation to end of those that the longest legal order leaves out.
func firstMisfit(ops []porcupine.Operation) (misfit *record.Op) {
	_, info := porcupine.CheckOperationsVerbose(register, ops, searchTime)
	placed := map[int]bool{}
	if orders := info.PartialLinearizations()[0]; len(orders) > 0 {
		for _, i := range slices.MaxFunc(orders, func(a, b []int) int { return len(a) - len(b) }) {
			placed[i] = true
		}
	}
	for i, op := range ops {
		if op := op.Input.(*record.Op); !placed[i] && (misfit == nil || op.End < misfit.End) {
			misfit = op
		}
	}
	return misfit
}

// versions has, for each register, the value of each version that anybody saw.
func versions(h *history) map[string]map[int64]string {
	all := map[string]map[int64]string{}
	for key, seen := range groupBy(allSightings(h), name) {
		all[key] = map[int64]string{}
		for _, get := range seen {
			if get.Number != 0 {
				all[key][get.Number] = get.Value
			}
		}
	}
	return all
}

func versionsRiseAndAreNotReused(h *history, f *finding) {
	all, writes := versions(h), first(possible(h.of(record.Registers, record.Put, record.Swap)), value)
	for _, get := range allSightings(h) {
		f.require(all[get.Name][get.Number] == get.Value, "%v has the version of %q", get, all[get.Name][get.Number])
	}
	for key, values := range all {
		var order []*record.Op
		applied := map[string]bool{}
		for _, version := range slices.Sorted(maps.Keys(values)) {
			if v := values[version]; writes[v] == nil || writes[v].Name != key || applied[v] {
				f.breach("%s has %q at version %d, which was not written to it, or not twice", key, v, version)
			} else {
				order, applied[v] = append(order, writes[v]), true
			}
		}
		f.inRealTimeOrder(order)
	}
}

// A partition's versions come from one counter. So a client that knows of some version on a route
// must be shown every write up to that, to any key of the route.
func staleReadsNeverGoBack(h *history, f *finding) {
	versionOf, written := map[string]int64{}, map[string][]int64{}
	for key, values := range versions(h) {
		written[key] = slices.Sorted(maps.Keys(values))
		for version, v := range values {
			versionOf[v] = version
		}
	}
	type session struct{ client, route string }
	known := map[session]int64{}
	for _, op := range acked(h.of(record.Registers, record.Get, record.StaleGet, record.Put, record.Swap)) {
		route, _, _ := strings.Cut(op.Name, "}")
		s := session{op.Client, route}
		if op.Kind == record.StaleGet {
			due, _ := slices.BinarySearch(written[op.Name], known[s]+1)
			f.require(due == 0 || op.Number >= written[op.Name][due-1], "%v came after its client knew of version %d", op, known[s])
		}
		known[s] = max(known[s], versionOf[op.Value])
	}
}

// Each watcher began before the first write, so it must see each key's versions, all of them, once and in order.
func watchesSeeEveryChangeInOrder(h *history, f *finding) {
	all := versions(h)
	for watcher, changes := range groupBy(sightings(h, record.Watch), func(op *record.Op) string { return op.Client }) {
		for key, changes := range groupBy(changes, name) {
			due := slices.Sorted(maps.Keys(all[key]))
			for i, change := range changes {
				if f.judged++; i >= len(due) || change.Number != due[i] {
					f.breach("%v is not change %d of its key", change, i)
					break
				}
			}
		}
		seen := first(changes, value)
		for _, write := range acked(h.of(record.Registers, record.Put, record.Swap)) {
			if seen[write.Value] == nil {
				f.breach("%s never saw %v", watcher, write)
			}
		}
	}
}

func keysExpireNoSooner(h *history, f *finding) {
	puts := first(acked(h.of(record.Expiring, record.Put)), name)
	gone := map[string]*record.Op{}
	for _, get := range acked(h.of(record.Expiring, record.Get)) {
		put := puts[get.Name]
		if put == nil {
			continue
		}
		if get.Value == "" {
			gone[get.Name] = get
			f.require(get.End >= put.Start+put.Span-h.slack(put.Span), "%v found nothing of %v", get, put)
		} else {
			f.require(gone[get.Name] == nil, "%v came after %v", get, gone[get.Name])
		}
	}
}

func deletedKeysStayDeleted(h *history, f *finding) {
	for _, final := range h.audited(record.Deleted, record.Scan) {
		left := map[string]bool{}
		for _, item := range final.Items {
			left[item.Name] = true
		}
		for _, op := range h.ops[record.Delete] {
			f.require(op.Outcome == record.Unknown || left[op.Name] == (op.Outcome == record.NotApplied), "the audit contradicts %v", op)
		}
	}
}

func guardedAddsKeepTheirBounds(h *history, f *finding) {
	least, most := 0, 0
	for _, add := range possible(h.ops[record.Guarded]) {
		delta := number(add.Value)
		if add.Outcome == record.Unknown {
			least, most = least+min(delta, 0), most+max(delta, 0)
			continue
		}
		least, most = least+delta, most+delta
		f.require(add.Number >= 0 && add.Number <= record.Seats, "%v is out of bounds", add)
	}
	for _, final := range h.audited(record.Guard, record.Get) {
		f.require(least <= number(final.Value) && number(final.Value) <= most, "%v is not between %d and %d", final, least, most)
	}
}
