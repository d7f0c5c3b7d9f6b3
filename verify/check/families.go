package check

import (
	"slices"
	"strings"

	"keelson.dev/keelson/verify/record"
)

// The bound relatives of a failing family never end by themselves. A terminate that follows a cancel or a failure may find them ended.
func childrenAreStoppedWithTheirParents(h *history, f *finding) {
	all, starts := runs(h, record.Family, record.Relative), first(h.ops[record.Start], name)
	for id, child := range all {
		founder := all[record.FounderOf(id)]
		if !strings.HasSuffix(id, record.Bound) {
			continue
		} else if founder == nil {
			f.breach("%v has no parent", child)
			continue
		}
		doomed := starts[founder.Name] != nil && starts[founder.Name].Value == record.Failing
		if founder.Value != "completed" {
			f.require(child.Value == "canceled" || child.Value == "terminated" && founder.Value == "terminated" || child.Value == "completed" && !doomed,
				"%v is of the family of %v", child, founder)
		}
	}
}

// A cancel may reach the children of a parent for which it comes too late.
func childrenOutliveOnlyAsPromised(h *history, f *finding) {
	all, controls := runs(h, record.Family, record.Relative), meddlings(h)
	for id, child := range runs(h, record.Relative) {
		founder := all[record.FounderOf(id)]
		canceled := slices.ContainsFunc(controls[record.FounderOf(id)], func(op *record.Op) bool { return op.Value == "cancel" })
		if strings.HasSuffix(id, record.Detached) || founder != nil && founder.Value == "completed" && !canceled {
			f.require(child.Value == "completed", "%v should have outlived %v", child, founder)
		}
	}
}

// The result of each compensation is its place among those of its family.
func compensationsWaitForChildren(h *history, f *finding) {
	all := runs(h, record.Family, record.Relative)
	for id, child := range all {
		parent, bound := strings.CutSuffix(id, record.Bound)
		if !bound || all[parent] == nil || child.Value != "canceled" {
			continue
		}
		earlier, undone := outcome(child, record.Undo)
		later, parentUndone := outcome(all[parent], record.Undo)
		owed := parentUndone || all[parent].Value == "canceled" || all[parent].Value == "failed"
		f.require(undone && (!owed || parentUndone && number(earlier.Value) < number(later.Value)), "%v has %v, and its parent has %v", child, earlier, later)
	}
}
