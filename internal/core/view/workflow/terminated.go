package workflow

import (
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A terminated member counts as work that may still act until it has left, since it tells of its remnants only once the order has
// arrived. One that has completed by then passes no order on, and may stay for runs that do not end by themselves. So it answers
// that it is spared, and only its remnants count from then on. So does one that has nothing but spared members left.

// countTerminated is for a scope whose members are all about to be terminated.
func (s *scope) countTerminated() {
	if s.TerminatedBelow = s.tx.Last() + 1; s.tx.HasFormat(14) {
		s.Terminated = new(s.Members - s.Remnants - s.Watches - s.Spared)
	}
}

// uncountTerminated is for a member that leaves or is spared.
func (s *scope) uncountTerminated(m *pb.Membership, member *pb.Member) {
	if s.Terminated != nil && m.Number < s.TerminatedBelow && !isRemnant(member) && !member.Spared {
		invariant.Assert(*s.Terminated > 0, "a scope counts each of its terminated members")
		*s.Terminated--
	}
}

func (s *scope) hasTerminatedMembers() bool {
	if s.Terminated != nil {
		return *s.Terminated > 0
	}
	if s.TerminatedBelow == 0 || s.Members == s.Remnants+s.Watches+s.Spared {
		return false
	}
	keys, gaveUpAt := s.tx.Keys(s.members(), s.members().Uint(s.TerminatedBelow), 1)
	return len(keys) > 0 || gaveUpAt != nil
}

func sparedMessage(m *pb.Membership) *pb.Message {
	return noticeMessage(&pb.Notice{Membership: m, Kind: &pb.Notice_Spared{Spared: true}}, nil)
}

// tellIfSpared is for the scope of a member that has passed a termination on, and may stay only for members that are spared.
// It follows tellOfRemnants.
func (s *scope) tellIfSpared() []*pb.Message {
	if s == nil || s.Membership == nil || s.Terminated == nil || *s.Terminated > 0 {
		return nil
	}
	return []*pb.Message{sparedMessage(s.Membership)}
}

func takeSpared(tx *state.Tx, m *pb.Membership) (further []*pb.Message) {
	member := new(pb.Member)
	if !tx.Load(memberKey(tx, m), member) || member.Spared {
		return nil
	}
	s := loadScope(tx, m.Slot, m.Scope)
	s.uncountTerminated(m, member)
	s.Spared++
	member.Spared = true
	tx.Save(memberKey(tx, m), member)
	if s.save(); s.freesLosers() {
		s.wakeRun()
	}
	return s.tellIfSpared()
}
