package workflow

import (
	"bytes"
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// One run may use the same existing run in thousands of starts, and has a Child row for each. Once the list of followers is long,
// those share an entry in it. The end that is sent for that entry then visits the follower's rows for the id, one with each notice.

// shareEntry tells whether an entry of the same follower will answer for this one too. The search that follows gives its row the uid.
func (r *run) shareEntry(follower *pb.Follower) bool {
	if !r.tx.HasFormat(12) || len(r.Followers) < api.MaxFollowers || follower.ChildUid == "" {
		return false
	}
	for _, f := range r.Followers {
		if !f.Gone && f.RunId == follower.RunId && bytes.Equal(f.Incarnation, follower.Incarnation) && f.KnownUid == follower.KnownUid {
			f.SharedUid = cmp.Or(f.KnownUid, r.uid())
			return true
		}
	}
	return false
}

// takeEnded is the follower's part, and returns the notice for its next row if the end is shared. Such a notice has no ticket.
func takeEnded(tx *state.Tx, id string, to *pb.Follower, end *pb.Arrival) (further []*pb.Message) {
	r := load(tx, to.RunId)
	if to.SharedUid == "" {
		r.childEnded(id, to, end)
		return nil
	}
	rows := tx.Key(Children).Name(r.id).Name(id)
	from := rows
	if to.Ticket != 0 {
		r.childEnded(id, to, end)
	} else {
		from = tx.Key(Children).Name(r.id).Name(id).Name(to.ChildUid).End()
		if child := r.child(id, to.ChildUid); child != nil && cmp.Or(child.Uid, to.ChildUid) == to.SharedUid {
			r.childEnded(id, r.asFollower(to.ChildUid, child.Ticket), end)
		}
	}
	if keys, _ := tx.Keys(from, rows.End(), 1); len(keys) > 0 {
		parts := keys[0].Parts()
		_, _, uid := parts.Name(), parts.Name(), parts.Name()
		return []*pb.Message{endMessage(id, &pb.Follower{RunId: to.RunId, ChildUid: uid, SharedUid: to.SharedUid}, &pb.Ending{Result: end.Result, Failure: end.Failure}, end.Aftermath)}
	}
	return nil
}
