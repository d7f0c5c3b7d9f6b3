package workflow

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run keeps its room through a wait for a signal, which names no sender. If that is to come from a relative which is held for the
// same room, both wait until an operator acts. Nothing tells that from a sound wait, so the held run's description names the relative.
// It learns of one whenever it tells that it is held, and keeps a note that soon expires.

func (r *run) mayAskChildrenForKeeper() bool {
	return r.tx.HasFormat(14) && r.StandsAside && r.scope() != nil
}

// askChildrenForKeeper asks only the first few. The run's ancestors hear that it is held in any case.
func (r *run) askChildrenForKeeper(held *pb.Held) (messages []*pb.Message) {
	if r.mayAskChildrenForKeeper() {
		for _, id := range r.unfinishedChildIDs() {
			messages = append(messages, r.keeperMessage(pb.Held_HAND_BACK_IS_KEPT, id, held))
		}
	}
	return messages
}

func (r *run) keeperMessage(stage pb.Held_HandBack, to string, about *pb.Held) *pb.Message {
	held := &pb.Held{Room: about.Room, ForMs: about.ForMs, RunId: r.id, HandBack: stage}
	return noticeMessage(&pb.Notice{RunId: to, Kind: &pb.Notice_Held{Held: held}}, nil)
}

// tellIfKeeper answers a held run for which this one makes no room.
func (r *run) tellIfKeeper(held *pb.Held) []*pb.Message {
	i := r.permitFor(held.Room)
	if !r.tx.HasFormat(14) || held.RunId == "" || i < 0 || r.Permits[i].Ask != 0 ||
		!slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return awaitsAnySignal(o.Step) }) {
		return nil
	}
	return []*pb.Message{r.keeperMessage(pb.Held_HAND_BACK_KEPT, held.RunId, held)}
}

func (r *run) noteKeeper(held *pb.Held) {
	keepNote(r.tx, r.tx.Key(RoomKeepers).Name(r.id).Name(held.RunId).In(r.slot), r.tx.Now+2*held.ForMs)
}

// keepNote has a row stand until a time, unless it does for longer.
func keepNote(tx *state.Tx, row state.Key, untilMs int64) {
	note := new(pb.Grace)
	if tx.Load(row, note); note.UntilMs < untilMs {
		tx.Reschedule(state.Deadlines, row, note.UntilMs, untilMs)
		tx.Save(row, &pb.Grace{UntilMs: untilMs})
	}
}

func (r *run) keeperTrouble() *api.Failure {
	if !limit.Asking(r.Permits) {
		return nil
	}
	for _, row := range keysIn(r.tx, r.tx.Key(RoomKeepers).Name(r.id), 1) {
		parts := row.Parts()
		parts.Name()
		return failure(api.Failure_KIND_REFUSED, fmt.Sprintf("the run waits for room under a limit, and its relative %q keeps that room "+
			"while it waits for a signal: if the signal is to come from this run, raise the limit", parts.Name()))
	}
	return nil
}
