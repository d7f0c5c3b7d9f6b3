package check

import (
	"testing"
	"time"

	"keelson.dev/keelson/verify/record"
)

func drilled(drill string) func(*story) {
	return func(s *story) {
		s.then(record.Op{Kind: record.Look, Name: drill, Outcome: record.NotApplied, Items: []record.Item{{Value: "new"}}})
		s.then(record.Op{Kind: record.Look, Name: drill, Value: either(s, "new", "old"), Items: []record.Item{{Value: "newer"}, {Value: "new"}}})
	}
}

var extraForgeries = []forgery{
	{"a key is taken by another route", idempotencyKeysAreKeptByRoute, func(s *story) {
		s.then(record.Op{Kind: record.Add, Name: record.Counters + "{twin0}", Outcome: record.NotApplied, Code: either(s, "unavailable", "idempotency_mismatch")})
	}},
	{"a new request is too old", noRequestIsTooOld, func(s *story) {
		s.then(record.Op{Kind: record.Put, Client: "client", Outcome: record.Unknown, Code: either(s, "unavailable", "too_old")})
	}},
	{"an expired key is read", keysExpireInTime, func(s *story) {
		s.then(record.Op{Kind: record.Put, Name: record.Overdue, Value: "x", Span: time.Second})
		s.then(record.Op{Kind: record.Get, Name: record.Overdue, Value: "x"}).End += time.Minute
		s.now += 2 * time.Second
		s.then(record.Op{Kind: record.Get, Name: record.Overdue, Value: either(s, "", "x")})
	}},
	{"a lease runs out on its way", popsInTransactionsGiveLiveLeases, func(s *story) {
		s.then(record.Op{Kind: record.Pop, Name: record.TxQueue, Key: "lease", Span: time.Second}).End += 2 * time.Second
		s.now += either(s, 3*time.Second, 2*time.Second)
		s.then(record.Op{Kind: record.Ack, Name: record.TxQueue, Key: "lease", Outcome: record.NotApplied, Code: "lease_lost"})
	}},
	{"a pop misses a ready job", popsInTransactionsFindReadyJobs, func(s *story) {
		s.then(record.Op{Kind: record.PopAll, Number: either[int64](s, 0, 1)})
	}},
	{"a branch takes both paths", branchesTakeOnePath, func(s *story) {
		for _, purpose := range []string{record.Label, record.Warn, either(s, record.Label, record.Weigh)} {
			s.step(record.Called, "r", purpose, purpose)
		}
		s.ended("r", "completed").Key = record.Invoice
	}},
	{"a leg never fails", stepsFailElsewhereToo, func(s *story) {
		s.ended("r", either(s, "failed", "waiting"), home, record.Item{Name: record.Away, Error: "no room"}, undo).Key = record.Trip
	}},
	{"a leg fails only once its key is left alone", stepsFailElsewhereToo, func(s *story) {
		s.then(record.Op{Kind: record.Unschedule})
		s.now += either(s, time.Second, time.Minute)
		s.step(record.Leased, "r", record.Away, "")
		s.ended("r", "failed", home, record.Item{Name: record.Away, Error: "no room"}, undo).Key = record.Trip
	}},
	{"a trip does not compensate", stepsFailElsewhereToo, func(s *story) {
		s.ended("r", "failed", record.Item{Name: record.Away, Error: "no room"}, either(s, undo, home)).Key = record.Trip
	}},
	{"a sound step fails", soundStepsDoNotFail, func(s *story) {
		s.step(record.Leased, "r", record.Count, "")
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.PauseWorker, record.Isolate)})
		s.ended("r", "failed").Key = record.Rush
		s.ended("other", "completed").Key = record.Rush
	}},
	{"a fork refunds again", chargesAreRefundedOnce, func(s *story) {
		s.step(record.Called, "{r}", record.Refund, "k")
		s.step(record.Called, either(s, "{other}-fork", "{r}-fork"), record.Refund, "other")
	}},
	{"a call begins long after a terminate", noCallBeginsAfterATerminate, func(s *story) {
		s.then(record.Op{Kind: record.Control, Name: record.Dawdler, Value: "terminate"})
		s.now += either(s, 0, time.Second)
		s.then(record.Op{Kind: record.Acted, Name: record.Dawdler}).End += time.Minute
	}},
	{"a restart gives the old run", replacingStartsReplace, func(s *story) {
		s.then(record.Op{Kind: record.Launch, Name: record.Roamer, UID: "old", Number: 1})
		s.then(record.Op{Kind: record.Launch, Name: record.Roamer, UID: either(s, "new", "old"), Number: either[int64](s, 1, 0)})
	}},
	{"a replace is refused", replacingStartsReplace, func(s *story) {
		s.then(record.Op{Kind: record.Launch, Name: record.Roamer, UID: "old", Number: 1})
		s.then(record.Op{Kind: record.Launch, Name: record.Roamer, UID: "new", Number: 1})
		s.then(record.Op{Kind: record.Launch, Name: record.Roamer, Outcome: record.NotApplied, Code: either(s, "unavailable", "already_exists")})
	}},
	{"a removed schedule goes on", schedulesStandOnlyAsAsked, func(s *story) {
		s.then(record.Op{Kind: record.Plan, Name: record.Chime, Span: time.Second})
		s.then(record.Op{Kind: record.Unplan, Name: record.Chime, Outcome: either(s, record.Unknown, record.OK)})
		s.ended("{"+record.Chime+"}@1970-01-01T00:00:01Z", "completed").Key = record.Chime
	}},
	{"a replaced schedule goes on", schedulesStandOnlyAsAsked, func(s *story) {
		s.then(record.Op{Kind: record.Plan, Name: record.Chime, Span: time.Second})
		s.now += either(s, time.Second, 0)
		s.then(record.Op{Kind: record.Plan, Name: record.Chime, Span: time.Hour})
		s.ended(record.Chime+"@1970-01-01T00:00:01Z", "completed").Key = record.Chime
	}},
	{"a refused schedule starts a run", schedulesStandOnlyAsAsked, func(s *story) {
		s.then(record.Op{Kind: record.Plan, Name: record.Chime, Span: time.Second, Outcome: either(s, record.Unknown, record.NotApplied)})
		s.ended(record.Chime+"@1970-01-01T00:00:01Z", "completed").Key = record.Chime
	}},
	{"a read is refused with no vouch", keptRecordsCanBeRead, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Vouch, record.Wipe)})
		s.then(record.Op{Kind: record.Read, Name: record.Logs, Outcome: record.NotApplied, Code: "truncated"})
	}},
	{"a read is refused after a drill's vouch for another cluster", keptRecordsCanBeRead, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: either(s, record.Vouch, record.VouchForOldDisk)})
		s.then(record.Op{Kind: record.Read, Name: record.Logs, Outcome: record.NotApplied, Code: "truncated"})
	}},
	{"a read with its epoch is refused", keptRecordsCanBeRead, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Vouch})
		s.then(record.Op{Kind: record.Read, Name: record.Logs, Key: either(s, "", "1"), Outcome: record.NotApplied, Code: "truncated"})
	}},
	{"a returning node brings back what was given up", writesAfterAVouchAreKept, drilled(record.VouchForOldDisk)},
	{"a run goes at its old time", raisedRetentionKeepsWhatIsThere, drilled(record.RaiseRetention)},
	{"a record goes at its old time", liftedRetentionKeepsRecords, drilled(record.LiftRetention)},
}

func TestAnExerciseBreaksItsOwnRowByAWrongAnswerOrAFailedStep(t *testing.T) {
	for i, p := range promises {
		if p.exercise == "" {
			continue
		}
		failedStep := func(s *story) {
			s.then(record.Op{Kind: record.Fault, Name: p.exercise, Outcome: either(s, record.OK, record.Unknown)})
		}
		for _, tell := range []func(*story){drilled(p.exercise), failedStep} {
			for _, lying := range []bool{false, true} {
				s, report := &story{lying: lying}, NewReport(nil)
				tell(s)
				report.add("", s.history())
				for j, tally := range report.tallies {
					want := "not checked"
					if j == i {
						want = either(s, "held", "BROKEN")
					}
					if tally.verdict() != want {
						t.Errorf("after %s, %s is %s, want %s", p.exercise, promises[j].id, tally.verdict(), want)
					}
				}
			}
		}
	}
}
