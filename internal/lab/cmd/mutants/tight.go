package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

// tightLimits are no bug, and every check must pass with them. A simulated load is far too light to
// reach the real limits, and so the code that runs at them.
var tightLimits = []struct{ file, name, value string }{
	{"internal/core/partition/limits.go", "entryRequests", "2"},
	{"internal/core/partition/limits.go", "minDeadlines", "1"},
	{"internal/core/partition/limits.go", "queuedRequests", "16"},
	{"internal/core/partition/limits.go", "parkedRequests", "24"},
	{"internal/core/partition/limits.go", "readBytesPerRound", "200"},
	{"internal/core/partition/limits.go", "browseSlice", "0"},
	{"internal/core/view/state/page.go", "minRowsPerSlice", "1"},
	{"internal/core/view/state/page.go", "unseenRows", "2"},
	{"internal/core/partition/watches.go", "spareWatched", "0"},
	{"internal/core/view/state/watched.go", "freeSpans", "2"},
	{"internal/core/view/state/watched.go", "maxSpans", "4"},
	{"internal/core/partition/limits.go", "turnsInLine", "2"},
	{"internal/core/partition/limits.go", "channelMessages", "4"},
	{"internal/core/partition/limits.go", "outboxScan", "3"},
	{"internal/core/view/machine.go", "dueRowsPerEntry", "1"},
	{"internal/core/view/lookahead.go", "groupItems", "2"},
	{"internal/core/view/lookahead.go", "maxGroupedBytes", "128"},
	{"internal/core/view/session/cache.go", "maxCacheBytes", "2 << 10"},
	{"internal/core/view/state/agenda.go", "StepRows", "1"},
	{"internal/core/view/state/budget.go", "YieldWork", "4 << 10"},
	{"internal/core/view/state/budget.go", "PhaseWork", "4 << 10"},
	{"internal/core/view/state/object_table.go", "missesRemembered", "4"},
	{"internal/core/view/state/sequence_table.go", "maxFreshRows", "4"},
	{"internal/core/view/state/sequence_order.go", "maxLoadRows", "1"},
	{"internal/core/view/state/lookout.go", "lookoutRows", "2"},
	{"internal/core/view/state/rehearsal.go", "maxRehearsalAttempts", "2"},
	{"internal/core/view/state/watched.go", "nearVersions", "1"},
	{"internal/core/view/state/watched.go", "spareReadings", "2"},
	{"internal/core/view/state/sweep.go", "sweepRows", "2"},
	{"internal/core/view/state/sweep.go", "sweepSteps", "8"},
	{"internal/core/view/state/recount.go", "deductionsPerEntry", "1"},
	{"internal/core/view/state/recount.go", "maxSums", "4"},
	{"internal/storage/store/tour.go", "tourRows", "8"},
	{"internal/core/view/workflow/tape.go", "tailBytes", "128"},
	{"internal/storage/raftlog/sharing.go", "maxSharedWriteBytes", "2 << 10"},
	{"internal/storage/raftlog/sharing.go", "aloneWrites", "4"},
	{"internal/storage/store/overlay.go", "overlayShare", "32"},
	{"internal/storage/store/layer.go", "smallLayer", "16"},
	{"internal/core/replica/config.go", "defaultExtraLogBytes", "256 << 10"},
	{"internal/core/replica/config.go", "maxAppendBytes", "1 << 10"},
	{"internal/core/replica/config.go", "maxInflightMsgs", "4"},
	{"internal/core/replica/config.go", "maxUnappliedBytes", "4 << 10"},
	{"internal/core/replica/config.go", "maxUnsyncedBytes", "2 << 10"},
	{"internal/core/replica/config.go", "maxBarriers", "2"},
	{"internal/core/replica/config.go", "maxApplyBytes", "1 << 10"},
	{"internal/core/replica/config.go", "chunkBytes", "2 << 10"},
}

// tighten gives the edits that set tightLimits in the source at root.
func tighten(root string) (bug, error) {
	tight := bug{name: "tight-limits"}
	for _, limit := range tightLimits {
		source, err := os.ReadFile(filepath.Join(root, limit.file))
		if err != nil {
			return tight, err
		}
		declaration := regexp.MustCompile(`\b` + limit.name + ` += .*`).Find(source)
		if declaration == nil {
			return tight, fmt.Errorf("%s does not declare %s: bring tight.go up to date", limit.file, limit.name)
		}
		tight.edits = append(tight.edits, edit{limit.file, string(declaration), limit.name + " = " + limit.value})
	}
	return tight, nil
}

// playTight runs the simulator's tests with tight limits.
func playTight(dir string, flags []string) error {
	tight, err := tighten(".")
	if err != nil {
		return err
	}
	program, err := build(dir, simulator, tight)
	if err != nil {
		return err
	}
	cmd := exec.Command(program, flags...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
