package chaos

import (
	"errors"
	"fmt"
	"io"

	"keelson.dev/keelson/internal/lab/chaos/history"
)

const (
	// leastChecked is how many operations a verdict needs to count.
	leastChecked = 20
	// shownBreaches bounds what is printed of one broken promise.
	shownBreaches = 3
)

// Judge prints a line for each promise, and fails unless the record shows that all were kept.
func Judge(out io.Writer, ops []history.Op) (err error) {
	outcomes, struck := map[history.Outcome]int{}, map[string]bool{}
	for _, op := range ops {
		outcomes[op.Outcome]++
		if op.Kind == history.Fault {
			struck[op.Name] = true
		}
	}
	fmt.Fprintf(out, "%d operations: %d done, %d not applied, %d with an unknown outcome; %d kinds of fault\n",
		len(ops), outcomes[history.Done], outcomes[history.NotApplied], outcomes[history.Unknown], len(struck))
	for _, v := range history.Check(ops) {
		// Three promises are put to the test only by their own faults, which a short run may not come to.
		probed := v.Promise == history.CatchesUp || v.Promise == history.Minority || v.Promise == history.Deploys
		word := "kept"
		switch {
		case len(v.Broken) > 0:
			word, err = "BROKEN", errors.Join(err, fmt.Errorf("broken %d times: %s", len(v.Broken), v.Promise))
		case probed && v.Checked == 0:
			word = "untried"
		case !probed && v.Checked < leastChecked:
			word, err = "UNJUDGED", errors.Join(err, fmt.Errorf("too little work got through to judge: %s", v.Promise))
		}
		fmt.Fprintf(out, "%-8s %-46s %8d checked\n", word, v.Promise, v.Checked)
		for _, breach := range v.Broken[:min(len(v.Broken), shownBreaches)] {
			fmt.Fprintf(out, "    %s\n", breach)
		}
	}
	return err
}
