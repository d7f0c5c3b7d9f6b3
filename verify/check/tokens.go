package check

import (
	"slices"

	"keelson.dev/keelson/verify/record"
)

func tokensAllowOnlyTheirRights(h *history, f *finding) {
	revoked := first(h.ops[record.Revoke], name)
	for _, use := range h.ops[record.UseToken] {
		if use.Value != record.ToRead {
			f.require(use.Outcome != record.OK, "%v succeeded", use)
		} else if revoke := revoked[use.Name]; revoke == nil || use.End < revoke.Start {
			f.require(use.Code != "unauthenticated" && use.Code != "denied", "%v was refused a good token", use)
		}
	}
}

// A node that has lost its disk may not know, until it has been in touch with another.
func revokedTokensAreRefused(h *history, f *finding) {
	revoked := first(where(acked(h.ops[record.Revoke]), func(op *record.Op) bool { return op.Number == 0 }), name)
	forgetting := where(h.ops[record.Fault], func(op *record.Op) bool { return op.Name == record.Rewind || op.Name == record.Trap })
	for _, use := range h.ops[record.UseToken] {
		if revoke := revoked[use.Name]; revoke != nil && revoke.End < use.Start {
			excused := slices.ContainsFunc(forgetting, func(fault *record.Op) bool { return fault.Node == use.Node && fault.Overlaps(use) })
			f.require(use.Outcome != record.OK || excused, "%v succeeded after %v", use, revoke)
		}
	}
}
