package history

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"
)

// story is a small record in which every promise is kept. Its ops follow one another a second apart.
// Those with a label can be doctored.
type story struct {
	ops    []*Op
	labels map[string]*Op
}

func (s *story) add(label string, op Op) {
	op.Call = Time(len(s.ops)+1) * Time(time.Second)
	op.Return = op.Call.Add(time.Millisecond)
	if op.Outcome == "" {
		op.Outcome = Done
	}
	s.ops, s.labels[label] = append(s.ops, &op), &op
}

func (s *story) drop(label string) {
	s.ops = slices.DeleteFunc(s.ops, func(op *Op) bool { return op == s.labels[label] })
}

// again adds a copy of an op at the end.
func (s *story) again(label string) *Op {
	s.add("again", *s.labels[label])
	return s.labels["again"]
}

func (s *story) record() (ops []Op) {
	for _, op := range s.ops {
		ops = append(ops, *op)
	}
	return ops
}

func goodStory() *story {
	s := &story{labels: map[string]*Op{}}
	s.keys()
	s.streams()
	s.queues()
	s.workflows()
	s.census()
	s.add("isolated", Op{Kind: Isolated, Outcome: Unknown})
	s.add("comeback", Op{Kind: Comeback, Expect: "canary", Value: "canary"})
	return s
}

func (s *story) keys() {
	s.add("put a", Op{Kind: Put, Name: "k", Value: "a"})
	s.add("swap b", Op{Kind: Swap, Name: "k", Expect: "a", Value: "b", Number: 2})
	s.add("swap c", Op{Kind: Swap, Name: "k", Expect: "a", Value: "c", Outcome: NotApplied, Code: "conflict"})
	s.add("lost put", Op{Kind: Put, Name: "k", Value: "d", Outcome: Unknown})
	s.add("get", Op{Kind: Get, Name: "k", Value: "b", Number: 2})
	s.add("stale", Op{Kind: StaleGet, Name: "k", Value: "b", Number: 2})
	s.add("", Op{Kind: StaleGet, Client: 1, Name: "k", Value: "a", Number: 1})
	s.add("late put", Op{Kind: Put, Name: "k", Value: "e", Outcome: Unknown})
	s.add("change a", Op{Kind: Change, Name: "k", Value: "a", Number: 1})
	s.add("change b", Op{Kind: Change, Name: "k", Value: "b", Number: 2})
	s.add("change e", Op{Kind: Change, Name: "k", Value: "e", Number: 3})
	s.add("", Op{Kind: Add, Name: "n", Value: "once", Number: 1})
	s.add("repeat", Op{Kind: Add, Name: "n", Value: "once", Number: 1})
	s.add("sum", Op{Kind: Sum, Name: "n", Number: 1})
	s.add("lend", Op{Kind: PutWithTTL, Name: "l", Span: time.Second})
	s.add("", Op{Kind: Expiry, Name: "l"})
}

func (s *story) streams() {
	s.add("append", Op{Kind: Append, Name: "s", Values: []string{"x", "y"}, Expect: "0"})
	s.add("end", Op{Kind: End, Name: "s", Number: 2})
	s.add("", Op{Kind: Append, Name: "s", Values: []string{"z"}, Outcome: NotApplied})
	s.add("record x", Op{Kind: Record, Name: "s", Value: "x"})
	s.add("record y", Op{Kind: Record, Name: "s", Value: "y", Number: 1})
	s.add("handled x", Op{Kind: Handled, Name: "s", Value: "x"})
	s.add("", Op{Kind: Handled, Name: "s", Value: "y", Number: 1})
	s.add("tally", Op{Kind: Tally, Name: "s", Number: 2, Expect: "2"})
	s.add("kept", Op{Kind: Kept, Name: "s", Values: []string{"x", "y"}})
}

func (s *story) queues() {
	s.add("push", Op{Kind: Push, Name: "j", Value: "order", Attempt: 2, Span: time.Second})
	s.add("", Op{Kind: Push, Name: "next", Value: "order", Attempt: 2})
	s.add("first pop", Op{Kind: Pop, Name: "j", Number: 1, Attempt: 1, Span: time.Second})
	s.add("second pop", Op{Kind: Pop, Name: "j", Number: 2, Attempt: 2, Span: time.Minute})
	s.add("stale ack", Op{Kind: Ack, Name: "j", Number: 1, Outcome: NotApplied, Code: "lease_lost"})
	s.add("ack", Op{Kind: Ack, Name: "j", Number: 2})
	s.add("next pop", Op{Kind: Pop, Name: "next", Number: 3, Attempt: 1})
	s.add("dead", Op{Kind: Dead, Name: "next"})
}

func (s *story) workflows() {
	s.add("start", Op{Kind: Start, Name: "r", Number: 1})
	s.add("began", Op{Kind: Began, Name: "r a"})
	s.add("recorded", Op{Kind: Recorded, Name: "r a", Number: 1})
	s.add("", Op{Kind: Began, Name: "r b"})
	s.add("call", Op{Kind: Outside, Name: "r b", Expect: "key", Value: "answer"})
	s.add("result", Op{Kind: Result, Name: "r b", Value: "answer"})
	s.add("slept", Op{Kind: Slept, Name: "r", Values: []string{"r a", "r b"}, Span: time.Second})
	s.add("ended", Op{Kind: Ended, Name: "r", Value: "completed", Values: []string{"completed"}})
	s.add("effect", Op{Kind: Effect, Name: "w", Values: []string{"r/a"}, Expect: "0"})
	s.add("effects", Op{Kind: Kept, Name: "w", Values: []string{"r/a"}})
	s.add("", Op{Kind: Booked, Name: "o", Value: "paid", Values: []string{"t"}, Number: 3})
	s.add("charged", Op{Kind: Charged, Name: "o"})
	s.add("", Op{Kind: Charging, Name: "o", Expect: "charge's key"})
	s.add("charging", Op{Kind: Charging, Name: "o", Expect: "charge's key", Number: 1})
	s.add("truck", Op{Kind: Truck, Name: "t", Number: 3})
}

func (s *story) census() {
	s.add("calm", Op{Kind: Calm})
	s.add("", Op{Kind: PutOnce, Name: "p", Value: "a"})
	s.add("", Op{Kind: PutOnce, Name: "p", Value: "b", Client: 1})
	s.add("", Op{Kind: PutOnce, Name: "p", Value: "c"})
	s.add("", Op{Kind: DeleteOnce, Name: "p", Value: "c"})
	s.add("scan", Op{Kind: Scan, Name: "p", Values: []string{"a", "b"}})
	s.add("stale scan", Op{Kind: StaleScan, Name: "p", Values: []string{"a"}})
	s.add("", Op{Kind: PushIdle, Name: "q"})
	s.add("hurried", Op{Kind: PushIdle, Name: "q", Outcome: Unknown, Code: "unavailable", Hurried: true})
	s.add("count", Op{Kind: Count, Name: "q", Number: 2, Value: "1 1 0", Expect: "1 1 0"})
	s.labels["calm"].Return = s.labels["count"].Return
	for _, stream := range []string{"post", "inbox"} {
		letters := []string{"first", "second", "end of " + stream}
		for _, letter := range letters {
			s.add("", Op{Kind: Effect, Name: stream, Values: []string{letter}})
		}
		s.add(stream, Op{Kind: Kept, Name: stream, Values: letters})
	}
	s.add("", Op{Kind: Mirror, Name: "inbox", Expect: "post"})
}

func TestAGoodRecordKeepsEveryPromiseAndTestsEach(t *testing.T) {
	for _, v := range Check(goodStory().record()) {
		if v.Checked == 0 || len(v.Broken) > 0 {
			t.Errorf("%s: checked %d, broken %q", v.Promise, v.Checked, v.Broken)
		}
	}
}

type ops = map[string]*Op

var doctorings = []struct {
	lie    string
	breaks Promise
	doctor func(*story, ops)
}{
	{"an acknowledged put is lost", Durable, func(_ *story, op ops) { op["lost put"].Outcome = Done }},
	{"an acknowledged append is lost", Durable, func(_ *story, op ops) { op["kept"].Values = nil }},
	{"an add is lost", Durable, func(_ *story, op ops) { op["sum"].Number = 0 }},
	{"a job is lost", Durable, func(s *story, _ ops) { s.drop("dead") }},
	{"a run is lost", Durable, func(s *story, _ ops) { s.drop("ended") }},
	{"a read is stale", Linearizable, func(_ *story, op ops) { op["get"].Value, op["get"].Number = "a", 1 }},
	{"a swap wins against the wrong value", Linearizable, func(_ *story, op ops) { op["swap b"].Expect = "" }},
	{"a swap loses against the right value", Linearizable, func(_ *story, op ops) { op["swap c"].Expect = "b" }},
	{"a version is reused", Linearizable, func(_ *story, op ops) { op["change e"].Number = 1 }},
	{"a value comes from nowhere", Linearizable, func(s *story, _ ops) { s.drop("late put") }},
	{"a follower skips a record", Ordered, func(s *story, _ ops) { s.drop("record x") }},
	{"a follower sees another record", Ordered, func(_ *story, op ops) { op["record y"].Value = "x" }},
	{"an append is torn", Ordered, func(_ *story, op ops) { op["append"].Values = []string{"x", "w", "y"} }},
	{"a stream's end goes back", Ordered, func(_ *story, op ops) { op["end"].Number = 1 }},
	{"a recorded step runs again", StepsOnce, func(s *story, _ ops) { s.again("began") }},
	{"a step is recorded twice", StepsOnce, func(s *story, _ ops) { s.again("recorded") }},
	{"an effect applies twice", StepsOnce, func(_ *story, op ops) { op["effects"].Values = []string{"r/a", "r/a"} }},
	{"an effect is lost", StepsOnce, func(_ *story, op ops) { op["effects"].Values = nil }},
	{"an effect has no step", StepsOnce, func(_ *story, op ops) { op["effects"].Values = []string{"r/a", "r/c"} }},
	{"a step commits on a stale read", StepsOnce, func(_ *story, op ops) { op["effect"].Expect = "1" }},
	{"an idempotency key changes", StepsOnce, func(s *story, _ ops) { s.again("call").Expect = "other" }},
	{"an idempotency key is shared", StepsOnce, func(s *story, _ ops) { s.again("call").Name = "r c" }},
	{"a result is made up", StepsOnce, func(_ *story, op ops) { op["result"].Value = "other" }},
	{"two leases overlap", OneHolder, func(_ *story, op ops) { op["first pop"].Span = time.Minute }},
	{"an acked job comes back", OneHolder, func(s *story, _ ops) { s.again("second pop").Number = 9 }},
	{"a former holder acks", OneHolder, func(_ *story, op ops) { op["stale ack"].Outcome = Done }},
	{"an old disk answers", CatchesUp, func(_ *story, op ops) { op["comeback"].Value = "" }},
	{"a minority accepts a write", Minority, func(_ *story, op ops) { op["isolated"].Outcome = Done }},
	{"a session goes back", Sessions, func(_ *story, op ops) { op["stale"].Value, op["stale"].Number = "a", 1 }},
	{"a session goes back to absence", Sessions, func(_ *story, op ops) { op["stale"].Value, op["stale"].Number = "", 0 }},
	{"a watch skips a change", Watches, func(s *story, _ ops) { s.drop("change b") }},
	{"a watch repeats a change", Watches, func(s *story, _ ops) { s.again("change e") }},
	{"a group skips a record", Groups, func(s *story, _ ops) { s.drop("handled x") }},
	{"a job overtakes", JobOrder, func(_ *story, op ops) { op["next pop"].Return = op["second pop"].Return }},
	{"a job has too many attempts", JobOrder, func(_ *story, op ops) { op["push"].Attempt = 1 }},
	{"half of a transaction applies", Atomic, func(_ *story, op ops) { op["tally"].Expect = "1" }},
	{"a condition is ignored", Atomic, func(_ *story, op ops) { op["append"].Expect = "1" }},
	{"a repeat gets a new answer", Idempotent, func(_ *story, op ops) { op["repeat"].Number = 2 }},
	{"an add applies twice", Idempotent, func(_ *story, op ops) { op["sum"].Number = 2 }},
	{"a put applies twice", Idempotent, func(s *story, _ ops) { s.again("change e").Number = 4 }},
	{"an append applies twice", Idempotent, func(_ *story, op ops) { op["kept"].Values = []string{"x", "y", "x", "y"} }},
	{"a key expires early", NeverEarly, func(_ *story, op ops) { op["lend"].Span = time.Minute }},
	{"a delayed job comes early", NeverEarly, func(_ *story, op ops) { op["push"].Span = time.Minute }},
	{"a lease ends early", NeverEarly, func(_ *story, op ops) { op["stale ack"].Number = 2 }},
	{"a timer fires early", NeverEarly, func(_ *story, op ops) { op["slept"].Span = time.Minute }},
	{"a run begins twice", RunsEnd, func(s *story, _ ops) { s.again("start") }},
	{"a run is blocked for a while", RunsEnd, func(s *story, _ ops) { s.add("", Op{Kind: Blocked}) }},
	{"a run fails", RunsEnd, func(_ *story, op ops) { op["ended"].Value = "failed" }},
	{"a charge's key changes in a deploy", Deploys, func(_ *story, op ops) { op["charging"].Expect = "other" }},
	{"two charges share a key", Bookings, func(_ *story, op ops) { op["charging"].Name = "p" }},
	{"a booking is charged twice", Bookings, func(s *story, _ ops) { s.again("charged") }},
	{"room is reserved twice", Bookings, func(_ *story, op ops) { op["truck"].Number = 6 }},
	{"a refused put applies", Honest, func(_ *story, op ops) { op["late put"].Outcome = NotApplied }},
	{"a refused append applies", Honest, func(_ *story, op ops) { op["kept"].Values = []string{"x", "y", "z"} }},
	{"a refused push applies", Honest, func(_ *story, op ops) { op["push"].Outcome = NotApplied }},
	{"a request meets a bug", Honest, func(_ *story, op ops) { op["lost put"].Code = "internal" }},
	{"a scan lacks a key", Scans, func(_ *story, op ops) { op["scan"].Values = []string{"a"} }},
	{"a scan has a key twice", Scans, func(_ *story, op ops) { op["scan"].Values = []string{"a", "b", "b"} }},
	{"a scan is out of order", Scans, func(_ *story, op ops) { op["scan"].Values = []string{"b", "a"} }},
	{"a scan has a deleted key", Scans, func(_ *story, op ops) { op["scan"].Values = []string{"a", "b", "c"} }},
	{"a stale scan lacks its session's key", Scans, func(_ *story, op ops) { op["stale scan"].Values = nil }},
	{"a ready job is counted twice", Counts, func(_ *story, op ops) { op["count"].Number = 3 }},
	{"a ready job is not counted", Counts, func(_ *story, op ops) { op["count"].Number = 0 }},
	{"a leased job is counted twice", Counts, func(_ *story, op ops) { op["count"].Value = "1 2 0" }},
	{"a message overtakes", Relayed, func(_ *story, op ops) { op["inbox"].Values = []string{"second", "first", "end of inbox"} }},
	{"a message is lost", Relayed, func(_ *story, op ops) { op["inbox"].Values = []string{"first", "end of inbox"} }},
	{"a split fails a request", Seamless, func(_ *story, op ops) { op["hurried"].Hurried = false }},
}

func TestEachLieBreaksItsPromise(t *testing.T) {
	for _, d := range doctorings {
		s := goodStory()
		d.doctor(s, s.labels)
		if len(Check(s.record())[d.breaks].Broken) == 0 {
			t.Errorf("%s, and the checker still believes that %s", d.lie, d.breaks)
		}
	}
}

// The delete comes first and could be one of an absent key, which is a dead end behind all the reads.
func TestReadsThatWaitedOutAnOutageAreJudged(t *testing.T) {
	record := []Op{
		{Kind: Put, Call: 1, Return: 200},
		{Kind: Put, Call: 100, Return: 110, Value: "a"},
		{Kind: Get, Call: 300, Return: 301},
		{Kind: Change, Return: 400, Value: "a", Number: 1},
		{Kind: Change, Return: 401, Number: 2},
		{Kind: Put, Call: 500, Return: 501, Value: "b"},
		{Kind: Change, Return: 502, Value: "b", Number: 3},
	}
	for i := range Time(40) {
		record = append(record, Op{Kind: Get, Call: 2 + i, Return: 200})
	}
	broken := func(more ...Op) []string {
		all := slices.Concat(record, more)
		for i := range all {
			all[i].Outcome = Done
		}
		return Check(all)[Linearizable].Broken
	}
	if breaches := broken(Op{Kind: Get, Call: 450, Return: 700}); len(breaches) > 0 {
		t.Errorf("a good record: %q", breaches)
	}
	if len(broken(Op{Kind: Get, Call: 450, Return: 700}, Op{Kind: Get, Call: 600, Return: 601})) == 0 {
		t.Error("a stale read hid behind a longer one")
	}
}

// As above, with lost swaps behind the dead end.
func TestSwapsThatWaitedOutAnOutageAreJudged(t *testing.T) {
	record := []Op{
		{Kind: Put, Call: 1, Return: 200},
		{Kind: Put, Call: 100, Return: 110, Value: "a"},
		{Kind: Get, Call: 300, Return: 301},
		{Kind: Change, Return: 400, Value: "a", Number: 1},
		{Kind: Change, Return: 401, Number: 2},
		{Kind: Put, Call: 500, Return: 501, Value: "b"},
		{Kind: Change, Return: 502, Value: "b", Number: 3},
		{Kind: Get, Call: 610, Return: 611, Value: "b"},
		{Kind: Put, Call: 800, Return: 801, Value: "c"},
		{Kind: Change, Return: 802, Value: "c", Number: 4},
	}
	for i := range record {
		record[i].Outcome = Done
	}
	lost := func(call, end Time, expect string) Op {
		return Op{Kind: Swap, Call: call, Return: end, Expect: expect, Value: "x", Outcome: NotApplied, Code: "conflict"}
	}
	for i := range Time(40) {
		record = append(record, lost(2+i, 200, "b"))
	}
	if breaches := Check(record)[Linearizable].Broken; len(breaches) > 0 {
		t.Errorf("a good record: %q", breaches)
	}
	for _, wrong := range []Op{lost(600, 700, "b"), lost(250, 350, "")} {
		if len(Check(append(record, wrong))[Linearizable].Broken) == 0 {
			t.Errorf("a swap lost against the right value: %v", wrong)
		}
	}
}

func TestARecordSurvivesAWriterThatWasKilledMidLine(t *testing.T) {
	var file bytes.Buffer
	want := goodStory().record()
	if err := Write(&file, want...); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(append(file.Bytes(), `{"Kind":"beg`...)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
}
