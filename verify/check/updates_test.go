package check

import (
	"time"

	"keelson.dev/keelson/verify/record"
)

const someDesk = record.Served + "1"

func (s *story) asked(input string, outcome record.Outcome, answer string) *record.Op {
	ask := s.then(record.Op{Kind: record.Ask, Name: someDesk, Value: input, Outcome: outcome, Result: answer})
	if outcome != record.OK {
		ask.Code = runEnded
	}
	return ask
}

func (s *story) memos(texts ...string) {
	for _, text := range texts {
		s.then(record.Op{Kind: record.Memo, Name: someDesk, Value: text, Number: 1})
	}
}

// chose is one replay of a desk's selects.
func (s *story) chose(values ...string) {
	for i, v := range values {
		s.then(record.Op{Kind: record.Chose, Name: someDesk, Number: int64(i), Value: v})
	}
}

func (s *story) contest(winner, left, child string) {
	s.then(record.Op{Kind: record.Chose, Name: "c", Value: winner})
	s.ended("c", "completed", record.Item{Name: "add0", Value: left}).Key = record.Contest
	s.ended("c"+record.Bound, child).Key = record.Sleeper
}

var updateForgeries = []forgery{
	{"the answer is that of another attempt", answersGoWithTheirWrites, func(s *story) {
		s.asked("a", record.OK, either(s, "a:1", "a:2"))
		s.audit(record.Read, record.Served, "a:1")
	}},
	{"a step applies and its caller gets no answer", answersGoWithTheirWrites, func(s *story) {
		s.asked("a", record.Unknown, "")
		s.audit(record.Read, record.Served, either(s, "b:1", "a:1"))
	}},
	{"a signal is served twice", answersGoWithTheirWrites, func(s *story) {
		s.audit(record.Read, record.Served, "a:1", either(s, "b:1", "a:2"))
	}},
	{"a repeat gets another answer", updatesHaveOneTrueOutcome, func(s *story) {
		s.chose("a")
		s.asked("a", record.OK, "a:1")
		s.asked("a", record.OK, either(s, "a:1", "a:2"))
	}},
	{"an update that the code took is said to be not applied", updatesHaveOneTrueOutcome, func(s *story) {
		s.chose(either(s, "b", "a"))
		s.asked("a", record.NotApplied, "")
	}},
	{"an answer is lost at a run's orderly end", updatesHaveOneTrueOutcome, func(s *story) {
		s.chose(record.Ignored, "a")
		s.asked(either(s, record.Ignored, "a"), record.Unknown, "")
	}},
	{"a caller waits on after the run's end", updatesHaveOneTrueOutcome, func(s *story) {
		ask := s.asked("a", record.NotApplied, "")
		ask.Client, ask.Code = record.Auditor, either(s, runEnded, "")
	}},
	{"a select passes over an earlier signal", selectsTakeWhatCameFirst, func(s *story) {
		s.memos("a", "b")
		s.chose(either(s, "a", "b"))
	}},
	{"two selects take one signal", selectsTakeWhatCameFirst, func(s *story) {
		s.memos("a", "b")
		s.chose("a", either(s, "b", "a"))
	}},
	{"a replay chooses otherwise", selectsTakeWhatCameFirst, func(s *story) {
		s.memos("a")
		s.chose("a")
		s.chose(either(s, "a", ""))
	}},
	{"a deadline is early", selectsTakeWhatCameFirst, func(s *story) {
		s.chose("")
		s.now += either(s, time.Second, 0)
		s.chose("", "")
	}},
	{"a deadline beats a signal that was there", selectsTakeWhatCameFirst, func(s *story) {
		s.memos("a", "b")
		s.chose("a")
		s.now += time.Second
		s.chose("a", either(s, "b", ""))
	}},
	{"a loser does not compensate", racesLeaveOnlyTheirWinner, func(s *story) { s.contest("1", either(s, "1", "3"), "canceled") }},
	{"a race names a loser", racesLeaveOnlyTheirWinner, func(s *story) { s.contest(either(s, "1", "2"), "1", "canceled") }},
	{"a loser's child goes on", racesLeaveOnlyTheirWinner, func(s *story) { s.contest("1", "1", either(s, "canceled", "waiting")) }},
}
