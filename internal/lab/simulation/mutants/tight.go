package main

import (
	"os"
	"os/exec"
)

// tightLimits is no bug, and every check must pass with it. A simulated load is far too light to
// reach the real limits, and so the code that runs at them.
var tightLimits = bug{"tight-limits", []edit{
	{"internal/partition/limits.go", "entryRequests = 1024", "entryRequests = 2"},
	{"internal/partition/limits.go", "queuedRequests = 64 << 10", "queuedRequests = 16"},
	{"internal/partition/limits.go", "parkedRequests = 256 << 10", "parkedRequests = 24"},
	{"internal/partition/limits.go", "readBytesPerRound = 16 << 20", "readBytesPerRound = 200"},
	{"internal/partition/limits.go", "turnsInLine  = 4096", "turnsInLine = 2"},
	{"internal/partition/limits.go", "channelMessages = 8192", "channelMessages = 4"},
	{"internal/partition/limits.go", "outboxScan = 4096", "outboxScan = 3"},
	{"internal/view/machine.go", "dueRowsPerEntry  = 256", "dueRowsPerEntry = 1"},
	{"internal/view/state/agenda.go", "StepRows = 128", "StepRows = 1"},
	{"internal/view/workflow/tape.go", "tailBytes = 2 << 10", "tailBytes = 128"},
	{"internal/replica/config.go", "maxExtraLogBytes = 4 << 30", "maxExtraLogBytes = 256 << 10"},
	{"internal/replica/config.go", "maxAppendBytes    = 1 << 20", "maxAppendBytes = 1 << 10"},
	{"internal/replica/config.go", "maxInflightMsgs   = 512", "maxInflightMsgs = 4"},
	{"internal/replica/config.go", "maxUnappliedBytes = 64 << 20", "maxUnappliedBytes = 4 << 10"},
	{"internal/replica/config.go", "maxBarriers       = 1 << 16", "maxBarriers = 2"},
	{"internal/replica/config.go", "maxApplyBytes = 1 << 20", "maxApplyBytes = 1 << 10"},
	{"internal/replica/config.go", "chunkBytes = 512 << 10", "chunkBytes = 2 << 10"},
}}

// playTight runs the simulator's tests with tight limits.
func playTight(dir string, flags []string) error {
	program, err := build(dir, tightLimits)
	if err != nil {
		return err
	}
	cmd := exec.Command(program, flags...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
