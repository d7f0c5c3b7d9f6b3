package console_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

var events = keelson.NewStreams[string]("")

// lagBehind gives the stream "events" the records r000 to r119, of which the group "billing" has read ten.
func (s *scene) lagBehind() apiconnect.StreamsClient {
	var records []string
	for i := range 120 {
		records = append(records, fmt.Sprintf("r%03d", i))
	}
	must(events.Append(s.t.Context(), s.client, "events", records))(s.t)
	streams := apiconnect.NewStreamsClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	sync := &api.SyncGroup{Group: "billing", Member: "m1", AddStreams: []string{"events"}, LeaseMs: time.Hour.Milliseconds()}
	must(streams.SyncGroup(s.t.Context(), sync))(s.t)
	sync.Holding = []*api.Position{{Stream: "events", Offset: 10}}
	must(streams.SyncGroup(s.t.Context(), sync))(s.t)
	return streams
}

func TestErasedRecordsLeaveAnOpenPage(t *testing.T) {
	for name, open := range map[string]func(*scene){
		"a tail": func(s *scene) { s.open("stream", "name", "events") },
		"a paused tail": func(s *scene) {
			s.open("stream", "name", "events")
			s.see("r099")
			s.press("Pause")
		},
		"from an offset": func(s *scene) { s.open("stream", "name", "events", "offset", "80") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, nodetest.Options{})
			s.lagBehind()
			open(s)
			s.see("r099", "r100", "billing m1 10 110")
			s.check(events.Erase(t.Context(), s.client, "events", 100, 0))
			s.see("The records below offset 100 have been erased.", "billing m1 10 20", "r100", "r119", "no:r0")
		})
	}
}

func TestOnlyRetentionOvertakesAGroup(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	streams := s.lagBehind()
	s.check(events.Erase(t.Context(), s.client, "events", 100, 0), errorOf(events.Append(t.Context(), s.client, "events", []string{"r120"})))
	s.open("group", "name", "billing")
	s.see("Lag 21", "events m1 10 121 passes over erased records 21", "no:overtaken")
	must(streams.Retain(t.Context(), &api.RetentionChange{Stream: "events", MaxAgeMs: new(int64(1))}))(t)
	must(events.Append(t.Context(), s.client, "other", []string{"It moves the partition's time on."}))(t)
	s.see("overtaken by retention", "no:erased")
	s.press("events")
	s.see("Retention has removed the records below offset 121.", "no:erased")
}

func TestWhatIsNotThereIsSaidToBeGoneOrAbsent(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.lagBehind()
	s.check(events.Erase(t.Context(), s.client, "events", 100, 0))
	s.open("stream", "name", "events", "offset", "5")
	s.see("The record at offset 5 is gone.", "r100", "no:Try again")
	s.press("Read from the first record kept")
	s.see("Records from offset 100", "have been erased", "r100", "no:is gone")
	s.check(events.Erase(t.Context(), s.client, "events", 120, 0))
	s.open("stream", "name", "events")
	s.see("The records below offset 120 have been erased.", "No record is kept.", "no:No records yet", "no:first record kept")
	s.open("group", "name", "biling")
	s.see("no such group", "no:Lag")
}
