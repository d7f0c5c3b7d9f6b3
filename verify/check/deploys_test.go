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
		s.then(record.Op{Kind: record.Fork, Name: either(s, "r", "other"), Key: "source"})
		s.then(record.Op{Kind: record.Paused, Name: "r", Value: record.CallInDoubt})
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
