package simulation

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// task is a coroutine of a client. It reads as blocking code, and only ever runs in the world's place.
type task struct {
	*client
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

var errStopped = errors.New("the task's process has died")

func (cl *client) spawn(code func(*task)) {
	t := &task{client: cl}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			cl.tasks = slices.DeleteFunc(cl.tasks, func(other *task) bool { return other == t })
			if cause := recover(); cause != nil && cause != any(errStopped) {
				if _, ok := cause.(Violation); !ok {
					cause = fmt.Sprintf("%v\n%s", cause, debug.Stack())
				}
				panic(cause)
			}
		}()
		t.yield = yield
		code(t)
	})
	cl.tasks = append(cl.tasks, t)
	cl.After(0, t.wake)
}

// work spawns a task that the run waits for.
func (cl *client) work(code func(*task)) {
	cl.c.busy++
	cl.spawn(func(t *task) {
		code(t)
		cl.c.busy--
	})
}

// repeat does something again and again, with pauses of about gap, until the run winds down.
func (cl *client) repeat(gap time.Duration, code func(*task)) {
	cl.work(func(t *task) {
		for !t.c.winding {
			code(t)
			t.sleep(t.c.upTo(5 * gap))
		}
	})
}

func (t *task) wake() { t.resume() }

func (t *task) block() {
	if !t.yield(struct{}{}) {
		panic(errStopped)
	}
}

func (t *task) sleep(d time.Duration) {
	t.After(d, t.wake)
	t.block()
}
