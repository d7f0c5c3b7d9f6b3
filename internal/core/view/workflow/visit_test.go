package workflow_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

func swap(key, old, value string) *api.Command {
	cmd := commit("swap", &api.Put{Key: key, Value: []byte(value)})
	cmd.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: key, Value: []byte(old)})}
	return cmd
}

func atSite(cmd *api.Command) *api.Command {
	cmd.Step.AtSite = true
	return cmd
}

// visiting is a run whose first step has lost a conflict in another partition.
func visiting(t *testing.T) (c *cluster, w *worker, h *held, key string) {
	c, w, h = story(t)
	key = in(site, "n")
	c.do(&api.Put{Key: key, Value: []byte("2")})
	c.refused(h.try("0", atSite(swap(key, "2", "too early"))), api.Code_CODE_LEASE_LOST)
	h.step("0", swap(key, "1", "lost"))
	c.settle()
	outcome := c.ok(h.await("0")).GetStep()
	want(t, "open at its site", outcome.OpenAtSite && outcome.Refusal.Code == api.Code_CODE_CONFLICT, true)
	return c, w, h, key
}

func TestAStepThatLostAConflictIsTriedAgainAtItsSite(t *testing.T) {
	c, _, h, key := visiting(t)
	c.refused(h.try("0", atSite(swap(key, "1", "lost again"))), api.Code_CODE_CONFLICT)
	h.step("0", atSite(sending(swap(key, "2", "3"), add(in(third, "n")))))
	c.refused(h.try("0", atSite(swap(key, "3", "twice"))), api.Code_CODE_LEASE_LOST)
	_, topic := c.query(&api.AwaitStep{Hold: h.Hold, Place: place("0"), PastSite: true})
	c.settle()
	want(t, "woken", c.wasWoken(topic), true)
	c.wantHistory(h.id(), "0:swap")
	want(t, "effect", c.value(key), "3")
	want(t, "sent effect", c.value(in(third, "n")), "1")
}

func TestAVisitEndsByItselfAndFencesItsWorker(t *testing.T) {
	c, w, h, key := visiting(t)
	w.giveUp()
	wantStillOpen(c, h.id())
	c.advance(2 * second)
	c.refused(h.try("0", atSite(swap(key, "2", "late"))), api.Code_CODE_LEASE_LOST)
	c.settle()

	next := c.worker(home, longLease).take()
	next.step("0", swap(key, "1", "lost"))
	c.settle()
	c.refused(h.try("0", atSite(swap(key, "2", "former holder"))), api.Code_CODE_LEASE_LOST)
	next.step("0", atSite(swap(key, "2", "3")))
	c.settle()
	c.wantHistory(h.id(), "0:swap")
	want(t, "effect", c.value(key), "3")
}

func TestTerminateWaitsForAVisit(t *testing.T) {
	c, _, h, key := visiting(t)
	c.control(h.id(), terminate)
	wantStillOpen(c, h.id())
	h.step("0", atSite(swap(key, "2", "3")))
	c.settle()
	c.wantStatus(h.id(), terminated)
	c.wantHistory(h.id(), "0:swap")
	c.pass(retention + 1)
	c.wantNoRows()
}

func openAt(p int) *api.Command {
	cmd := commit("swap")
	cmd.Step.OpenAt = routes[p]
	return cmd
}

// A visit may be asked for while anything happens to its run. The attempt applies exactly if it is
// recorded, and the worker is told just what is recorded.
func TestEverythingRacesAVisitThatWasAskedFor(t *testing.T) {
	disturbances := map[string]func(*cluster, *worker, *held){
		"cancel": controlling(cancel), "pause": controlling(pause), "terminate": controlling(terminate),
		"finish":     func(_ *cluster, _ *worker, h *held) { h.finish("") },
		"lease ends": func(_ *cluster, w *worker, _ *held) { w.giveUp() },
		"time is up": func(c *cluster, _ *worker, _ *held) { c.pass(2 * second) },
	}
	for name, disturb := range disturbances {
		for stage := range 5 {
			t.Run(fmt.Sprint(name, " at stage ", stage), func(t *testing.T) {
				c, w, h := story(t)
				key, sent := in(site, "n"), in(third, "n")
				var told *api.Event
				stages := []func(){
					func() { h.try("0", openAt(site)) },
					func() { c.carry(home, site) },
					func() { told = h.try("0", atSite(sending(commit("swap", add(key)), add(sent)))).GetStep().GetEvent() },
					c.settle,
				}
				for _, next := range slices.Insert(stages, stage, func() { disturb(c, w, h) }) {
					next()
				}
				c.settle()
				applies := stage > 0
				if name == "time is up" {
					applies = stage != 2
				}
				want(t, "the worker was told of an event", told != nil, applies)
				want(t, "effects", c.value(key)+c.value(sent), map[bool]string{true: "11"}[applies])
				recorded := slices.DeleteFunc(c.events(h.id()), func(e *api.Event) bool { return e.Failure != nil })
				want(t, "recorded", len(recorded) == 1 && proto.Equal(recorded[0], told), applies)
			})
		}
	}
}

func TestAnAttemptThatOvertakesItsVisitCanComeAgain(t *testing.T) {
	c, _, h := story(t)
	key := in(site, "n")
	want(t, "open at its site", h.step("0", openAt(site)).OpenAtSite, true)
	wantStillOpen(c, h.id())
	c.refused(h.try("0", atSite(commit("swap", add(key)))), api.Code_CODE_LEASE_LOST)
	c.settle()
	want(t, "event", show(h.step("0", atSite(commit("swap", add(key)))).Event), "0:swap")
	want(t, "key", c.value(key), "1")
}

func TestARefusalThatIsNoConflictEndsAVisitAtOnce(t *testing.T) {
	c, _, h, key := visiting(t)
	bounded := add(key)
	bounded.Max = new(int64)
	want(t, "event", h.step("0", atSite(commit("swap", add(in(site, "other")), bounded))).Event, nil)
	c.refused(h.try("0", atSite(swap(key, "2", "late"))), api.Code_CODE_LEASE_LOST)
	c.settle()
	want(t, "refusal", h.await("0").GetStep().Refusal.Code, api.Code_CODE_OUT_OF_BOUNDS)
	want(t, "keys", c.value(key)+c.value(in(site, "other")), "2")
}

// Home knows neither what a pop will take, nor how large the attempts of a visit will be.
func TestBranchesThatAreOutTogetherAndEndLargeDoNotOverfillTheHistory(t *testing.T) {
	const branches = 12
	large := bytes.Repeat([]byte("x"), api.MaxValueBytes*9/10)
	ways := map[string]struct{ fromHome, atSite func() *api.Command }{
		"pops": {fromHome: func() *api.Command { return commit("pop", &api.Pop{Queue: "q", Route: routes[site]}) }},
		"visits": {func() *api.Command { return openAt(site) }, func() *api.Command {
			cmd := atSite(commit("swap", add(in(site, "n"))))
			cmd.Step.Result = large
			return cmd
		}},
	}
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			var places []string
			for i := range branches {
				c.do(&api.Push{Queue: "q", Route: routes[site], Payload: large})
				places = append(places, fmt.Sprintf("0.%d/0", i))
			}
			for round := 0; len(places) > 0; round++ {
				want(t, "steps are still in conflict after two rounds", round < 2, true)
				places = slices.DeleteFunc(places, func(at string) bool { return h.try(at, way.fromHome()).Error != nil })
				c.settle()
				for i := 0; way.atSite != nil && i < len(places); i++ {
					h.step(places[i], way.atSite())
				}
				c.settle()
				places = slices.DeleteFunc(places, func(at string) bool {
					return c.ok(h.await(at)).GetStep().Refusal.GetCode() != api.Code_CODE_CONFLICT
				})
			}
			h.step("0", join())
			want(t, "steps before the join", int(c.describe(h.id()).Steps)-1, api.MaxHistoryBytes/len(large))
		})
	}
}

// The refusal goes home, where another worker may record it without knowing what the attempt had read.
func TestAnAttemptThatIsTooLargeForItsVisitIsJudgedByItsReadsFirst(t *testing.T) {
	c, _, h := story(t)
	key, large := in(site, "n"), bytes.Repeat([]byte{1}, api.MaxValueBytes)
	c.do(&api.Put{Key: key, Value: []byte("2")})
	steps := 0
	for ; steps < api.MaxHistoryBytes/api.MaxValueBytes-1; steps++ {
		filling := commit("fill")
		filling.Step.Result = large
		h.step(fmt.Sprint(steps), filling)
	}
	last := fmt.Sprint(steps)
	h.step(last, swap(key, "1", "lost"))
	c.settle()

	stale := atSite(swap(key, "1", "lost again"))
	stale.Step.Result = large
	c.refused(h.try(last, stale), api.Code_CODE_CONFLICT)
	h.step(last, atSite(swap(key, "2", "3")))
	c.settle()
	want(t, "effect", c.value(key), "3")
}

func TestAWorkerClosesItsOwnVisit(t *testing.T) {
	c, _, h, key := visiting(t)
	closing := atSite(commit("swap"))
	closing.Step.CloseAt = api.Route(key)
	want(t, "event", h.step("0", closing).Event, nil)
	c.refused(h.try("0", atSite(swap(key, "2", "late"))), api.Code_CODE_LEASE_LOST)
	c.settle()
	h.step("0", commit("swap"))
	c.wantHistory(h.id(), "0:swap")
}

// Behind a slow relay the holder has always left by then, and each new one would only try again.
func TestTheNextHolderHearsOfAFinalRefusal(t *testing.T) {
	c, w, h := story(t)
	h.step("0", commit("reserve", &api.Add{Key: in(site, "seats"), Delta: -1, Min: new(int64)}))
	h.yield(0)
	c.settle()
	h = w.take()
	want(t, "the step is to be awaited", len(h.OpenSteps) == 1 && h.OpenSteps[0].Remote, true)
	want(t, "refusal", c.ok(h.await("0")).GetStep().Refusal.GetCode(), api.Code_CODE_OUT_OF_BOUNDS)
}

func TestAVisitThatWasAskedForLastsLongerBehindASlowRelay(t *testing.T) {
	for lag, lasts := range map[int64]int64{0: 1500, second: 4 * second, 8 * second: 6 * second} {
		for _, late := range []int64{-1, 1} {
			t.Run(fmt.Sprint(lasts+late, " ms"), func(t *testing.T) {
				c, _, h := story(t)
				h.step("0", openAt(site))
				c.advance(lag)
				c.settle()
				c.advance(lasts + late)
				event := h.try("0", atSite(commit("swap", add(in(site, "n"))))).GetStep().GetEvent()
				want(t, "admitted", event != nil, late < 0)
			})
		}
	}
}
