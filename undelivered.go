package keelson

import (
	"keelson.dev/keelson/api"
)

// Undelivered has a dead letter for everything that Keelson has accepted and then could not deliver, such as a signal
// that its run never read. List them with [Queue.DeadLetters]: Job.Undelivered says what each was, and LastError why it is
// there. Nothing delivers them later. Once one is dealt with, delete it with [Queue.Discard].
//
// The payload is a signal's payload or a start's input, as it was encoded. For any other write it is an encoded [api.Effect].
var Undelivered = NewQueue[[]byte](api.UndeliveredQueue)

// UndeliveredReason is why something is in [Undelivered].
type UndeliveredReason string

// The reasons.
const (
	// UndeliveredUnread is for a signal whose run ended without reading it.
	UndeliveredUnread UndeliveredReason = "unread"
	// UndeliveredInDoubt is for a signal whose run was terminated before it had recorded another step, while a worker
	// may have been making a call for it. Its key still counts as used. With the kind "compensation", it is for [OwedInDoubt].
	UndeliveredInDoubt UndeliveredReason = "in_doubt"
	// UndeliveredRunEnded is for a signal from an outbox that arrived after its run had ended.
	UndeliveredRunEnded UndeliveredReason = "run_ended"
	// UndeliveredNeverStarted is for a signal that came before its run, which did not start within the retention of runs.
	UndeliveredNeverStarted UndeliveredReason = "never_started"
	// UndeliveredUndecodable is for a signal whose payload the run's code could not decode.
	UndeliveredUndecodable UndeliveredReason = "undecodable"
	// UndeliveredIDTaken is for a job, a schedule, a child or a start from an outbox whose run id was taken.
	UndeliveredIDTaken UndeliveredReason = "id_taken"
	// UndeliveredFailed is for any other write from an outbox that failed, such as an add to a key that holds no number.
	UndeliveredFailed UndeliveredReason = "failed"
	// UndeliveredCompensationFailed is for [OwedFailed]. Its target is the run, and its payload that run's input.
	UndeliveredCompensationFailed UndeliveredReason = "compensation_failed"
)

// OwedCompensation says why a run may have left standing what it should have undone. It is "" for a run that has not.
// Such a run is listed in [Undelivered] too, with the kind "compensation".
type OwedCompensation string

// A run keeps the graver, also after its dead letter is discarded.
const (
	// OwedFailed means that a compensation has failed for good, or that a terminate has left one undone.
	OwedFailed OwedCompensation = "failed"
	// OwedInDoubt means that nothing shows whether all was undone. Read the run's history before you act.
	OwedInDoubt OwedCompensation = "in_doubt"
)

// UndeliveredInfo describes a job of [Undelivered].
type UndeliveredInfo struct {
	Reason UndeliveredReason
	// Kind is such as "signal", "start", "compensation" or "add", and Target is the run id, or the key, that it was for.
	Kind, Target string
	// UID is that of the run which it was for, or which had taken a start's id, if there was one. With it, [RunOptions] find
	// that run even after another has replaced it.
	UID string
	// Step names a compensation's step, if one is known.
	Step string
	// Signal and SignalKey are a signal's name and key.
	Signal, SignalKey string
	// Workflow is that of a start, and Queue is set if the start was a job.
	Workflow, Queue string
}

func undeliveredInfoOf(u *api.Undelivered) *UndeliveredInfo {
	if u == nil {
		return nil
	}
	return &UndeliveredInfo{
		Reason: UndeliveredReason(u.Reason.Name()), Kind: u.Kind, Target: u.Target, UID: u.Uid, Step: u.Step,
		Signal: u.Signal, SignalKey: u.SignalKey, Workflow: u.Workflow, Queue: u.Queue,
	}
}
