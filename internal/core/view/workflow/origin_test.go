package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// Each run lasts so long that nothing is left of the one before it, and a job comes only when its id is free again.
func TestRunsThatOneCommandStartsUnderOneIDHaveTheirOwnIncarnations(t *testing.T) {
	id := in(home, "truck")
	job := func(n int64) *api.Push { return &api.Push{Queue: jobs, RunId: id, DelayMs: n * 2 * retention} }
	step := func(cmd *api.Command) func(*cluster) {
		return func(c *cluster) {
			h := c.worker(home, longLease).begin("sender")
			h.step("0", cmd)
			h.finish("")
		}
	}
	for name, send := range map[string]func(*cluster){
		"signals": func(c *cluster) {
			c.ok(c.try(&api.Command{Effects: effects(withStart(id, "a"), withStart(id, "b"), withStart(id, "c"))}))
		},
		"jobs":                       func(c *cluster) { c.ok(c.try(&api.Command{Effects: effects(job(0), job(1), job(2))})) },
		"signals from an outbox":     step(sending(commit("send"), withStart(id, "a"), withStart(id, "b"), withStart(id, "c"))),
		"a step's jobs and its sent": step(sending(commit("send", job(0)), job(1), job(2))),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			send(c)
			seen := map[string]bool{}
			for range 3 {
				h := c.worker(home, longLease).take()
				seen[string(h.Incarnation)] = true
				h.read("0")
				h.finish("")
				c.pass(2*retention + 1)
			}
			want(t, "different incarnations", len(seen), 3)
		})
	}
}

// waysToStart each do one step that starts a run with the id.
var waysToStart = map[string]func(h *held, at, id string){
	"a child":      func(h *held, at, id string) { h.step(at, child(id)) },
	"a start":      func(h *held, at, id string) { h.step(at, commit("pay", startOf(id))) },
	"a sent start": func(h *held, at, id string) { h.step(at, sending(commit("pay"), startOf(id))) },
	"a push":       func(h *held, at, id string) { h.step(at, commit("pay", &api.Push{Queue: jobs, RunId: id})) },
	"a sent push": func(h *held, at, id string) {
		h.step(at, sending(commit("pay", add(in(third, "n"))), &api.Push{Queue: jobs, RunId: id}))
	},
	"a signal": func(h *held, at, id string) {
		h.step(at, commit("pay", &api.Signal{RunId: id, Name: "s", Start: startOf(id)}))
	},
	"a sent signal": func(h *held, at, id string) {
		h.step(at, sending(commit("pay"), &api.Signal{RunId: id, Name: "s", Start: startOf(id)}))
	},
	"a visit's start": func(h *held, at, id string) {
		h.step(at, openAt(owner(api.NameSlot(namespace, id))))
		h.c.settle()
		h.step(at, atSite(commit("swap", startOf(id))))
	},
}

// startedAt plays a history in which a run starts one id at each of some places, and has commits of the same name at the others.
// Each started run is removed before the next, so that only its origin can tell it from that one. It gives their incarnations.
func (c *cluster) startedAt(start func(h *held, at, id string), id string, places ...string) (incarnations []string) {
	for _, at := range places {
		h := c.takeAt(in(home, "b1"))
		if other, is := strings.CutPrefix(at, "other "); is {
			h.step(other, commit("pay", add(in(home, "notes"))))
		} else {
			start(h, at, id)
			c.settle()
			started := c.takeAt(id)
			started.finish("")
			incarnations = append(incarnations, fmt.Sprintf("%x", started.Incarnation))
		}
		c.settle()
		c.pass(retention + 1)
	}
	return incarnations
}

func TestARunHasTheSameKeysHoweverManyStepsCameBeforeItsStart(t *testing.T) {
	for name, start := range waysToStart {
		for _, p := range []int{home, site} {
			t.Run(fmt.Sprint(name, " in partition ", p), func(t *testing.T) {
				t.Parallel()
				history := func(places ...string) []string {
					c := newCluster(t)
					c.do(startOf(in(home, "b1")))
					return c.startedAt(start, in(p, "payment"), places...)
				}
				lost := history("0", "1", "2.0/0", "2.1/0")
				again := history("other 0", "1", "other 2", "3", "other 4.1/0", "4.1/1", "4.0/0")
				again[2], again[3] = again[3], again[2]
				want(t, "incarnations", fmt.Sprint(again), fmt.Sprint(lost))
				want(t, "distinct ones", len(slices.Compact(slices.Sorted(slices.Values(lost)))), 4)
			})
		}
	}
}

func TestAChildHasTheSameKeysWhicheverOthersWereStartedBeforeIt(t *testing.T) {
	uidOfLast := func(names ...string) (uid string) {
		h := newCluster(t).worker(home, longLease).begin("b1")
		for i, name := range names {
			uid = h.step(fmt.Sprint(i), child(in(home, name))).Event.Effects[0].Uid
			want(t, "the recorded uid", uid, h.c.describe(in(home, name)).Uid)
		}
		return uid
	}
	want(t, "uid", uidOfLast("a", "b", "c"), uidOfLast("c"))
}

func TestARunFromFormat5GivesTheKeysThatItGaveThen(t *testing.T) {
	for name, start := range waysToStart {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lost []string
			old, raised := newCluster(t), newCluster(t)
			old.beforeTheRaise(func() {
				old.do(startOf(in(home, "b1")))
				lost = old.startedAt(start, in(site, "payment"), "0", "1.0/0")
			})
			raised.beforeTheRaise(func() { raised.do(startOf(in(home, "b1"))) })
			want(t, "incarnations", fmt.Sprint(raised.startedAt(start, in(site, "payment"), "0", "1.0/0")), fmt.Sprint(lost))
		})
	}
}

// A loop pays whoever is due. After a loss, someone else has paid the first of them.
func TestARunHasTheSameKeysWhicheverOtherIDsItsStepHasStartedBefore(t *testing.T) {
	for name, start := range waysToStart {
		for _, p := range []int{home, site} {
			t.Run(fmt.Sprint(name, " in partition ", p), func(t *testing.T) {
				t.Parallel()
				history := func(first string) []string {
					c := newCluster(t)
					c.do(startOf(in(home, "b1")))
					c.startedAt(start, in(p, "ada"), first)
					return c.startedAt(start, in(p, "bob"), "1", "2")
				}
				want(t, "incarnations", fmt.Sprint(history("other 0")), fmt.Sprint(history("0")))
			})
		}
	}
}

func TestAnIDThatIsStartedAgainAmongThousandsGetsNewKeys(t *testing.T) {
	c, id := newCluster(t), in(site, "payment")
	c.do(startOf(in(home, "b1")))
	among := func(h *held, at, id string) {
		cmd := commit("pay", startOf(id))
		for i := range api.MaxOperations - 1 {
			cmd.Effects = append(cmd.Effects, effects(&api.Start{RunId: in(site, fmt.Sprint(at, "/", i)), Workflow: "other"})...)
		}
		h.step(at, cmd)
	}
	places := times(2+2000/api.MaxOperations, func(i int) string { return fmt.Sprint(i) })
	want(t, "distinct incarnations", len(slices.Compact(slices.Sorted(slices.Values(c.startedAt(among, id, places...))))), len(places))
}

// waysToBegin each leave in a backup what is to start a run, and give what happens after the backup until that has begun.
var waysToBegin = map[string]func(c *cluster, id string) (later func()){
	"a job": func(c *cluster, id string) func() { c.do(&api.Push{Queue: jobs, RunId: id}); return func() {} },
	"a job without a run id": func(c *cluster, _ string) func() {
		c.do(&api.Push{Queue: jobs, Route: routes[home]})
		return func() {}
	},
	"a start on its way": func(c *cluster, id string) func() {
		c.worker(third, longLease).begin("sender").step("0", child(id))
		return c.settle
	},
	"a later step": func(c *cluster, id string) func() {
		h := c.worker(third, longLease).begin("sender")
		return func() { h.step("0", commit("book", &api.Push{Queue: jobs, RunId: id})); c.settle() }
	},
	"an unread signal": func(c *cluster, id string) func() {
		c.do(startOf(id))
		c.do(withStart(id, "a"))
		return func() { c.takeAt(id).finish("") }
	},
	"a schedule": func(c *cluster, id string) func() {
		c.do(&api.Schedule{Name: id, Cron: "* * * * *", Workflow: flow})
		return func() { c.pass(minute) }
	},
	"a request that is sent again": func(c *cluster, id string) func() {
		c.do(add(in(home, "n")))
		cmd := &api.Command{Effects: effects(startOf(id))}
		c.prepare(cmd)
		return func() { c.ok(c.try(cmd)) }
	},
}

func TestARunThatBeginsAgainAfterTheRaiseGivesTheKeysThatItGaveBefore(t *testing.T) {
	for how, prepare := range waysToBegin {
		for name, start := range waysToStart {
			t.Run(how+", "+name, func(t *testing.T) {
				t.Parallel()
				var lost []string
				var begin func()
				old, raised := newCluster(t), newCluster(t)
				old.beforeTheRaise(func() {
					prepare(old, in(home, "b1"))()
					lost = old.startedAt(start, in(site, "payment"), "0")
				})
				raised.beforeTheRaise(func() { begin = prepare(raised, in(home, "b1")) })
				raised.pass(second)
				begin()
				want(t, "incarnations", fmt.Sprint(raised.startedAt(start, in(site, "payment"), "0")), fmt.Sprint(lost))
			})
		}
	}
}

func TestNewWorkOfARaisedClusterGivesKeysByName(t *testing.T) {
	for name, begin := range map[string]func(*cluster){
		"a request":                      func(c *cluster) { c.pass(1); c.do(startOf(in(home, "b1"))) },
		"an old schedule, a month later": func(c *cluster) { c.pass(30 * 24 * 60 * minute) },
	} {
		t.Run(name, func(t *testing.T) {
			history := func(places ...string) []string {
				c := newCluster(t)
				c.beforeTheRaise(func() { c.do(&api.Schedule{Name: in(home, "monthly"), Cron: "0 0 1 * *", Workflow: flow}) })
				c.pass(second)
				begin(c)
				return c.startedAt(waysToStart["a child"], in(site, "payment"), places...)
			}
			want(t, "incarnations", fmt.Sprint(history("other 0", "1")), fmt.Sprint(history("0")))
		})
	}
}
