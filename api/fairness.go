package api

import (
	"cmp"
	"math"
	"time"
)

// AppendKey appends bytes that name the scope, and sort as limits are listed.
func (s *LimitScope) AppendKey(key []byte) []byte {
	key = append(s.AppendPrefix(key), s.GetKey()...)
	if s.GetEachKey() {
		key = append(key, 1) // No name has a control character.
	}
	return append(key, 0)
}

// AppendPrefix appends the part of AppendKey that all scopes of one queue or workflow share.
func (s *LimitScope) AppendPrefix(key []byte) []byte {
	switch {
	case s.GetQueue() != "":
		key = append(append(key, 'q'), s.Queue...)
	case s.GetWorkflow() != "":
		key = append(append(key, 'w'), s.Workflow...)
	default:
		return key
	}
	return append(key, 0)
}

// Lifted tells whether the limit bounds nothing.
func (l *Limit) Lifted() bool { return l.GetConcurrency() == 0 && l.GetRate() == 0 }

// Pace is the time that the rate allows for each job or run, and the burst. Both are 0 without a rate.
func (l *Limit) Pace() (interval time.Duration, burst int64) {
	if l.GetRate() == 0 {
		return 0, 0
	}
	return time.Duration(math.Ceil(float64(time.Second) / l.Rate)), cmp.Or(int64(l.Burst), 1+int64(l.Rate/10))
}

func (k *checker) limit(l *Limit) {
	s := l.GetScope()
	k.scope(s)
	k.require((s.GetQueue() == "") != (s.GetWorkflow() == ""), "a limit is for either a queue or a workflow: name exactly one")
	k.require(s.GetKey() == "" || !s.EachKey, "a limit is for either one key or each key")
	switch rate := l.GetRate(); {
	case rate == 0:
		k.require(l.GetBurst() == 0, "a burst needs a rate")
	case !(rate > 0 && rate <= MaxRate):
		k.fail(Code_CODE_INVALID, "the rate is %v a second, and must be between 0 and %d", rate, MaxRate)
	case float64(max(l.Burst, 1))/rate > MaxDuration.Seconds():
		k.fail(Code_CODE_INVALID, "a rate of %v a second takes over 100 years for a burst of %d: raise the rate", rate, max(l.Burst, 1))
	}
}

func (k *checker) scope(s *LimitScope) {
	k.optionalName("queue", s.GetQueue())
	k.optionalName("workflow", s.GetWorkflow())
	k.optionalName("fairness key", s.GetKey())
}
