package check

import (
	"time"

	"keelson.dev/keelson/verify/record"
)

const (
	keyA, keyB = record.Registers + "{r}a", record.Registers + "{r}b"
	aLog       = record.Logs + "1"
)

func (s *story) enter(v string) *record.Op {
	return s.then(record.Op{Kind: record.Put, Name: record.Entries + v, Value: v})
}

func (s *story) put(key, v string) *record.Op {
	return s.then(record.Op{Kind: record.Put, Name: key, Value: v})
}

func (s *story) get(kind record.Kind, key, v string, version int64) {
	s.then(record.Op{Kind: kind, Name: key, Value: v, Number: version})
}

func (s *story) append(stream string, offset int64, values ...string) *record.Op {
	return s.then(record.Op{Kind: record.Append, Name: stream, Number: offset, Items: items(values...)})
}

var writeForgeries = []forgery{
	{"a write is lost", ackedWritesAreKept, func(s *story) {
		s.enter("x")
		s.audit(record.Scan, record.Entries, either(s, []string{"x"}, nil)...)
	}},
	{"an append applies twice", writesApplyOnceAndWhole, func(s *story) {
		s.append(aLog, 0, "x").Outcome = record.Unknown
		s.audit(record.Read, aLog, either(s, []string{"x"}, []string{"x", "x"})...)
	}},
	{"half of an append applies", writesApplyOnceAndWhole, func(s *story) {
		s.append(aLog, 0, "x", "y").Outcome = record.Unknown
		s.audit(record.Read, aLog, either(s, nil, []string{"x"})...)
	}},
	{"a refused write applies", refusedWritesNeverApply, func(s *story) {
		s.put(keyA, "x").Outcome = record.NotApplied
		s.get(record.Get, keyA, either(s, "", "x"), 0)
	}},
	{"an error has no outcome", errorsNameTheirOutcome, func(s *story) {
		s.then(record.Op{Kind: record.Put, Client: "c", Error: "no", Code: either(s, "unavailable", record.Unclassified)})
	}},
	{"a lone node takes a write", anIsolatedNodeRefuses, func(s *story) {
		s.then(record.Op{Kind: record.Fault, Name: record.Isolate, Node: "n"}).End = time.Second
		s.then(record.Op{Kind: record.Put, Node: "n", Outcome: either(s, record.Unknown, record.OK)})
	}},
	{"a repeat gets another answer", idempotencyKeysApplyOnce, func(s *story) {
		s.then(record.Op{Kind: record.Add, Name: record.Counters, Key: "k", Number: 1})
		s.then(record.Op{Kind: record.Add, Name: record.Counters, Key: "k", Number: either[int64](s, 1, 2)})
	}},
	{"an unanswered repeat applies", idempotencyKeysApplyOnce, func(s *story) {
		s.then(record.Op{Kind: record.Add, Name: record.Counters, Key: "k", Number: 1})
		s.then(record.Op{Kind: record.Add, Name: record.Counters, Key: "k", Outcome: record.Unknown})
		s.then(record.Op{Kind: record.Get, Client: record.Auditor, Name: record.Counters, Value: either(s, "1", "2")})
	}},
	{"half of a transfer is seen", transactionsAreAtomic, func(s *story) {
		s.then(record.Op{Kind: record.Balance, Name: record.Banks, Items: []record.Item{{Number: -1}, {Number: either[int64](s, 1, 0)}, {Number: 1}}})
	}},
	{"a misuse is let through", misuseIsRefused, func(s *story) {
		s.then(record.Op{Kind: record.Misuse, Key: "too_large", Code: either(s, "too_large", ""), Outcome: either(s, record.NotApplied, record.OK)})
	}},
	{"half of a refused request applies", misuseIsRefused, func(s *story) { s.audit(record.Scan, record.Stray, either(s, nil, []string{"x"})...) }},
	{"a transaction applies without its ack", receiptsAreWrittenOnce, func(s *story) {
		s.then(record.Op{Kind: record.Ack, Name: record.ReceiptQueue, Value: "j", Outcome: either(s, record.Unknown, record.NotApplied)})
		s.audit(record.Read, record.Receipts, "j")
	}},
	{"a transaction with a key applies twice", receiptsAreWrittenOnce, func(s *story) {
		s.then(record.Op{Kind: record.Once, Value: "k", Outcome: record.Unknown})
		s.then(record.Op{Kind: record.Once, Value: "k", Number: 1})
		s.audit(record.Read, record.Receipts, "k", either(s, "other", "k"))
	}},
	{"a scan misses a key", scansAreComplete, func(s *story) {
		s.enter("y")
		s.audit(record.Scan, record.Entries, "x", either(s, "y", "z"))
	}},
	{"a scan is out of order", scansAreComplete, func(s *story) {
		s.audit(record.Scan, record.Entries, either(s, "x", "z"), "y")
	}},
}

var keyForgeries = []forgery{
	{"a read is old", keysAreLinearizable, func(s *story) {
		s.put(keyA, "x")
		s.put(keyA, "y")
		s.get(record.Get, keyA, either(s, "y", "x"), 1)
	}},
	{"a write of unknown outcome comes and goes", keysAreLinearizable, func(s *story) {
		s.put(keyA, "x")
		s.put(keyA, "y").Outcome = record.Unknown
		s.get(record.Get, keyA, "x", 1)
		s.get(record.Get, keyA, "y", 2)
		s.get(record.Get, keyA, either(s, "y", "x"), 2)
	}},
	{"two swaps win", keysAreLinearizable, func(s *story) {
		s.put(keyA, "x")
		s.then(record.Op{Kind: record.Swap, Name: keyA, Key: "x", Value: "y"})
		s.then(record.Op{Kind: record.Swap, Name: keyA, Key: "x", Value: "z", Code: "conflict", Outcome: either(s, record.NotApplied, record.OK)})
	}},
	{"a stale read misses its client's write", staleReadsNeverGoBack, func(s *story) {
		s.put(keyA, "x")
		s.get(record.StaleGet, keyA, either(s, "x", ""), either[int64](s, 1, 0))
		s.get(record.Get, keyA, "x", 1)
	}},
	{"a stale read is older than a neighbour", staleReadsNeverGoBack, func(s *story) {
		s.get(record.Get, keyB, "y", 2)
		s.get(record.StaleGet, keyA, either(s, "x", ""), either[int64](s, 1, 0))
		s.get(record.Get, keyA, "x", 1)
	}},
	{"a version is reused", versionsRiseAndAreNotReused, twoVersions(1)},
	{"a version falls", versionsRiseAndAreNotReused, twoVersions(-1)},
	{"a watch skips a change", watchesSeeEveryChangeInOrder, watchOf(2)},
	{"a watch repeats a change", watchesSeeEveryChangeInOrder, watchOf(1, 1, 2)},
	{"a watch stops short", watchesSeeEveryChangeInOrder, watchOf(1)},
	{"a deleted key returns", deletedKeysStayDeleted, func(s *story) {
		s.then(record.Op{Kind: record.Delete, Name: record.Deleted})
		s.then(record.Op{Kind: record.Scan, Client: record.Auditor, Name: record.Deleted, Items: either(s, nil, []record.Item{{Name: record.Deleted}})})
	}},
	{"an add passes its bound", guardedAddsKeepTheirBounds, func(s *story) {
		s.then(record.Op{Kind: record.Guarded, Value: "-1", Number: either[int64](s, 0, -1)})
	}},
	{"a key expires early", keysExpireNoSooner, func(s *story) {
		s.put(record.Expiring, "x").Span = time.Second
		s.now += either(s, time.Second, 900*time.Millisecond)
		s.get(record.Get, record.Expiring, "", 0)
	}},
}

func twoVersions(lie int64) func(*story) {
	return func(s *story) {
		s.put(keyA, "x")
		s.get(record.Get, keyA, "x", 1)
		s.put(keyA, "y")
		s.get(record.Get, keyA, "y", either(s, 2, lie))
	}
}

func watchOf(lie ...int64) func(*story) {
	return func(s *story) {
		values := map[int64]string{1: "x", 2: "y"}
		s.put(keyA, "x")
		s.put(keyA, "y")
		for _, version := range either(s, []int64{1, 2}, lie) {
			s.then(record.Op{Kind: record.Watch, Items: []record.Item{{Name: keyA, Value: values[version], Number: version}}})
		}
	}
}

var streamForgeries = []forgery{
	{"readers disagree", streamsHaveOneOrder, func(s *story) {
		s.audit(record.Read, aLog, "x", "y")
		s.audit(record.Read, aLog, "x", either(s, "y", "z"))
	}},
	{"a follower meets a gap", streamsHaveOneOrder, func(s *story) {
		s.then(record.Op{Kind: record.Read, Name: aLog, Number: 4, Items: []record.Item{{Value: "x", Number: either[int64](s, 4, 5)}}})
	}},
	{"a later append comes first", streamsHaveOneOrder, func(s *story) {
		s.append(aLog, 1, "x")
		s.append(aLog, either[int64](s, 2, 0), "y")
	}},
	{"a group skips a record", groupsHandleEveryRecord, func(s *story) {
		for _, offset := range []int64{0, 0, either[int64](s, 1, 0), 2} {
			s.then(record.Op{Kind: record.Handle, Name: aLog, Number: offset})
		}
		s.audit(record.Read, aLog, "x", "y", "z")
	}},
	{"a record is dropped early", recordsAreKeptForTheirAge, func(s *story) {
		s.append(record.Trimmed, 0, "x")
		s.now += either(s, record.MaxAge, record.MaxAge/2)
		s.then(record.Op{Kind: record.FirstKept, Name: record.Trimmed, Number: 1})
	}},
}

func (s *story) push(queue, job, key string) *record.Op {
	return s.then(record.Op{Kind: record.Push, Name: queue, Value: job, Key: key})
}

// pop leases a job for a second.
func (s *story) pop(queue, job string) *record.Op {
	return s.then(record.Op{Kind: record.Pop, Name: queue, Value: job, Key: s.now.String(), Number: int64(s.now), Span: time.Second})
}

func (s *story) under(kind record.Kind, pop *record.Op, outcome record.Outcome) *record.Op {
	return s.then(record.Op{Kind: kind, Name: pop.Name, Key: pop.Key, Outcome: outcome})
}

// secondJob leases one job, and then another, while the first is acked only in truth.
func secondJob(queue string) func(*story) {
	return func(s *story) {
		s.push(queue, "j", "k")
		s.push(queue, "next", "k")
		s.under(record.Ack, s.pop(queue, "j"), either(s, record.OK, record.NotApplied))
		s.pop(queue, "next")
	}
}

var queueForgeries = []forgery{
	{"a lease is cut short", aJobHasOneHolder, func(s *story) {
		s.pop("q", "j")
		s.now += either(s, time.Second, 900*time.Millisecond)
		s.pop("q", "j")
	}},
	{"an extension is forgotten", aJobHasOneHolder, func(s *story) {
		s.under(record.Extend, s.pop("q", "j"), either(s, record.Unknown, record.OK)).Span = time.Minute
		s.now += time.Second
		s.pop("q", "j")
	}},
	{"an acked job returns", anAckIsFinal, func(s *story) {
		s.under(record.Ack, s.pop("q", "j"), either(s, record.Unknown, record.OK))
		s.under(record.Ack, s.pop("q", "j"), record.OK)
	}},
	{"a released lease acks", anAckIsFinal, func(s *story) {
		pop := s.pop("q", "j")
		s.under(record.Release, pop, either(s, record.Unknown, record.OK))
		s.under(record.Ack, pop, record.OK)
	}},
	{"a job vanishes", noJobIsLost, func(s *story) {
		s.push("q", "j", "")
		s.under(record.Ack, s.pop("q", "j"), either(s, record.Unknown, record.NotApplied))
	}},
	{"a job outlives its attempts", jobsEndAsDeadLetters, func(s *story) {
		s.push(record.DoomedQueue, "j", "")
		for range record.Attempts + either(s, 0, 1) {
			s.pop(record.DoomedQueue, "j")
		}
		s.audit(record.Dead, record.DoomedQueue, "j")
	}},
	{"a delay is cut short", delaysAreKept, func(s *story) {
		s.push("q", "j", "").Span = either(s, time.Millisecond, time.Second)
		s.pop("q", "j")
	}},
	{"a job passes another of its order key", orderKeysAreKept, secondJob(record.OrderedQueue)},
	{"a tenant has two leases", queuesKeepToTheirConcurrency, secondJob(record.NarrowQueue)},
	{"a queue has too many leases", queuesKeepToTheirConcurrency, func(s *story) {
		for range record.QueueConcurrency + either(s, 0, 1) {
			s.pop(record.NarrowQueue, s.push(record.NarrowQueue, s.now.String(), s.now.String()).Value)
		}
	}},
	{"a queue is too fast", queuesKeepToTheirRate, func(s *story) {
		for i := range time.Duration(100) {
			s.now = i * either(s, time.Second, 900*time.Millisecond) / record.QueueRate
			s.pop(record.SlowQueue, s.now.String())
		}
	}},
}
