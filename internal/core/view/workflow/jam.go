package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Two limits can jam each other, if a run under each waits for one that the other holds back. No run sees that circle, and a gate
// does not know who has its permits. So a run that keeps one room while it waits for another leaves a note in Jams, which soon
// expires. Whoever is held for the first room reads those notes, and tells that it is held for the second too.

// maxJamsRead bounds the answer to one held run.
const maxJamsRead = 32

func jamSlot(namespace string, room *pb.Room) uint32 {
	return api.RouteSlot(namespace, room.Workflow+"/"+room.Key)
}

func reportJam(kept *pb.Room, awaited *pb.Held) *pb.Message {
	return noticeMessage(&pb.Notice{Kind: &pb.Notice_Jam{Jam: &pb.Jam{Kept: kept, Awaited: awaited.Room, ForMs: awaited.ForMs}}}, nil)
}

func askForJams(id string, held *pb.Held) *pb.Message {
	return noticeMessage(&pb.Notice{RunId: id, Kind: &pb.Notice_Jam{Jam: &pb.Jam{Kept: held.Room, ForMs: held.ForMs}}}, nil)
}

// takeJam keeps a note, or returns the answers to the run that asks.
func takeJam(tx *state.Tx, asker string, jam *pb.Jam) (further []*pb.Message) {
	notes := tx.Key(Jams).Name(jam.Kept.Workflow).Name(jam.Kept.Key)
	if jam.Awaited != nil {
		keepNote(tx, notes.Name(jam.Awaited.Workflow).Name(jam.Awaited.Key).In(jamSlot(tx.Namespace, jam.Kept)), tx.Now+jam.ForMs)
		return nil
	}
	for _, row := range keysIn(tx, notes, maxJamsRead) {
		parts := row.Parts()
		_, _, workflow, key := parts.Name(), parts.Name(), parts.Name(), parts.Name()
		held := &pb.Held{Room: &pb.Room{Workflow: workflow, Key: key}, ForMs: jam.ForMs}
		further = append(further, noticeMessage(&pb.Notice{RunId: asker, Kind: &pb.Notice_Held{Held: held}}, nil))
	}
	return further
}
