package workflow

import (
	"strings"
	"unicode/utf8"

	"keelson.dev/keelson/api"
)

// Before format 14 an end has no report on its compensations, and neither has one from an SDK of that time.
// Their errors are then found in the words of the run's failure.

func (r *run) saysCompensationFailed() bool {
	// The words of a terminate are an operator's.
	if r.tx.HasFormat(14) && r.Ending.Status == api.RunStatus_RUN_STATUS_TERMINATED {
		return false
	}
	why := r.Ending.Failure
	says := strings.Contains(why.GetMessage(), api.CompensationFailedWords) || why.HasCause(api.CompensationFailedCode)
	return says && (r.Ending.UndoError == nil || r.hasJoinWithoutReport())
}

// hasJoinWithoutReport tells whether losers have compensated before the run's format or its worker had reports.
func (r *run) hasJoinWithoutReport() bool {
	events := r.events()
	r.tx.Spend(len(events) * eventWork)
	for _, join := range undoneBy(events) {
		if !join.UndoReported {
			return true
		}
	}
	return false
}

func (r *run) listErrorInWords() {
	var events []*api.Event
	if r.tx.HasFormat(13) && r.HasFailedCompensation {
		events = r.events()
		r.tx.Spend(len(events) * eventWork)
	}
	r.listError(withoutReportedUndos(events), "a compensation of the run, or of a child whose error it has passed on,", "", r.Ending.Failure.Message)
}

// mayHideCompensation tells whether the run's failure could be silent about a compensation that has returned an error.
func (r *run) mayHideCompensation(why *api.Failure) bool {
	text := why.GetMessage()
	// An SDK from before format 12 adds no cause to a message that its codec hides, and a later one needs room for it.
	if strings.HasPrefix(text, sealedTextPrefix) && (!r.HolderOpensCalls || len(why.Causes) >= api.MaxCauses) {
		return true
	}
	// The message may have been cut before the words. One that is sealed, or passes on a sealed one, is cut sooner.
	if strings.HasPrefix(strings.TrimPrefix(text, " "), sealedTextPrefix) {
		return len(text) >= api.MaxTextBytes/4
	}
	return len(text) > api.MaxTextBytes-utf8.UTFMax
}
