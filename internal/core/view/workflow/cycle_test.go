package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

// adopt starts a child whose id is taken by a live run, and uses that run.
func adopt(id string) *api.Command {
	cmd := child(id)
	cmd.Step.Sent[0].GetStart().IfRunning = api.IdPolicy_ID_POLICY_USE_EXISTING
	return cmd
}

// startAndAwait has a parallel branch of the run start a child and wait for it.
func (h *held) startAndAwait(arm int, start *api.Command) {
	h.c.t.Helper()
	h.step(fmt.Sprintf("0.%d/0", arm), start)
	h.step(fmt.Sprintf("0.%d/1", arm), awaitChild(start.Step.Sent[0].GetStart().RunId))
}

// waitFailed tells whether the wait of startAndAwait has been refused.
func (h *held) waitFailed(arm int) bool {
	return slices.ContainsFunc(h.c.events(h.id()), func(e *api.Event) bool {
		return e.Place.Branch == fmt.Sprintf("0.%d/", arm) && e.Failure.GetKind() == api.Failure_KIND_REFUSED
	})
}

func TestARunCannotAdoptItsAncestor(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
		parent.startAndAwait(0, child(id))
		c.settle()
		kid := cw.take()
		kid.startAndAwait(0, child(id+"2"))
		c.settle()
		grandchild := cw.take()
		for arm, ancestor := range []*held{parent, kid, grandchild, parent} {
			grandchild.startAndAwait(arm, adopt(ancestor.id()))
			c.settle()
			want(c.t, "the wait for "+ancestor.id()+" has failed", grandchild.waitFailed(arm), true)
		}
		want(c.t, "a wait for a real child has failed", parent.waitFailed(0) || kid.waitFailed(0), false)
	})
}

func TestARunMayAdoptAParentThatHasContinuedAsNew(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		c.settle()
		kid := cw.take()
		parent.continueAsNew("")
		kid.startAndAwait(0, adopt(parent.id()))
		c.settle()
		w.take().finish("done")
		c.settle()
		c.wantHistory(id, "0.0/0:child 0.0/1:await=done")
	})
}

// Runs in two partitions adopt each other at random, often before the messages of earlier adoptions have arrived.
func TestNoCycleOfAdoptionsIsLeftAndNoOtherWaitFails(t *testing.T) {
	const size = 7
	type graph [size][size]bool
	reaches := func(g graph) graph {
		for via := range size {
			for from := range size {
				for to := range size {
					g[from][to] = g[from][to] || g[from][via] && g[via][to]
				}
			}
		}
		return g
	}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c, w, _ := story(t)
			workers := []*worker{w, c.worker(site, longLease)}
			var runs [size]*held
			for i := range runs {
				runs[i] = workers[random.IntN(2)].begin(fmt.Sprint("member ", i))
			}
			var asked, left graph
			for range 4 + random.IntN(16) {
				if from, to := random.IntN(size), random.IntN(size); !asked[from][to] {
					asked[from][to] = true
					runs[from].startAndAwait(to, adopt(runs[to].id()))
				}
				if random.IntN(6) == 0 {
					c.settle()
				}
			}
			c.settle()
			for from, run := range runs {
				for to := range size {
					left[from][to] = asked[from][to] && !run.waitFailed(to)
					if run.waitFailed(to) && !reaches(asked)[to][from] {
						t.Errorf("the wait of %d for %d has failed, and is in no cycle", from, to)
					}
				}
			}
			for i := range size {
				want(t, fmt.Sprint("run ", i, " waits for itself"), reaches(left)[i][i], false)
			}
		})
	}
}

func TestFollowersThatWereRefusedAsACircleTakeNoRoom(t *testing.T) {
	c, w, h := story(t)
	for i := range api.MaxFollowers {
		kid := c.startAndTake(h, fmt.Sprint(i), in(site, fmt.Sprint("kid", i)))
		kid.startAndAwait(0, adopt(h.id()))
		c.settle()
		kid.finish("")
	}
	other := w.begin("other")
	other.startAndAwait(0, adopt(h.id()))
	c.settle()
	want(t, "a sound wait has failed", other.waitFailed(0), false)
}
