package check

import "keelson.dev/keelson/verify/record"

// ask makes a request about the one id of these stories. A run's uid is the same as its input.
func (s *story) ask(kind record.Kind, op record.Op) *record.Op {
	op.Kind, op.Name = kind, record.Echo
	return s.then(op)
}

func (s *story) create(input, ifRunning, ifEnded string) *record.Op {
	return s.ask(record.Launch, record.Op{Value: input, UID: input, Number: 1, IfRunning: ifRunning, IfEnded: ifEnded})
}

// heldBy lists the id's runs from the latest on. That one has completed, and the others have the given status.
func (s *story) heldBy(status string, inputs ...string) {
	for age, input := range inputs {
		run := s.ask(record.Holder, record.Op{Client: record.Auditor, Value: input, UID: input, Number: int64(age), Result: status})
		if age == 0 {
			run.Result = "completed"
		}
	}
}

// replacing has a run with some status replaced under the given policies. In the lie it has another status.
func replacing(ifRunning, ifEnded, status, lie string) func(*story) {
	return func(s *story) {
		s.create("a", "", "")
		s.create("b", ifRunning, ifEnded)
		s.heldBy(either(s, status, lie), "b", "a")
	}
}

var idForgeries = []forgery{
	{"an execute gets another input's result", startsGiveOnlyTheirOwnResults, func(s *story) {
		s.ask(record.Execute, record.Op{Value: "b", IfEnded: either(s, record.PolicyUseExisting, record.PolicyReplaceIfFailed), Result: record.Listed("a")})
		s.heldBy("", "a")
	}},
	{"a start gets an ended run by its policy for live ones", startsGiveOnlyTheirOwnResults, func(s *story) {
		s.ask(record.Await, record.Op{UID: "a", Result: record.Listed("a"), Outcome: either(s, record.Unknown, record.OK)})
		s.ask(record.Launch, record.Op{Value: "b", IfRunning: record.PolicyUseExisting, UID: "a"})
		s.heldBy("", "a")
	}},
	{"a start gets a run that has been replaced", startsGiveOnlyTheirOwnResults, func(s *story) {
		s.create("b", "", record.PolicyReplace)
		s.ask(record.Launch, record.Op{Value: "a", IfEnded: record.PolicyUseExisting, UID: either(s, "b", "a")})
		s.heldBy("completed", "b", "a")
	}},
	{"an await gets the result of the next run", startsGiveOnlyTheirOwnResults, func(s *story) {
		s.ask(record.Await, record.Op{UID: "a", Result: either(s, "terminated", record.Listed("b"))})
		s.heldBy("terminated", "b", "a")
	}},
	{"a live run is replaced unasked", idsPassOnAsPoliciesSay, replacing("", record.PolicyReplace, "completed", "terminated")},
	{"an ended run is replaced unasked", idsPassOnAsPoliciesSay, replacing(record.PolicyReplace, "", "terminated", "completed")},
	{"a completed run is replaced as failed", idsPassOnAsPoliciesSay, replacing("", record.PolicyReplaceIfFailed, "failed", "completed")},
	{"a repeat replaces its own run", idsPassOnAsPoliciesSay, func(s *story) {
		for _, key := range []string{"one", either(s, "two", "one")} {
			s.ask(record.Launch, record.Op{Value: "a", Key: key, IfEnded: record.PolicyReplace, Outcome: record.Unknown})
		}
		s.heldBy("completed", "a", "a")
	}},
	{"a repeat under its key is refused", idsPassOnAsPoliciesSay, func(s *story) {
		s.create("a", record.PolicyFail, "").Key = "one"
		s.ask(record.Launch, record.Op{Value: "a", Key: either(s, "two", "one"), IfRunning: record.PolicyFail, Outcome: record.NotApplied, Code: "already_exists"})
		s.heldBy("", "a")
	}},
	{"the same start is refused", idsPassOnAsPoliciesSay, func(s *story) {
		s.create("a", "", "")
		s.ask(record.Launch, record.Op{Value: either(s, "b", "a"), Outcome: record.NotApplied, Code: "already_exists"})
		s.heldBy("", "a")
	}},
}
