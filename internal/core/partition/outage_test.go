package partition_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// retainingDesk keeps records for a minute, and has one. Its questions to the directory wait for the test.
type retainingDesk struct {
	*desk
	questions  []func(error)
	version    uint64
	restoredMs int64
}

func newRetainingDesk(t *testing.T) *retainingDesk {
	d := &retainingDesk{desk: newDesk(t), version: 1}
	d.p.FetchLayoutWith(func(done func(error)) { d.questions = append(d.questions, done) })
	d.retain(time.Minute)
	d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{{1}}}}})
	return d
}

func (d *retainingDesk) retain(age time.Duration) {
	settings := api.DefaultSettings()
	settings.StreamRetentionMs = age.Milliseconds()
	d.version++
	d.p.SetLayout(&api.Layout{
		Version: d.version, Configured: d.version, Settings: settings, RestoredMs: d.restoredMs, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}},
	})
}

func (d *retainingDesk) answer(err error) {
	d.t.Helper()
	want(d.t, "open questions to the directory", len(d.questions), 1)
	done := d.questions[0]
	d.questions = nil
	done(err)
	d.pass(2 * time.Second)
}

func (d *retainingDesk) hasRecord() bool {
	tag := d.ask(&api.Query{Namespace: "test", Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: "s"}}})
	d.commit()
	return d.reply(tag).GetStream().FirstOffset == 0
}

// The leader was only paused, and has kept its term. The directory is slow, and then away, while the partition serves.
func TestAfterAnOutageRetentionWaitsForTheDirectory(t *testing.T) {
	for _, lifted := range []bool{true, false} {
		d := newRetainingDesk(t)
		d.now += time.Hour
		d.pass(2 * time.Second)
		d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}})
		want(t, "it is kept while the directory is slow", d.hasRecord(), true)
		d.answer(errors.New("no majority"))
		d.pass(2 * time.Minute)
		want(t, "it is kept while the directory is away", d.hasRecord(), true)
		if lifted {
			d.retain(0)
		}
		d.answer(nil)
		want(t, "it is kept in the end", d.hasRecord(), lifted)
		d.serve(time.Minute)
		want(t, "it is kept a minute later", d.hasRecord(), lifted)
	}
}

func TestAnAnswerOfTheDirectoryFromBeforeAnOutageDoesNotCountForIt(t *testing.T) {
	d := newRetainingDesk(t)
	for range 2 {
		d.now += time.Hour
		d.pass(2 * time.Second)
	}
	d.answer(nil)
	want(t, "it is kept", d.hasRecord(), true)
	d.answer(nil)
	want(t, "it is kept after a fresh answer", d.hasRecord(), false)
}

// The partition goes on serving, but reaches no node that knows of the change, which was made in the directory at the start.
func TestAPartitionThatIsCutOffKeepsWhatARaisedRetentionIsMeantToKeep(t *testing.T) {
	d := newRetainingDesk(t)
	d.pass(2 * time.Minute)
	d.retain(0)
	d.pass(time.Second)
	want(t, "the record is kept", d.hasRecord(), true)
}

// The retention may have been raised just after the directory was read, and just before the record would have expired.
func TestOnlyAQuestionThatWasAskedAfterARecordsExpiryLetsItGo(t *testing.T) {
	d := newRetainingDesk(t)
	d.serve(58 * time.Second)
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}})
	d.pass(time.Minute)
	d.answer(nil)
	want(t, "it is kept", d.hasRecord(), true)
	d.answer(nil)
	want(t, "it is kept after a fresh answer", d.hasRecord(), false)
}

// serve lets time pass with a directory that answers, and counts the questions.
func (d *retainingDesk) serve(span time.Duration) (questions int) {
	for end := d.now + span; d.now < end; d.pass(100 * time.Millisecond) {
		for _, done := range d.questions {
			done(nil)
			questions++
		}
		d.questions = nil
	}
	return questions
}

func TestAnIdlePartitionAsksTheDirectoryOnlyAroundItsOwnEntries(t *testing.T) {
	d := newRetainingDesk(t)
	d.serve(70 * time.Second)
	want(t, "the record is kept", d.hasRecord(), false)
	d.serve(30 * time.Minute)
	before := d.p.Applied()
	if questions, entries := d.serve(2*time.Hour), int(d.p.Applied()-before); entries > 10 || questions > 2*entries+1 {
		t.Fatalf("in two idle hours it has asked %d times, and made %d entries", questions, entries)
	}
}

func TestAPartitionThatWaitsForTheDirectoryMakesNoEntriesForItsChores(t *testing.T) {
	d := newRetainingDesk(t)
	before := d.p.Applied()
	d.pass(10 * time.Minute)
	if entries := d.p.Applied() - before; entries > 10 {
		t.Fatalf("it has made %d entries", entries)
	}
}

// The retention was lifted in a layout that only the log of the directory's heir has. The first write after the recovery brings that back.
func TestTheLayoutOfARecoveredDirectoryDeletesNothingBeforeTheSalvage(t *testing.T) {
	for _, heard := range []bool{true, false} {
		d := newRetainingDesk(t)
		base := d.version
		if heard {
			d.retain(0)
			d.serve(2 * time.Minute)
		}
		settings := api.DefaultSettings()
		settings.StreamRetentionMs = time.Minute.Milliseconds()
		d.version = base + api.VersionLeap
		d.p.SetLayout(&api.Layout{
			Version: d.version, Configured: d.version, Recovered: d.version, Ancestors: []*api.Ancestor{{Version: base}},
			Settings: settings, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}},
		})
		d.serve(2 * time.Minute)
		d.retain(0)
		d.serve(time.Second)
		want(t, "the record is kept", d.hasRecord(), true)
		d.retain(time.Minute)
		d.serve(10 * time.Second)
		want(t, "it is kept under a retention that was meant", d.hasRecord(), false)
	}
}

// No setting of the cluster could bring this record back, so its removal need not wait for the directory.
func TestAStreamWithItsOwnLimitIsTrimmedWhileTheDirectoryIsAway(t *testing.T) {
	d := newRetainingDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxAgeMs: 1000}}})
	d.pass(10 * time.Minute)
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}})
	if overdue := d.p.Backlog().Chores; overdue > time.Minute {
		t.Fatalf("its trim is overdue by %v", overdue)
	}
}

// Nothing but the trim itself causes an entry here, and a reader sees a record until the first entry after its expiry.
func TestAnIdlePartitionDoesItsLocalChoresWhileTheDirectoryIsAway(t *testing.T) {
	d := newRetainingDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxAgeMs: 200_000}}})
	d.pass(199 * time.Second)
	before := d.p.Applied()
	d.pass(30 * time.Second)
	want(t, "it has made an entry", d.p.Applied() > before, true)
	want(t, "the record is kept", d.hasRecord(), false)
}

func TestAnIdlePartitionDoesNotDawdleOverABacklogOfChores(t *testing.T) {
	d := newDesk(t)
	for range 100 {
		d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: slices.Repeat([][]byte{{1}}, 1000)}}})
	}
	d.do(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxBytes: 1}}})
	for range 10_000 {
		d.now += time.Millisecond
		d.commit()
	}
	before := d.p.Applied()
	if d.pass(10 * time.Second); d.p.Applied() > before+2 {
		t.Fatalf("it is still deleting, in %d more entries", d.p.Applied()-before)
	}
}

func TestChoresThatWaitForTheDirectoryCountAsOverdue(t *testing.T) {
	d := newRetainingDesk(t)
	d.pass(10 * time.Minute)
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}})
	if overdue := d.p.Backlog().Chores; overdue < 8*time.Minute {
		t.Fatalf("the trim is overdue by %v", overdue)
	}
}

func TestAPartitionKeepsToARetentionThatCameAndWentWhileItWasDown(t *testing.T) {
	d, settings := newDesk(t), api.DefaultSettings()
	settings.IdempotencyRetentionMs = 2000
	configure := func(version uint64, lowered ...*api.LoweredRetentions) {
		d.p.SetLayout(&api.Layout{
			Version: version, Configured: version, Settings: settings, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}, LoweredRetentions: lowered,
		})
	}
	add := func() int64 {
		cmd := only(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: "n", Delta: 1}}})
		cmd.IdempotencyKey = "pay"
		tag := d.send(cmd)
		d.commit()
		return d.reply(tag).Results[0].GetAdd().GetNumber()
	}
	configure(2)
	d.pass(time.Second)
	add()
	configure(4, &api.LoweredRetentions{Version: 3, IdempotencyRetentionMs: 20_000})
	d.pass(15 * time.Second)
	want(t, "within the raised retention", add(), 1)
	d.pass(15 * time.Second)
	want(t, "after it", add(), 2)
}

func TestAfterARestoreThereIsTimeToRaiseARetention(t *testing.T) {
	for _, lifted := range []bool{true, false} {
		d := newRetainingDesk(t)
		d.now += 48 * time.Hour
		d.restoredMs = d.Wall().UnixMilli()
		d.retain(time.Hour)
		d.serve(9 * time.Minute)
		want(t, "it is kept at first", d.hasRecord(), true)
		if lifted {
			d.retain(0)
		}
		d.serve(2 * time.Minute)
		want(t, "it is kept in the end", d.hasRecord(), lifted)
	}
}

// The directory is asked once a second. If retention moved only with its answers, a second's records would be trimmed in one go.
func TestRetentionGlidesBetweenTheDirectorysAnswers(t *testing.T) {
	d := newRetainingDesk(t)
	d.retain(2 * time.Second)
	var first, longestStep uint64
	for range 60 {
		d.do(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{{1}}}}})
		tag := d.ask(&api.Query{Namespace: "test", Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: "s"}}})
		d.serve(100 * time.Millisecond)
		now := d.reply(tag).GetStream().FirstOffset
		first, longestStep = now, max(longestStep, now-first)
	}
	if first < 25 || longestStep > 3 {
		t.Fatalf("%d records have gone, and up to %d at once", first, longestStep)
	}
}
