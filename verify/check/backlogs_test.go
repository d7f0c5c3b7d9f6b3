package check

import "keelson.dev/keelson/verify/record"

func (s *story) bid(how string, full bool) {
	if bid := s.then(record.Op{Kind: record.Bid, Key: how, Value: "job"}); full {
		bid.Outcome, bid.Code, bid.Number = record.NotApplied, "overloaded", 1
	}
}

func (s *story) drained(ids ...string) {
	for _, id := range ids {
		s.then(record.Op{Kind: record.Drain, Items: []record.Item{{Name: id, Value: "job"}}})
	}
}

var backlogForgeries = []forgery{
	{"a backlog takes one too many", backlogsKeepToTheirBound, func(s *story) {
		for range record.Backlog {
			s.bid("", false)
		}
		s.bid("", !s.lying)
	}},
	{"a refusal is kept under its idempotency key", backlogsKeepToTheirBound, func(s *story) {
		s.bid("", false)
		s.bid("", true)
		s.bid(record.Again, s.lying)
	}},
	{"a step's push is refused", backlogsKeepToTheirBound, func(s *story) {
		s.then(record.Op{Kind: record.Bid, Key: record.Porter, Result: either(s, "", "overloaded")})
	}},
	{"an accepted job is dropped", backlogsHoldJustWhatTheyAccepted, func(s *story) { s.bid("", !s.lying) }},
	{"a refused job is kept", backlogsHoldJustWhatTheyAccepted, func(s *story) {
		s.bid("", s.lying)
		s.drained("1")
	}},
	{"a refusal and its repeat make two jobs", backlogsHoldJustWhatTheyAccepted, func(s *story) {
		s.bid("", true)
		s.bid(record.Again, false)
		s.drained("1", either(s, "1", "2"))
	}},
}
