package check

import (
	"time"

	"keelson.dev/keelson/verify/record"
)

var (
	home = record.Item{Name: record.Home, Value: "home:1"}
	away = record.Item{Name: record.Away, Value: "away:1"}
	undo = record.Item{Name: record.Undo, Value: "undo:1 away:1"}
)

func (s *story) ended(id, status string, steps ...record.Item) *record.Op {
	return s.then(record.Op{Kind: record.History, Name: id, Key: record.Order, Value: status, Items: steps})
}

func (s *story) step(kind record.Kind, id, step, v string) {
	s.then(record.Op{Kind: kind, Name: id, Key: step, Value: v})
}

func effectsOf(lie ...string) func(*story) {
	return func(s *story) {
		s.ended("r", "completed", home)
		s.audit(record.Read, record.Effects, either(s, []string{home.Value}, lie)...)
	}
}

// ticks runs a schedule at the given seconds, while its partition serves.
func ticks(lie ...int64) func(*story) {
	return func(s *story) {
		var ids []string
		for _, second := range either(s, []int64{1, 2, 3}, lie) {
			s.now = min(time.Duration(second), 3) * time.Second
			ids = append(ids, "{tick}@"+time.Unix(second, 0).UTC().Format(time.RFC3339))
			s.step(record.Executed, ids[len(ids)-1], record.Tick, "")
			s.put(record.Heartbeat, "")
		}
		s.audit(record.Read, record.Ticks, ids...)
	}
}

var runForgeries = []forgery{
	{"a recorded step starts", recordedStepsNeverRunAgain, func(s *story) {
		s.step(either(s, record.Leased, record.Recorded), "r", record.Home, "")
		s.step(either(s, record.Recorded, record.Leased), "r", record.Home, "")
	}},
	{"code runs without a lease", recordedStepsNeverRunAgain, func(s *story) {
		s.step(record.Leased, "r", record.Home, "")
		s.step(record.Executed, "r", either(s, record.Home, record.Away), "")
	}},
	{"an effect is lost", effectsMatchHistories, effectsOf()},
	{"an effect applies twice", effectsMatchHistories, effectsOf(home.Value, home.Value)},
	{"an effect has no step", effectsMatchHistories, effectsOf(home.Value, "home:2")},
	{"what was sent is lost", effectsMatchHistories, func(s *story) {
		s.ended("r", "completed", home)
		s.audit(record.Read, record.Sent, either(s, []string{home.Value}, nil)...)
	}},
	{"a call changes its key", callsHaveOneKeyEach, func(s *story) {
		s.step(record.Executed, "r", record.Charge, "k")
		s.step(record.Executed, "r", record.Charge, either(s, "k", "other"))
	}},
	{"two calls share a key", callsHaveOneKeyEach, func(s *story) {
		s.step(record.Executed, "r", record.Charge, "k")
		s.step(record.Executed, "fork", record.Charge, either(s, "other", "k"))
	}},
	{"a run starts twice", runsStartOnceAndEndRightly, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r", Number: 1})
		s.then(record.Op{Kind: record.Start, Name: "r", Number: either[int64](s, 0, 1)})
		s.ended("r", "completed")
	}},
	{"a run is lost", runsStartOnceAndEndRightly, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r", Number: 1})
		s.ended(either(s, "r", "other"), "completed")
	}},
	{"a run ends wrongly", runsStartOnceAndEndRightly, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r", Value: record.Failing})
		s.ended("r", either(s, "failed", "completed"))
	}},
	{"a compensation is left out", compensationsRunOnce, func(s *story) { s.ended("r", "canceled", away, either(s, undo, home)) }},
	{"a fork compensates again", compensationsRunOnce, func(s *story) {
		s.ended("r", "terminated", away, either(s, home, undo))
		s.ended("fork", "failed", away, undo)
	}},
	{"a sleep is cut short", timersNeverFireEarly, func(s *story) {
		s.step(record.Executed, "r", record.Away, away.Value)
		s.now += either(s, record.NapTime, record.NapTime/2)
		s.step(record.Executed, "r", record.Charge, "k")
		s.ended("r", "completed", away)
	}},
	{"a signal arrives twice", signalsArriveOnce, func(s *story) {
		s.then(record.Op{Kind: record.Signal, Name: "r", Value: "x", Number: 1})
		s.ended("r", "completed", record.Item{Name: record.Answer, Value: "x"}, record.Item{Name: record.Answer, Error: either(s, "timed out", "")})
	}},
	{"a signal is lost", signalsArriveOnce, func(s *story) {
		s.step(record.Executed, "r", record.Charge, "k")
		s.now += either(s, record.WaitTime, 0)
		s.then(record.Op{Kind: record.Signal, Name: "r", Value: "x", Number: 1})
		s.ended("r", "completed", record.Item{Name: record.Answer, Error: "timed out"})
	}},
	{"two forks take over", forksCopyAndTakeOver, func(s *story) {
		s.ended("r", "terminated", home)
		for id, from := range map[string]int64{"one": 1, "two": either[int64](s, 0, 1)} {
			s.then(record.Op{Kind: record.Fork, Name: id, Key: "r", Number: from})
			s.ended(id, "completed", home)
		}
	}},
	{"a fork repeats what it copied", forksCopyAndTakeOver, func(s *story) {
		s.ended("r", "terminated", home)
		s.then(record.Op{Kind: record.Fork, Name: "fork", Key: "r", Number: 1})
		s.step(record.Executed, "fork", either(s, record.Away, record.Home), "")
		s.ended("fork", "completed", home)
	}},
	{"a terminated run goes on", controlsTakeEffect, func(s *story) {
		s.then(record.Op{Kind: record.Control, Name: "r", Value: "terminate"})
		s.step(record.Executed, "r", record.Home, either(s, "home:2", home.Value))
		s.ended("r", "terminated", home)
	}},
	{"a branch counts twice", branchesAndGenerationsRunOnce, func(s *story) {
		right := record.Item{Name: record.Count, Value: "3"}
		s.ended("r", "completed", right, right, record.Item{Name: record.Count, Value: either(s, "3", "4")}).Key = record.Rounds
	}},
	{"too many runs are under way", workflowsKeepToTheirConcurrency, func(s *story) {
		s.ended("r", "completed", record.Item{Name: record.Enter, Value: either(s, "2", "3")}).Key = record.Gated
	}},
	{"a run goes early", runsAreKeptForTheirRetention, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "r"})
		s.now += either(s, record.MaxAge, record.MaxAge/2)
		s.then(record.Op{Kind: record.Describe, Name: "r", Code: "not_found"})
	}},
	{"a schedule skips a time", schedulesStartEachTimeOnce, ticks(1, 3)},
	{"a schedule does not make up for a short outage", schedulesStartEachTimeOnce, func(s *story) {
		var ids []string
		for _, second := range []int64{1, either[int64](s, 200, 20)} {
			s.now = time.Duration(second) * time.Second
			ids = append(ids, "{tick}@"+time.Unix(second, 0).UTC().Format(time.RFC3339))
			s.step(record.Executed, ids[len(ids)-1], record.Tick, "")
		}
		for _, s.now = range []time.Duration{-2 * time.Second, s.now + 2*time.Second} {
			s.put(record.Heartbeat, "")
		}
		s.audit(record.Read, record.Ticks, ids...)
	}},
	{"a schedule repeats a time", schedulesStartEachTimeOnce, ticks(1, 2, 2, 3)},
	{"a schedule is early", schedulesStartEachTimeOnce, ticks(1, 2, 3, 4)},
}

// backupWith has x written before a backup, and y and then z during it.
func backupWith(lie ...string) func(*story) {
	return func(s *story) {
		s.enter("x")
		s.then(record.Op{Kind: record.Fault, Name: record.Backup}).End = time.Second
		s.enter("y")
		s.enter("z")
		s.audit(record.Scan, record.Entries, "x", "y", "z")
		s.then(record.Op{Kind: record.Fault, Name: record.Restore})
		s.restored = &story{}
		s.restored.audit(record.Scan, record.Entries, either(s, []string{"x", "y"}, lie)...)
	}
}

var clusterForgeries = []forgery{
	{"an old disk answers", oldDisksDoNotAnswer, func(s *story) {
		s.then(record.Op{Kind: record.Probe, Number: 1, Items: []record.Item{{Number: 2}}, Outcome: either(s, record.NotApplied, record.OK)})
	}},
	{"a run never ends", everythingGoesOn, func(s *story) {
		s.then(record.Op{Kind: record.Expect, Outcome: either(s, record.OK, record.Unknown)})
	}},
	{"a reader writes", tokensAllowOnlyTheirRights, func(s *story) {
		s.then(record.Op{Kind: record.UseToken, Value: either(s, record.ToRead, record.ToWrite)})
	}},
	{"a new token is refused", tokensAllowOnlyTheirRights, func(s *story) {
		s.then(record.Op{Kind: record.UseToken, Value: record.ToRead, Outcome: record.NotApplied, Code: either(s, "unavailable", "unauthenticated")})
	}},
	{"a revoked token works", revokedTokensAreRefused, func(s *story) {
		s.then(record.Op{Kind: record.Revoke})
		s.then(record.Op{Kind: record.UseToken, Outcome: either(s, record.NotApplied, record.OK)})
	}},
	{"a backup lacks an earlier write", aBackupIsOfOneInstant, backupWith()},
	{"a backup has a hole", aBackupIsOfOneInstant, backupWith("x", "z")},
	{"a restored call has a new key", aRestoredClusterGoesOn, func(s *story) {
		s.step(record.Executed, "r", record.Charge, "k")
		s.restored = &story{}
		s.restored.step(record.Leased, "r", record.Charge, "")
		s.restored.step(record.Executed, "r", record.Charge, either(s, "k", "other"))
	}},
	{"a restored run repeats an effect", aRestoredClusterGoesOn, func(s *story) {
		s.restored = &story{lying: s.lying}
		effectsOf(home.Value, home.Value)(s.restored)
	}},
}
