package clocks

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// lab asks clocks over a network whose ways take at least 1 ms, and now and then far longer.
type lab struct {
	Set
	now  time.Time
	dice *rand.Rand
}

func newLab() *lab { return &lab{now: time.Unix(1e9, 0), dice: rand.New(rand.NewPCG(1, 2))} }

func (l *lab) way() time.Duration { return ms + time.Duration(l.dice.IntN(4)/3)*80*ms }

func (l *lab) ask(length time.Duration, ahead map[string]time.Duration) {
	for end := l.now.Add(length); l.now.Before(end); l.now = l.now.Add(AskEvery) {
		for _, name := range []string{"a", "b"} {
			if by, up := ahead[name]; up {
				heard := l.now.Add(l.way())
				sent := heard.Add(10 * ms)
				l.Add(name, Reading{l.now.UnixMicro(), heard.Add(by).UnixMicro(), sent.Add(by).UnixMicro(), sent.Add(l.way()).UnixMicro()})
			}
		}
	}
}

func TestTheSkewIsWhatWasMeasured(t *testing.T) {
	type ahead = map[string]time.Duration
	for name, c := range map[string]struct {
		stages []ahead
		want   time.Duration
	}{
		"one machine, however slow its answers":    {[]ahead{{"a": 0, "b": 0}}, 0},
		"one is ahead, and one behind":             {[]ahead{{"a": 4 * ms, "b": -3 * ms}}, 7*ms + 2*ms},
		"both are ahead of the benchmark":          {[]ahead{{"a": 4 * ms, "b": 4 * ms}}, 4*ms + ms},
		"one was behind only for a while":          {[]ahead{{"a": 0}, {"a": -6 * ms}, {"a": -6 * ms}}, 6*ms + 2*ms},
		"one gains, which a leader's log can keep": {[]ahead{{"a": 0}, {"a": 6 * ms}}, 6*ms + 2*ms + 4*ms},
	} {
		l := newLab()
		for _, stage := range c.stages {
			l.ask(8*time.Second, stage)
		}
		if got, err := l.Skew(l.now); got != c.want || err != nil {
			t.Errorf("%s: the skew is %s, want %s: %v", name, got, c.want, err)
		}
	}
}

func TestASkewThatIsTooLargeOrUnknownIsAnError(t *testing.T) {
	both, one := map[string]time.Duration{"a": 0, "b": 0}, map[string]time.Duration{"a": 0}
	for name, c := range map[string]struct {
		play   func(*lab)
		unread bool
	}{
		"too large":             {func(l *lab) { l.ask(time.Minute, map[string]time.Duration{"a": MaxSkew}) }, false},
		"too large for a blink": {func(l *lab) { l.ask(time.Minute, one); l.ask(AskEvery, map[string]time.Duration{"a": time.Second}) }, false},
		"never read":            {func(l *lab) { l.Expect("b"); l.ask(time.Minute, one) }, true},
		"not read to the end":   {func(l *lab) { l.ask(time.Minute, both); l.ask(3*time.Minute, one) }, true},
		"not read for long":     {func(l *lab) { l.ask(time.Minute, both); l.ask(3*time.Minute, one); l.ask(time.Minute, both) }, true},
	} {
		l := newLab()
		c.play(l)
		if skew, err := l.Skew(l.now); skew != 0 || err == nil || errors.Is(err, ErrUnread) != c.unread {
			t.Errorf("%s: the skew is %s: %v", name, skew, err)
		}
	}
}

func TestSilencesThatOverlapAreOne(t *testing.T) {
	l := newLab()
	start := l.now
	for _, up := range []map[string]time.Duration{{"a": 0, "b": 0}, {"a": 0}, {}, {"b": 0}, {"a": 0, "b": 0}, {"b": 0}, {"a": 0, "b": 0}} {
		l.ask(10*time.Second, up)
	}
	var got string
	for _, s := range l.Silences() {
		got += fmt.Sprintln(s.Of, s.From.Sub(start).Round(time.Second), s.To.Sub(start).Round(time.Second))
	}
	if want := "[a b] 10s 40s\n[a] 50s 1m0s\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
