package check

import (
	"time"

	"keelson.dev/keelson/verify/record"
)

// sold ends a sale that has recorded these calls, each with its purpose for a key.
func (s *story) sold(status string, purposes ...string) {
	run := s.ended("r", status)
	run.Key = record.Sale
	for _, purpose := range purposes {
		run.Items = append(run.Items, record.Item{Name: purpose, Value: purpose + ":" + purpose})
	}
}

func inEverySaleAnd(more ...string) []string {
	return append(more, record.Pay, record.Notify, record.Pack, record.Label, record.Settle)
}

func (s *story) control(action string, outcome record.Outcome) {
	s.then(record.Op{Kind: record.Control, Name: "r", Value: action, Outcome: outcome})
}

func (s *story) stopAndFork(action, fork string) {
	s.then(record.Op{Kind: record.Control, Name: "source", Value: action})
	s.then(record.Op{Kind: record.Fork, Name: fork, Key: "source"})
}

// found has an operator find a run paused, and resume it.
func (s *story) found(reason string, resumed record.Outcome) { s.foundIn(0, reason, resumed) }

func (s *story) foundIn(generation int, reason string, resumed record.Outcome) {
	s.then(record.Op{Kind: record.Paused, Name: "r", Value: reason, Generation: generation})
	s.then(record.Op{Kind: record.Control, Client: record.Auditor, Name: "r", Value: "resume", Outcome: resumed})
}

func (s *story) heldAfterARestore(times int) {
	s.restored = &story{}
	for range times {
		s.restored.found(record.KeyInDoubt, record.OK)
	}
}

var deployForgeries = []forgery{
	{"a call is repeated under a new key", callsKeepTheirKeysThroughDeploys, func(s *story) {
		s.step(record.Called, "r", record.Pay, "k")
		s.step(record.Called, "r", record.Pay, either(s, "k", "other"))
	}},
	{"a new step gets an old one's key", callsKeepTheirKeysThroughDeploys, func(s *story) {
		s.step(record.Called, "r", record.Notify, "k")
		s.step(record.Called, "r", record.Warn, either(s, "other", "k"))
	}},
	{"a call is left behind on another path", callsKeepTheirKeysThroughDeploys, func(s *story) {
		s.step(record.Called, "r", record.Fax, record.Fax)
		s.sold("completed", either(s, []string{record.Fax}, nil)...)
	}},
	{"version 1 is half applied", versionsApplyWholeOrNotAtAll, func(s *story) {
		s.sold("completed", inEverySaleAnd(either(s, []string{record.Fax}, []string{record.Fax, record.Weigh})...)...)
	}},
	{"version 2 is half applied", versionsApplyWholeOrNotAtAll, func(s *story) {
		s.sold("completed", inEverySaleAnd(either(s, []string{record.Warn}, []string{record.Warn, record.Fax})...)...)
	}},
	{"a deploy fails a run", versionsApplyWholeOrNotAtAll, func(s *story) {
		s.sold(either(s, "completed", "failed"), inEverySaleAnd(record.Fax)...)
	}},
	{"a replay does not match", noRunIsBlocked, func(s *story) {
		s.step(either(s, record.Recorded, record.Blocked), "r", record.Pay, "")
		s.ended("r", "completed")
	}},
	{"the cluster pauses a run", noRunNeedsAnOperator, func(s *story) {
		s.control("pause", record.Unknown)
		s.then(record.Op{Kind: record.Paused, Name: "r", Value: either(s, record.Meddling, "the history does not match")})
	}},
	{"a run that is no fork is held before a call", noRunNeedsAnOperator, func(s *story) {
		s.stopAndFork("pause", either(s, "r", "other"))
		s.found(record.CallInDoubt, record.OK)
	}},
	{"the fork of a run that ended by itself is held", noRunNeedsAnOperator, func(s *story) {
		s.stopAndFork(either(s, "terminate", "cancel"), "r")
		s.found(record.CallInDoubt, record.OK)
	}},
	{"the fork of a sleeping run is held", noRunNeedsAnOperator, func(s *story) {
		s.step(record.Executed, "source", record.Away, "away:1")
		s.then(record.Op{Kind: record.Napping, Name: "source", Number: 1})
		s.now += either(s, record.NapTime, 0)
		s.stopAndFork("pause", "r")
		s.found(record.CallInDoubt, record.OK)
		s.ended("source", "terminated", record.Item{Name: record.Away, Value: "away:1"})
	}},
	{"a fork is held twice", noRunNeedsAnOperator, func(s *story) {
		s.stopAndFork("pause", "r")
		s.found(record.CallInDoubt, either(s, record.Unknown, record.OK))
		s.found(record.CallInDoubt, record.OK)
	}},
	{"a fork is held after its first call", noRunNeedsAnOperator, func(s *story) {
		s.stopAndFork("pause", "r")
		s.step(record.Executed, either(s, "source", "r"), record.Charge, "k")
		s.found(record.CallInDoubt, record.OK)
	}},
	{"a fork repeats a call unasked", forksAreHeldBeforeARepeatedCall, func(s *story) {
		s.step(record.Executed, "source", record.Charge, "k")
		s.stopAndFork("terminate", "r")
		if !s.lying {
			s.found(record.CallInDoubt, record.OK)
		}
		s.step(record.Executed, "r", record.Charge, "other")
		s.ended("source", "terminated")
	}},
	{"a run is held with no vouch", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Vouch, record.Wipe)})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"a run that began after a vouch is held", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += either(s, 0, time.Second)
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"a slow clock has a run held that was started through another node", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += time.Second
		s.then(record.Op{Kind: record.Fault, Name: record.SetClock, Node: "slow", Span: -time.Minute}).End += time.Second
		s.then(record.Op{Kind: record.Start, Name: "r", Node: either(s, "slow", "other")})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"a run is held that began later than a fast clock can explain", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.SetClock, Span: time.Minute}).End += time.Second
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += either(s, 30*time.Second, 90*time.Second)
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"a fast clock has a run held that was started through another node", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += time.Second
		s.then(record.Op{Kind: record.Fault, Name: record.SetClock, Node: "fast", Span: time.Minute}).End += time.Second
		s.then(record.Op{Kind: record.Start, Name: "r", Node: "other", Outcome: record.Unknown})
		s.then(record.Op{Kind: record.Start, Name: "r", Node: either(s, "fast", "other")})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"a courier that began long after a vouch is held", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.then(record.Op{Kind: record.Paused, Name: "r", Value: record.KeyInDoubt, Number: int64(either(s, time.Second, time.Minute))})
	}},
	{"one vouch holds a run twice", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.found(record.KeyInDoubt, record.OK)
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Vouch, record.Wipe)})
		s.found(record.KeyInDoubt, record.OK)
	}},
	{"one vouch holds a run twice over a new key", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.foundIn(1, either(s, record.KeyInDoubt, record.KeyMayBeNew), record.OK)
		s.foundIn(1, record.KeyMayBeNew, record.OK)
	}},
	{"one vouch holds a run again that has not continued as new", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.found(record.KeyInDoubt, record.OK)
		s.foundIn(either(s, 1, 0), record.KeyMayBeNew, record.OK)
	}},
	{"a restored cluster holds the fork of a run that ended by itself", noRunNeedsAnOperator, func(s *story) {
		s.stopAndFork(either(s, "terminate", "cancel"), "r")
		s.restored = &story{}
		s.restored.found(record.CallInDoubt, record.OK)
	}},
	{"the fork of a run that began after a vouch, and that nobody stopped, is held", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += either(s, 0, time.Second)
		s.then(record.Op{Kind: record.Start, Name: "source"})
		s.stopAndFork("cancel", "r")
		s.found(record.CallInDoubt, record.OK)
	}},
	{"a restore holds a run twice, after a drill's vouch for another cluster", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Vouch, record.VouchForOldDisk)})
		s.heldAfterARestore(2)
	}},
	{"a restore holds a run twice that began after the vouch", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.now += either(s, 0, time.Second)
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.heldAfterARestore(2)
	}},
	{"a restore holds a run once for each earlier vouch", noRunNeedsAnOperator, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.heldAfterARestore(either(s, 2, 3))
	}},
	{"a restore holds a run twice", noRunNeedsAnOperator, func(s *story) {
		s.restored = &story{}
		s.restored.found(record.KeyInDoubt, either(s, record.Unknown, record.OK))
		s.restored.found(record.KeyInDoubt, record.OK)
	}},
	{"an acknowledged resume is lost", noRunNeedsAnOperator, func(s *story) {
		s.control("pause", record.OK)
		s.control("resume", either(s, record.Unknown, record.OK))
		s.then(record.Op{Kind: record.Paused, Name: "r", Value: record.Meddling})
	}},
	{"a restore pauses a run", noRunNeedsAnOperator, func(s *story) {
		s.control("pause", either(s, record.OK, record.NotApplied))
		s.control("resume", record.OK)
		s.restored = &story{}
		s.restored.then(record.Op{Kind: record.Paused, Name: "r", Value: record.Meddling})
	}},
}

// deadUnseen has a job become a dead letter, for which the truth has an excuse. Another is seen, so that something is judged.
func deadUnseen(excuse func(pop, read *record.Op)) func(*story) {
	return func(s *story) {
		s.then(record.Op{Kind: record.Poll, Name: record.Fragile + "other", Value: "job"})
		s.then(record.Op{Kind: record.Offer, Name: record.Fragile})
		pop := s.then(record.Op{Kind: record.Poll, Name: record.Fragile, Outcome: record.Unknown})
		if read := s.then(record.Op{Kind: record.Reach, Name: record.Fragile}); !s.lying {
			excuse(pop, read)
		}
		s.audit(record.Dead, record.Fragile, "job")
	}
}

var popForgeries = []forgery{
	{"a job dies unseen", abandonedPopsCostNoAttempt, deadUnseen(func(pop, _ *record.Op) { pop.Outcome, pop.Value = record.OK, "job" })},
	{"a job dies though the node knew of the hang-up", abandonedPopsCostNoAttempt, func(s *story) {
		s.then(record.Op{Kind: record.HangUp, Name: record.Fragile})
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Halve, record.Split)})
		deadUnseen(func(_, _ *record.Op) {})(s)
	}},
	{"a job dies though every answer came", abandonedPopsCostNoAttempt, deadUnseen(func(pop, _ *record.Op) { pop.Code = "no_answer" })},
	{"a job dies though its partition answers", abandonedPopsCostNoAttempt, deadUnseen(func(_, read *record.Op) { read.Outcome = record.NotApplied })},
	{"a job dies though its partition answers at once", abandonedPopsCostNoAttempt, deadUnseen(func(_, read *record.Op) { read.End += 5 * time.Second })},
}
