package check

import (
	"maps"
	"slices"

	"keelson.dev/keelson/verify/record"
)

// placed calls visit for each record whose offset an append or a read has told.
func placed(op *record.Op, visit func(offset int64, value string)) {
	if op.Kind == record.Handle {
		visit(op.Number, op.Value)
	} else if op.Kind == record.Read || op.Outcome == record.OK {
		for i, item := range op.Items {
			visit(op.Number+int64(i), item.Value)
		}
	}
}

func streamsHaveOneOrder(h *history, f *finding) {
	for _, ops := range groupBy(h.of("", record.Append, record.Read, record.Handle), name) {
		values, offsets, appends := map[int64]string{}, map[string]int64{}, map[string]*record.Op{}
		for _, op := range ops {
			placed(op, func(offset int64, v string) {
				was, taken := values[offset]
				at, seen := offsets[v]
				f.require((!taken || was == v) && (!seen || at == offset), "%v has %q at %d, where others have %q, or have it at %d", op, v, offset, was, at)
				values[offset], offsets[v] = v, offset
			})
			for i, item := range op.Items {
				if op.Kind == record.Append {
					appends[item.Value] = op
				} else if item.Number != op.Number+int64(i) {
					f.breach("%v has the offset %d in place %d", op, item.Number, i)
					break
				}
			}
		}
		var order []*record.Op
		for _, offset := range slices.Sorted(maps.Keys(values)) {
			if op := appends[values[offset]]; op != nil {
				order = append(order, op)
			} else if len(appends) > 0 {
				f.breach("nobody appended %q to %s", values[offset], ops[0].Name)
			}
		}
		f.inRealTimeOrder(order)
	}
}

// A member may go back to a saved position, but nobody may go past a record that nobody has handled.
func groupsHandleEveryRecord(h *history, f *finding) {
	handled := groupBy(h.ops[record.Handle], name)
	for _, final := range h.audited(record.Logs, record.Read) {
		next := int64(0)
		for _, op := range handled[final.Name] {
			f.require(op.Number <= next, "%v came before offset %d", op, next)
			next = max(next, op.Number+1)
		}
		f.require(next >= int64(len(final.Items)), "the group stopped at %d of %d in %s", next, len(final.Items), final.Name)
	}
}

func recordsAreKeptForTheirAge(h *history, f *finding) {
	for stream, looks := range groupBy(acked(h.of(record.Trimmed, record.FirstKept)), name) {
		appends := acked(h.of(stream, record.Append))
		for _, look := range looks {
			early := where(appends, func(op *record.Op) bool {
				return op.Number < look.Number && look.End < op.Start+record.MaxAge-h.slack(record.MaxAge)
			})
			f.require(early == nil, "%v has dropped %v", look, early)
		}
	}
}

// The logs keep all of their records, and the load's vouches lose none. So only an offset without its epoch is refused, and only after a vouch.
func keptRecordsCanBeRead(h *history, f *finding) {
	vouches := h.vouches()
	for _, read := range h.of(record.Logs, record.Read) {
		f.require(read.Code != "truncated" || read.Key == "" && vouches != nil && vouches[0].Start < read.End, "%v", read)
	}
}
