package conformance

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// prefixes has a worker lose its run just before each change to the history, so that the run is replayed from every prefix of that.
type prefixes struct {
	// abruptly keeps the worker from yielding the run, which then goes with its lease.
	abruptly bool

	mu   sync.Mutex
	seen map[string]bool
	// asked has what the worker has sent for each place of the first generation.
	asked     map[string][]string
	next      uint32
	continued bool
}

func (p *prefixes) answer(cmd *api.Command, _ *api.Query) *api.Reply {
	p.mu.Lock()
	defer p.mu.Unlock()
	lost := &api.Reply{Error: &api.Error{Code: api.Code_CODE_INTERNAL, Message: "lost on purpose", OutcomeUnknown: true}}
	var effect *api.Effect
	if len(cmd.Effects) == 1 {
		effect = cmd.Effects[0]
	}
	place, what, step := fmt.Sprint(p.next), "the end", cmd.Step
	switch {
	case p.abruptly && effect.GetYield().GetHandBack():
		return lost
	case p.continued || step == nil && effect.GetFinish() == nil:
		return nil
	case step != nil:
		place, what = fmt.Sprint(step.Place.GetBranch(), step.Place.GetNumber()), fmt.Sprint(step.Kind, " ", step.Name)
		if step.Place.GetBranch() == "" {
			p.next = step.Place.GetNumber() + 1
		}
	}
	if !slices.Contains(p.asked[place], what) {
		p.asked[place] = append(p.asked[place], what)
	}
	if change := fmt.Sprint(place, what, step.GetRetry() != nil); !p.seen[change] {
		p.seen[change] = true
		return lost
	}
	p.continued = effect.GetFinish().GetContinueAsNew() != nil
	return nil
}

func TestARunTakesTheSameStepsUnderTheSameKeysFromEachPrefixOfItsHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	const pages = 4 // So many make a history long.
	stories := map[string]struct{ script, calls string }{
		"a refund":  {list(`{"op": "compensate", "steps": [`+inParallel(twin, insure)+`]}`, charge, `{"op": "fail"}`), "charge twin insure"},
		"a version": {list(first, changed(insure, twin), `{"op": "add", "name": "count", "key": "n", "by": 1}`), "first twin"},
		"a loop":    {strings.Repeat(`{"op": "wait"}, `, pages) + list(`{"op": "advised", "steps": [`+charge+`]}`, twin), "charge"},
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var plays all
		defer plays.Wait()
		for name, story := range stories {
			if name == "a loop" && sdk == "python" { // It gives no advice.
				continue
			}
			for _, abruptly := range []bool{false, true} {
				plays.run(t, fmt.Sprint(name, "/abruptly=", abruptly), func(t *testing.T) {
					user := client{s, t, newPlace(c)}
					p := &prefixes{abruptly: abruptly, seen: map[string]bool{}, asked: map[string][]string{}}
					proxy := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
					proxy.answer.Store(new(p.answer))
					worker := client{s, t, with(user.options, "addr", proxy.addr)}.begin(`work {"edition": 1}`)
					user.begin(`start {"run": "r", "steps": [%s]}`, story.script).value()
					for i := range strings.Count(story.script, "wait") {
						playText(t, fmt.Sprintf(`describe {"run": "r"} ~> {"open": ["%d wait nudge"]}`, i), user, user)
						user.begin(`signal {"run": "r", "value": %q}`, strings.Repeat("x", 900_000)).value()
					}
					checkCalls(user, story.calls, worker)
					p.mu.Lock()
					defer p.mu.Unlock()
					if len(p.seen) < 4 {
						t.Errorf("the run was lost only before %v", p.seen)
					}
					for place, steps := range p.asked {
						if len(steps) > 1 {
							t.Errorf("at the place %s, replays have asked for %q", place, steps)
						}
					}
				})
			}
		}
	})
}
