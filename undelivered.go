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
	// may have been making a call for it. Its key still counts as used.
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
	// UndeliveredCompensationFailed is for a compensation that has failed for good. Its target is the run, and its payload that run's input.
	UndeliveredCompensationFailed UndeliveredReason = "compensation_failed"
)

// UndeliveredInfo describes a job of [Undelivered].
type UndeliveredInfo struct {
	Reason UndeliveredReason
	// Kind is such as "signal", "start" or "add", and Target is the run id, or the key, that it was for.
	Kind, Target string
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
		Reason: UndeliveredReason(u.Reason.Name()), Kind: u.Kind, Target: u.Target,
		Signal: u.Signal, SignalKey: u.SignalKey, Workflow: u.Workflow, Queue: u.Queue,
	}
}
