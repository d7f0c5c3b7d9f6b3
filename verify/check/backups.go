package check

import (
	"slices"

	"keelson.dev/keelson/verify/record"
)

// The backup's instant is no earlier than its command's start, nor than the start of any write that it has.
func aBackupIsOfOneInstant(h *history, f *finding) {
	restores := h.of(record.Restore, record.Fault)
	if h.restored == nil || restores == nil {
		return
	}
	count, _ := survivors(h.restored)
	_, writes := survivors(h)
	has := func(write *record.Op) bool { return count[valuesOf(write)[0]] > 0 }
	backup := first(h.of(record.Backup, record.Fault), value)[restores[0].Value]
	latest := backup
	for _, write := range where(writes, has) {
		if write.Start > latest.Start {
			latest = write
		}
	}
	for _, write := range writes {
		if has(write) {
			f.require(write.Outcome != record.NotApplied && write.Start < backup.End, "%v is in %v", write, backup)
		} else if write.Outcome == record.OK {
			f.require(write.End > latest.Start, "the backup lacks %v, which ended before %v", write, latest)
		}
	}
}

func aRestoredClusterGoesOn(h *history, f *finding) {
	if h.restored == nil {
		return
	}
	for _, check := range []func(*history, *finding){
		effectsMatchHistories, branchesAndGenerationsRunOnce, childrenAreStoppedWithTheirParents, compensationsWaitForChildren,
		compensationsRunOnce, recordedStepsNeverRunAgain, workflowsKeepToTheirConcurrency, transactionsAreAtomic, streamsHaveOneOrder,
		answersGoWithTheirWrites, racesLeaveOnlyTheirWinner,
	} {
		check(h.restored, f)
	}
	// A job that was not yet a run keeps its keys too, since they come from the job.
	before := first(charges(h), stepOf)
	for _, call := range charges(h.restored) {
		same := before[stepOf(call)]
		f.require(same == nil || same.Value == call.Value, "%v has another key than %v", call, same)
	}
	originals := first(h.audited(record.Logs, record.Read), name)
	for _, final := range h.restored.audited(record.Logs, record.Read) {
		if original := originals[final.Name]; original != nil {
			f.require(slices.Equal(final.Items, original.Items[:min(len(final.Items), len(original.Items))]), "%s begins otherwise than it did", final.Name)
		}
	}
}
