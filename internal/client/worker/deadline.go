package worker

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/scope"
)

const (
	// minStallPatience is the least for which an attempt sits out one stall of the cluster, however short its time-out.
	minStallPatience = 5 * time.Second
	// stallCheckEvery is the shortest pause between two looks at an attempt whose clock stands still.
	stallCheckEvery = 10 * time.Millisecond
)

// attemptClock is the context of a step's code, and ends when the code has had its time. The clock stands still while the
// cluster holds up the code's requests, so the deadline only ever moves later. If one stall lasts as long as
// the time-out, the context ends too, so that the step can be put off and leave the worker's memory.
//
// A timer for each attempt would cost more than most attempts' code. So it is made only once somebody asks for the context's end,
// and if that is far off, only once the attempt has a watcher.
type attemptClock struct {
	owner *execution
	// parent has the context's values, and no deadline. The context ends with within, unless that is nil.
	parent    context.Context
	within    *scope.Scope
	began     time.Time
	timeout   time.Duration
	stopwatch driver.Stopwatch
	// unlisted says that CallersStopwatch cannot find the attempt.
	unlisted bool

	// made is nil until somebody asks for the context's end.
	made atomic.Pointer[scope.Scope]

	mu    sync.Mutex
	timer *time.Timer
	// timerCanWait says that startTimer will be called before the time is up.
	timerCanWait bool
	ended        bool
	// expiredAt is when the time was up, if it is. stalled says that a stall was why.
	expiredAt time.Time
	stalled   bool
	// cutShort says that the attempt is not worth waiting for, whatever its time-out.
	cutShort bool
	// usedToken says that the code may checkpoint, and givenUp that it has been abandoned. See checkpoint.go.
	usedToken, givenUp bool
	// endsInTime says that it no longer may be.
	endsInTime bool
	// returnedAt is when the user's code has returned, if it has. The clock has stood still since.
	returnedAt time.Time
}

type clockKey struct{}

// CodeReturned stops the clock of the attempt that was given ctx. What the SDK does after that, as to encode the result, fails no attempt.
func CodeReturned(ctx context.Context) {
	c := ctx.Value(clockKey{}).(*attemptClock)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.returnedAt = cmp.Or(c.returnedAt, time.Now())
}

// minEncodingPatience is the least time for what follows the user's code. A payload codec may hang, and is given no context.
const minEncodingPatience = 30 * time.Second

// hasReturned tells whether the code has returned, and its outcome is still worth waiting for. Once it is not, the attempt has stalled.
func (c *attemptClock) hasReturned() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.returnedAt.IsZero() && time.Since(c.returnedAt) > max(c.timeout, minEncodingPatience) {
		c.returnedAt, c.expiredAt, c.stalled = time.Time{}, cmp.Or(c.expiredAt, time.Now()), true
		c.cutShort = true
	}
	return !c.returnedAt.IsZero()
}

// expire ends the attempt's time now, because of a stall or since it is no longer needed.
func (c *attemptClock) expire(stalled bool) {
	c.mu.Lock()
	if c.expiredAt.IsZero() && c.returnedAt.IsZero() {
		c.expiredAt, c.stalled = time.Now(), stalled
	}
	c.cutShort = true
	c.mu.Unlock()
	c.context().End(context.DeadlineExceeded)
}

func (c *attemptClock) wasCutShort() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cutShort
}

// Deadline is hidden from context.WithDeadline, http.Client and net.Dialer, which set no timer of their own if the context's
// deadline comes first. This one may yet move past theirs.
func (c *attemptClock) Deadline() (time.Time, bool) {
	if returnsTo(withDeadlineFrame, searchedFrames) || isAskedByNetwork() {
		return time.Time{}, false
	}
	deadline, _, _ := c.read()
	return deadline, true
}

var networkAskers pathVerdicts

// isAskedByNetwork looks at the caller of Deadline, past the contexts that only hand the question on. It goes by names,
// since it would take a request to learn these frames. That is slow, so it remembers the verdict for each call path.
func isAskedByNetwork() bool {
	var path callPath
	hasPath := readCallPath(&path)
	if verdict, known := networkAskers.get(&path); hasPath && known {
		return verdict
	}
	var callers [8]uintptr // The contexts of the standard library leave no frames of their own here, though they do in the path.
	for _, pc := range callers[:runtime.Callers(3, callers[:])] {
		if name := runtime.FuncForPC(pc - 1).Name(); !strings.HasSuffix(name, ".Deadline") {
			verdict := name == "net/http.timeBeforeContextDeadline" || name == "net.(*Dialer).dialCtx"
			if hasPath && slices.Contains(path[:], pc) {
				networkAskers.put(&path, verdict)
			}
			return verdict
		}
	}
	return false
}

// withDeadlineFrame is where package context asks a parent for its deadline.
var withDeadlineFrame = func() uintptr {
	probe := &deadlineProbe{Context: context.Background()}
	_, cancel := context.WithDeadline(probe, time.Time{})
	cancel()
	return probe.caller[0]
}()

type deadlineProbe struct {
	context.Context
	caller [1]uintptr
}

func (p *deadlineProbe) Deadline() (time.Time, bool) {
	runtime.Callers(2, p.caller[:])
	return time.Time{}, false
}

func (c *attemptClock) Done() <-chan struct{} { return c.context().Done() }

func (c *attemptClock) Err() error { return c.context().Err() }

// AfterFunc spares each derived context a goroutine.
func (c *attemptClock) AfterFunc(f func()) (stop func() bool) { return c.context().AfterFunc(f) }

func (c *attemptClock) Value(key any) any {
	switch key {
	case driver.StopwatchKey{}:
		return &c.stopwatch
	case clockKey{}:
		return c
	}
	return c.parent.Value(key)
}

// read gives the deadline as it stands, and how soon the time can be up. That is not positive if it is.
func (c *attemptClock) read() (deadline time.Time, soonest time.Duration, stalled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.expiredAt.IsZero() {
		held, stall := c.stopwatch.Read(now)
		if c.unlisted {
			more, other := unlistedStopwatch.Read(now)
			held, stall = held+more, max(stall, other)
		}
		deadline = c.began.Add(c.timeout).Add(held)
		left, patience := deadline.Sub(cmp.Or(c.returnedAt, now)), max(c.timeout, minStallPatience)-stall
		switch {
		case left <= 0:
			c.expiredAt = deadline
		case !c.returnedAt.IsZero():
			return deadline, max(left, stallCheckEvery), false
		case patience <= 0:
			c.expiredAt, c.stalled = now, true
		case stall > 0:
			return deadline, min(max(left, stallCheckEvery), patience), false
		default:
			return deadline, left, false
		}
	}
	return c.expiredAt, c.expiredAt.Sub(now), c.stalled
}

func (c *attemptClock) context() *scope.Scope {
	if c.made.Load() == nil && c.makeContext() {
		c.check()
	}
	return c.made.Load()
}

func (c *attemptClock) makeContext() (needsTimer bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.made.Load() != nil {
		return false
	}
	made := new(scope.Scope)
	if made.Begin(c.parent, c.within); c.ended {
		made.End(context.Canceled)
	}
	c.made.Store(made)
	return !c.timerCanWait
}

// startTimer makes up for timerCanWait.
func (c *attemptClock) startTimer() {
	c.mu.Lock()
	needed := c.timerCanWait && c.made.Load() != nil
	c.timerCanWait = false
	c.mu.Unlock()
	if needed {
		c.check()
	}
}

// check ends the context if the time is up, and otherwise comes back when it may be.
func (c *attemptClock) check() {
	_, soonest, _ := c.read()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.ended:
	case soonest <= 0:
		c.made.Load().End(context.DeadlineExceeded)
	default:
		c.timer = time.AfterFunc(soonest, c.check)
	}
}

func (c *attemptClock) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	if c.made.Load() != nil {
		c.made.Load().End(context.Canceled)
	}
	if c.timer != nil {
		c.timer.Stop()
	}
}
