package compare

import (
	"errors"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

func TestOnlyStolenTimeRepeatsARunAndEveryRunIsShown(t *testing.T) {
	script := []struct {
		name          string
		steps, stolen float64
	}{
		{"old-1", 100, 0.03}, {"new-1", 1, 0.04}, {"new-1-try-2", 500, 0},
		{"old-2", 2, 0.5}, {"old-2-try-2", 3, 0.5}, {"old-2-try-3", 80, 0.5}, {"new-2", 0, 0},
		{"old-3", 150, 0}, {"new-3", 300, 0},
	}
	errAudit, left := errors.New("the audit failed"), script
	runs, err := InTurn(t.Context(), 3, func(run Run) (*figures.Figures, error) {
		next := left[0]
		if left = left[1:]; run.Name() != next.name {
			t.Fatalf("%s ran in place of %s", run.Name(), next.name)
		}
		if next.steps == 0 {
			return nil, errAudit
		}
		return &figures.Figures{Load: figures.Load{StepsPerS: next.steps}, StolenShare: next.stolen}, nil
	})
	if !errors.Is(err, errAudit) || len(runs) != len(script) {
		t.Fatalf("got %d runs, and the error %v", len(runs), err)
	}
	var table strings.Builder
	PrintTable(&table, runs)
	for _, want := range []string{"| new-1 | 1 |", "so repeated", "FAILED", "| **old** | 100 (80) |", "| **new** | 400 (300) |", "| **new / old** | 4.00 |"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("the table lacks %q:\n%s", want, &table)
		}
	}
}
