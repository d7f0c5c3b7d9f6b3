package check

import "keelson.dev/keelson/verify/record"

func (s *story) family(status, relation, childStatus string, childSteps ...record.Item) {
	s.ended("f", status).Key = record.Family
	s.ended("f"+relation, childStatus, childSteps...).Key = record.Relative
}

var familyForgeries = []forgery{
	{"a grandchild outlives a failure", childrenAreStoppedWithTheirParents, func(s *story) {
		s.family("failed", record.Bound+record.Bound, either(s, "canceled", "waiting"))
	}},
	{"a child that only sleeps completes", childrenAreStoppedWithTheirParents, func(s *story) {
		s.then(record.Op{Kind: record.Start, Name: "f", Value: either(s, record.Plain, record.Failing)})
		s.family("canceled", record.Bound, "completed")
	}},
	{"a cancel terminates a child", childrenAreStoppedWithTheirParents, func(s *story) {
		s.family(either(s, "terminated", "canceled"), record.Bound, "terminated")
	}},
	{"a detached child is canceled", childrenOutliveOnlyAsPromised, func(s *story) {
		s.family("failed", record.Detached, either(s, "completed", "canceled"))
	}},
	{"a parent that completes cancels its child", childrenOutliveOnlyAsPromised, func(s *story) {
		s.family("completed", record.Bound, either(s, "completed", "canceled"))
	}},
	{"a parent compensates first", compensationsWaitForChildren, func(s *story) {
		s.ended("f", "failed", record.Item{Name: record.Undo, Value: either(s, "3", "1")}).Key = record.Family
		s.ended("f"+record.Bound, "canceled", record.Item{Name: record.Undo, Value: "2"}).Key = record.Relative
	}},
	{"a parent's wait swallows its compensation", compensationsWaitForChildren, func(s *story) {
		s.family(either(s, "terminated", "failed"), record.Bound, "canceled", undo)
	}},
	{"a canceled parent does not compensate", compensationsWaitForChildren, func(s *story) {
		s.family(either(s, "terminated", "canceled"), record.Bound, "canceled", undo)
	}},
	{"a canceled child does not compensate", compensationsWaitForChildren, func(s *story) {
		s.family("terminated", record.Bound, "canceled", either(s, undo, home))
	}},
}
