// Package compare times two builds in turn, and sets their figures side by side.
package compare

import (
	"context"
	"errors"
	"fmt"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

const (
	// A run that lost more than maxStolen of the machine to its host is repeated. Nothing else is a reason to.
	maxStolen = 0.03
	// maxTries bounds that. The last try counts, whatever was stolen.
	maxTries = 3
)

// Side is one of the two builds.
type Side string

const (
	Old Side = "old"
	New Side = "new"
)

// Run is one try of one build.
type Run struct {
	Side      Side
	Turn, Try int // from 1
	// Figures are nil if Err says why.
	Figures *figures.Figures
	Err     error
	// Repeated means that the next try counts in its place.
	Repeated bool
}

// Name tells a run from the others of its comparison.
func (r Run) Name() string {
	if r.Try > 1 {
		return fmt.Sprintf("%s-%d-try-%d", r.Side, r.Turn, r.Try)
	}
	return fmt.Sprintf("%s-%d", r.Side, r.Turn)
}

// InTurn measures the old and then the new, so many times. It goes on after a run that fails, and
// returns every run that ended, with the errors of all.
func InTurn(ctx context.Context, turns int, measure func(Run) (*figures.Figures, error)) (runs []Run, err error) {
	for i := range 2 * turns {
		for try, again := 1, true; again; try++ {
			run := Run{Side: []Side{Old, New}[i%2], Turn: i/2 + 1, Try: try}
			if run.Figures, run.Err = measure(run); ctx.Err() != nil {
				return runs, errors.Join(err, context.Cause(ctx))
			}
			if run.Err != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", run.Name(), run.Err))
			}
			again = run.Err == nil && run.Figures.StolenShare > maxStolen && try < maxTries
			run.Repeated = again
			runs = append(runs, run)
		}
	}
	return runs, err
}
