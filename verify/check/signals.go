package check

import (
	"slices"
	"strings"

	"keelson.dev/keelson/verify/record"
)

// fate is what became of the copies of one signal to a cart, or of a job that was to start one. Its payload is unique,
// and is also its key if it is ever repeated.
type fate struct {
	// sends are all but the audit's, which is last, and nil if there is none.
	sends []*record.Op
	last  *record.Op
	read  int
	// undelivered has the reason for each copy that is listed.
	undelivered []string
}

// hasUsedItsKey tells whether a run has read the signal, or may have acted on it before it was terminated.
func (s *fate) hasUsedItsKey() bool { return s.read > 0 || slices.Contains(s.undelivered, "in_doubt") }

// fates is nil unless the audit has listed what is undelivered. A signal that reached another id than its own has no sends.
func fates(h *history) map[step]*fate {
	lists := h.audited("", record.Undelivered)
	if lists == nil {
		return nil
	}
	all := map[step]*fate{}
	of := func(id, payload string) *fate {
		if all[step{id, payload}] == nil {
			all[step{id, payload}] = &fate{}
		}
		return all[step{id, payload}]
	}
	for _, send := range h.ops[record.Send] {
		if s := of(send.Name, send.Value); send.Client == record.Auditor {
			s.last = send
		} else {
			s.sends = append(s.sends, send)
		}
	}
	for _, run := range h.audited(record.Cart, record.Holder) {
		for payload := range strings.FieldsSeq(run.Value) {
			of(run.Name, payload).read++
		}
		for i, item := range run.Items {
			setAside := i+1 < len(run.Items) && run.Items[i+1].Name == record.SetAside
			if item.Name == record.Added && item.Error == "" && !setAside {
				of(run.Name, item.Value).read++
			}
		}
	}
	for _, item := range lists[0].Items {
		s := of(item.Name, item.Value)
		s.undelivered = append(s.undelivered, item.Error)
	}
	return all
}

func wasAccepted(send *record.Op) bool  { return send.Outcome == record.OK && send.Number == 1 }
func wasDuplicate(send *record.Op) bool { return send.Outcome == record.OK && send.Number == 0 }

// The outcome of not_found is unknown only for the sake of other copies.
func mayBeAccepted(send *record.Op) bool {
	return wasAccepted(send) || send.Outcome == record.Unknown && send.Code != "not_found"
}

// The key of a copy that is undelivered is free again, so several copies may be accepted, but only one is read or in doubt.
func signalsAreReadOnceOrListed(h *history, f *finding) {
	terminated := first(where(possible(h.of(record.Cart, record.Control, record.Launch)), func(op *record.Op) bool {
		return op.Kind == record.Control && op.Value == "terminate" || op.IfRunning == record.PolicyReplace
	}), name)
	for signal, s := range fates(h) {
		found := s.read + len(s.undelivered)
		inDoubt := len(slices.DeleteFunc(slices.Clone(s.undelivered), func(reason string) bool { return reason != "in_doubt" }))
		f.require(s.read+inDoubt <= 1 && len(where(s.sends, wasAccepted)) <= found && found <= len(where(s.sends, mayBeAccepted)),
			"%v was read %d times and listed as %q after %v", signal, s.read, s.undelivered, s.sends)
		if inDoubt > 0 && terminated[signal.run] == nil {
			f.breach("%v is listed as in doubt, though nobody terminated or replaced a run of that id", signal)
		}
		if record.IsListed(signal.name) && slices.Contains(s.undelivered, "undecodable") {
			f.breach("%v was set aside, though it decodes", signal)
		}
	}
}

// A cart begins with a wait, so the run that is started for a signal reads it, unless somebody stops that run.
func signalsWithAStartReachARun(h *history, f *finding) {
	stopped := first(where(possible(h.of(record.Cart, record.Control, record.Launch)), func(op *record.Op) bool { return op.Value != "resume" || byAClient(op) }), name)
	for signal, s := range fates(h) {
		for _, send := range s.sends {
			if send.Workflow == "" {
				continue
			}
			mustBeRead := send.Outcome == record.OK && stopped[signal.run] == nil && record.IsListed(signal.name)
			f.require(send.Code != "run_ended" && send.Code != "not_found" && (!mustBeRead || s.read > 0), "%v was read %d times, and listed as %q", send, s.read, s.undelivered)
		}
	}
}

// The audit's repeat comes when all runs have ended, so just one answer to it is true.
func repeatedSignalsAreToldTheTruth(h *history, f *finding) {
	holders := groupBy(h.audited(record.Cart, record.Holder), name)
	for signal, s := range fates(h) {
		if last := s.last; last != nil && (last.Outcome == record.OK || last.Code == "run_ended" || last.Code == "not_found") {
			f.require(!wasAccepted(last) && wasDuplicate(last) == s.hasUsedItsKey() && (last.Code == "not_found") == (holders[signal.run] == nil),
				"%v came after the signal was read %d times, and listed as %q", last, s.read, s.undelivered)
		}
		copies := where(s.sends, mayBeAccepted)
		for _, send := range s.sends {
			switch {
			case wasDuplicate(send):
				f.require(slices.ContainsFunc(copies, func(c *record.Op) bool { return c.Start < send.End }) && s.read+len(s.undelivered) > 0,
					"%v is a duplicate of nothing: %v", send, s.sends)
			case send.Code == "run_ended" && send.Outcome == record.NotApplied:
				// Only a later run of the id can read it after that, and only from a later copy.
				later := slices.ContainsFunc(copies, func(c *record.Op) bool { return c.Outcome == record.Unknown || c.End > send.Start })
				f.require(s.read == 0 || later && len(holders[signal.run]) > 1, "%v was not too late: %v", send, s.sends)
			}
		}
	}
}
