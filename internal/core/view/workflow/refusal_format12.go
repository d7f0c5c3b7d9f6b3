package workflow

import (
	"bytes"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// This is logic that only entries of format 12 use. It treats keyed signals and updates as refusal_once.go treats transactions.

// refusalKey is nil for an effect that cannot be repeated.
func refusalKey(tx *state.Tx, s *api.Signal) state.Key {
	if !isKeyed(s) || s.Start != nil {
		return nil
	}
	return signalRow(tx, Refusals, s)
}

func noteSignalsSendingTimes(tx *state.Tx, cmd *api.Command, code api.Code) {
	if code == api.Code_CODE_RUN_ENDED || code == api.Code_CODE_NOT_FOUND {
		for _, effect := range cmd.Effects {
			noteSendingTime(tx, refusalKey(tx, effect.GetSignal()), cmd, code)
		}
	}
}

// fencedSession is nil if the row holds for all senders. A signal that has come before its run is often sent again by another,
// whose clock may be slow. So that refusal holds only for its own session.
func fencedSession(kept *pb.OldSignalKey, cmd *api.Command, code api.Code) []byte {
	if cmd.Id.GetFirstSentMs() < kept.SinceMs {
		return kept.PayloadMark
	}
	if code == api.Code_CODE_NOT_FOUND && (kept.ScheduledMs == 0 || len(kept.PayloadMark) > 0) {
		return cmd.Id.GetSession()
	}
	return nil
}

// checkSignalsNotOvertaken refuses a command with a signal whose later copy has been refused, unless a third has been accepted since.
func checkSignalsNotOvertaken(tx *state.Tx, cmd *api.Command, sentByMs int64) *api.Error {
	for _, effect := range cmd.Effects {
		s := effect.GetSignal()
		row := refusalKey(tx, s)
		if row == nil {
			continue
		}
		refused := new(pb.OldSignalKey)
		if !tx.Load(row, refused) || sentByMs >= refused.SinceMs || len(refused.PayloadMark) > 0 && !bytes.Equal(refused.PayloadMark, cmd.Id.Session) {
			continue
		}
		if duplicate, err := load(tx, s.RunId).judgeRepeat(s); !duplicate && err == nil {
			return api.Errorf(api.Code_CODE_RUN_ENDED, "a later copy of %q has found no live run %q, and its sender was told so: "+
				"send it again if it is meant for a new run", s.Name, s.RunId)
		}
	}
	return nil
}
