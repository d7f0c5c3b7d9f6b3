package workflow

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/base/invariant"
)

// These are the rules of a run's row. Builds for tests check them all at every save. Each field of the row must be named by one.
//
// A rule looks only at the row and at the partition's head, so it counts no work. It must hold for the rows of every format,
// since a save leaves most of an old row as it is. The fuzzer has the rules that concern several rows, or what workers have done.

type rule struct {
	// fields are those of the row that the rule is there for, with spaces between them.
	fields string
	claim  string
	holds  func(r *run) bool
}

// runRules are for a run that has started.
var runRules = slices.Concat(phaseRules, historyRules, familyRules, limitRules, deployRules, doubtRules)

// brokenRule gives the first, or nil.
func (r *run) brokenRule() *rule {
	rules := runRules
	if !r.started() {
		rules = unstartedRules
	}
	for i := range rules {
		if !rules[i].holds(r) {
			return &rules[i]
		}
	}
	return nil
}

func (r *run) check() {
	if broken := r.brokenRule(); broken != nil {
		invariant.Assert(false, fmt.Sprintf("%s, but run %q has in format %d: %.4000v", broken.claim, r.id, r.tx.Format, &r.Run))
	}
}

func all[T any](list []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return !holds(item) })
}

func distinct[T any](list []T, same func(a, b T) bool) bool {
	for i, a := range list {
		if slices.ContainsFunc(list[:i], func(b T) bool { return same(a, b) }) {
			return false
		}
	}
	return true
}

func equal[T comparable](a, b T) bool { return a == b }
