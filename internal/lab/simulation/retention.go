package simulation

import (
	"time"

	"keelson.dev/keelson/api"
)

// briefAge is short enough for records to go during a fault, and long enough for them to outlast one.
const briefAge = 2 * time.Second

// briefStream has one writer, and keeps its records for briefAge.
type briefStream struct {
	name string
	// sent is when each offset's append was first sent.
	sent []time.Duration
}

// useBriefStream appends a record, and checks the age of the last that has gone.
func (t *task) useBriefStream(s *briefStream) {
	c := t.c
	if len(s.sent) == 0 {
		t.do(command(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: s.name, MaxAgeMs: briefAge.Milliseconds()}}}))
	}
	s.sent = append(s.sent, c.Now())
	t.do(command(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: s.name, Records: [][]byte{{1}}}}}))
	first := t.ask(&api.Query{Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: s.name}}}).GetStream().FirstOffset
	if first > 0 {
		age := c.Now() - s.sent[first-1]
		c.require(age >= briefAge, retention, "offset %d of %s has gone after %v of its %v", first-1, s.name, age, briefAge)
		c.counts["ages"]++
	}
}
