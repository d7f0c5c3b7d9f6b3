package partition_test

import (
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// retainingDesk keeps records for a minute, and has one. Its questions to the directory wait for the test.
type retainingDesk struct {
	*desk
	questions []func(error)
	version   uint64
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
	d.p.SetLayout(&api.Layout{Version: d.version, Configured: d.version, Settings: settings, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}})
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
		want(t, "further questions", len(d.questions), 0)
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

func TestAnIdlePartitionDoesNotAskTheDirectory(t *testing.T) {
	d := newRetainingDesk(t)
	d.pass(10 * time.Minute)
	want(t, "questions", len(d.questions), 0)
	want(t, "the record is kept", d.hasRecord(), false)
}
