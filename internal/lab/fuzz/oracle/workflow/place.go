package workflow

import (
	"slices"
	"strconv"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// A place is a branch and a number in it. The main line's name is empty. A branch that began at a place
// has that place's name in front of its own, so "4.1/0" is the first step of the second branch of step 4.

// barePlace copies a place without any fields that a newer client may have added.
func barePlace(tx *state.Tx, p *api.Place) *api.Place {
	place := state.Borrow[api.Place](tx)
	place.Branch, place.Number = p.Branch, p.Number
	return place
}

func samePlace(a, b *api.Place) bool { return a.Number == b.Number && a.Branch == b.Branch }

func placeName(p *api.Place) string { return p.Branch + strconv.FormatUint(uint64(p.Number), 10) }

// innerPrefix begins the names of the branches that start at a place, and of all within them.
func innerPrefix(p *api.Place) string { return placeName(p) + "." }

// isNext tells whether a place is the one that its branch may write now. A branch lives only while
// the place that it began at is next, so one that was joined and forgotten cannot be written again.
func (r *run) isNext(branch string, number uint32) bool {
	if branch == "" {
		return number == r.Next
	}
	if number != r.branch(branch).GetNext() || !strings.HasSuffix(branch, "/") {
		return false
	}
	outer := branch[:strings.LastIndexByte(branch[:len(branch)-1], '/')+1]
	digits, _, ok := strings.Cut(branch[len(outer):], ".")
	began, err := strconv.ParseUint(digits, 10, 32)
	return ok && err == nil && digits == strconv.FormatUint(began, 10) && r.isNext(outer, uint32(began))
}

func (r *run) branch(name string) *pb.Branch {
	for _, b := range r.Branches {
		if b.Name == name {
			return b
		}
	}
	return nil
}

func (r *run) setNext(branch string, next uint32) {
	if branch == "" {
		r.Next = next
	} else if b := r.branch(branch); b != nil {
		b.Next = next
	} else {
		r.Branches = append(r.Branches, &pb.Branch{Name: branch, Next: next})
	}
}

// checkJoin lets only a join close branches, and none begin at a place that is pending.
func (r *run) checkJoin(step *api.Step) *api.Error {
	for _, o := range r.Open {
		if pending(o) && strings.HasPrefix(step.Place.Branch, innerPrefix(o.Step.Place)) {
			return api.Errorf(api.Code_CODE_WRONG_STATUS, "step %q of run %q must await the outcome of step %q",
				step.Name, r.id, o.Step.Name)
		}
	}
	if step.Kind != api.StepKind_STEP_KIND_JOIN && r.hasBranchesAt(step.Place) {
		return api.Errorf(api.Code_CODE_INVALID, "step %q of run %q is at %s, where branches began, so it must be their join",
			step.Name, r.id, placeName(step.Place))
	}
	return nil
}

// hasBranchesAt tells whether branches have begun at a place, and are not joined.
func (r *run) hasBranchesAt(place *api.Place) bool {
	if len(r.Branches) == 0 {
		return false
	}
	inner := innerPrefix(place)
	return slices.ContainsFunc(r.Branches, func(b *pb.Branch) bool { return strings.HasPrefix(b.Name, inner) })
}
