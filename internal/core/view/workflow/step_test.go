package workflow_test

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// story gives a cluster, a worker at home, and a run that it holds.
func story(t *testing.T) (*cluster, *worker, *held) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	return c, w, w.begin("b1")
}

func TestABookingFromStartToFinish(t *testing.T) {
	c := newCluster(t)
	w, id := c.worker(home, longLease), in(home, "b1")
	c.do(&api.Push{Queue: jobs, RunId: id, Payload: []byte("order")})
	h := w.take()
	want(t, "input", string(h.Input), "order")
	want(t, "jobs left", c.ask(&api.DescribeQueue{Queue: jobs}).GetQueue().SizeVT(), 0)

	reserved := h.step("0", commit("reserve", &api.Add{Key: in(home, "truck"), Delta: -2})).Event
	want(t, "what the add left", reserved.Effects[0].Number, -2)
	announce := commit("announce", &api.Append{Stream: in(site, "shipper"), Records: [][]byte{{1}}})
	want(t, "outcome of a remote step", show(h.step("1", announce).Event), "nothing")
	c.settle()
	want(t, "effect", h.await("1").GetStep().Event.Effects[0].Name, in(site, "shipper"))
	want(t, "yielded", h.step("2", yielding(signalOr("accepted", minute))).Yielded, true)
	c.wantStatus(id, waiting)
	w.findsNothing()

	c.signal(id, "accepted", "acme")
	again := w.take()
	want(t, "history", show(again.History...), "0:reserve 1:announce 2:accepted=acme")
	want(t, "incarnation", string(again.Incarnation), string(h.Incarnation))
	again.step("3", call("charge", "paid"))
	_, end := c.query(&api.DescribeRun{RunId: id})
	again.finish("receipt")
	want(t, "the one who awaits the result is woken", c.wasWoken(end), true)
	want(t, "result", string(c.describe(id).Result), "receipt")

	c.pass(retention)
	c.wantStatus(id, completed)
	c.pass(1)
	c.wantNoRows()
}

func TestAPlaceIsWrittenOnce(t *testing.T) {
	c, _, h := story(t)
	key := in(home, "n")
	h.step("0", commit("first", add(key)))
	want(t, "answer to a second try", show(h.step("0", commit("second", add(key))).Event), "0:first")
	c.refused(h.try("2", commit("too far", add(key))), api.Code_CODE_INVALID)
	c.refused(h.await("1"), api.Code_CODE_NOT_FOUND)
	want(t, "key", c.value(key), "1")
}

func TestAConflictLeavesNothing(t *testing.T) {
	c, _, h := story(t)
	key, stale := in(home, "n"), uint64(99)
	cmd := sending(commit("swap", add(key), &api.Put{Key: in(home, "k"), IfVersion: &stale}), add(in(site, "sent")))
	c.refused(h.try("0", cmd), api.Code_CODE_CONFLICT)
	c.settle()
	want(t, "keys", c.value(key)+c.value(in(site, "sent")), "")
	c.wantHistory(h.id(), "nothing")
}

func TestAJoinedBranchCannotBeWrittenAgain(t *testing.T) {
	c, _, h := story(t)
	key := in(home, "n")
	for _, at := range []string{"0.0/0", "0.1/0.0/0", "0.0/1"} {
		h.step(at, commit("add", add(key)))
	}
	for _, at := range []string{"1.0/0", "0.1/1.0/0", "00.2/0", "x/0"} {
		c.refused(h.try(at, commit("astray", add(key))), api.Code_CODE_INVALID)
	}
	c.refused(h.try("0", commit("not a join")), api.Code_CODE_INVALID)
	h.step("0.1/0", join())
	h.step("0", join())

	want(t, "late copy", show(h.step("0.1/0.0/0", commit("late", add(key))).Event), "0.1/0.0/0:add")
	c.refused(h.try("0.2/0", commit("late", add(key))), api.Code_CODE_INVALID)
	want(t, "key", c.value(key), "3")
}

func TestALongHistoryLeavesTheRowAndComesBackWhole(t *testing.T) {
	c, w, h := story(t)
	input := strings.Repeat("i", 5000)
	h.continueAsNew(input)
	h = w.take()
	var history []*api.Event
	for i := range 100 {
		history = append(history, h.step(strconv.Itoa(i), call("c", strings.Repeat("r", i*i/3))).Event)
	}
	want(t, "an early event", show(h.await("3").GetStep().Event), "3:c=rrr")
	h.yield(0)
	h = w.take()
	want(t, "history", show(h.History...), show(history...))
	want(t, "input", string(h.Input), input)
	h.finish("")
	c.pass(retention + 1)
	c.wantNoRows()
}

func TestARunAtALimitCanStillFinish(t *testing.T) {
	large := strings.Repeat("x", api.MaxValueBytes)
	for name, test := range map[string]struct {
		place  string
		result string
		fit    int
	}{
		"steps":    {"%d", "", api.MaxHistorySteps},
		"bytes":    {"%d", large, api.MaxHistoryBytes/len(large) - 1},
		"branches": {"0.%d/0", "", api.MaxBranches},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := story(t)
			for i := range test.fit {
				h.step(fmt.Sprintf(test.place, i), call("c", test.result))
			}
			last := commit("over", add(in(site, "n")))
			last.Step.Result = []byte(test.result)
			c.refused(h.try(fmt.Sprintf(test.place, test.fit), last), api.Code_CODE_TOO_LARGE)
			want(t, "messages sent", c.carry(home, site), false)
			h.finish("")
			c.wantStatus(h.id(), completed)
		})
	}
}

func TestAPopThatWouldNotFitInTheHistoryTakesNothing(t *testing.T) {
	for _, p := range []int{home, site} {
		t.Run(strconv.Itoa(p), func(t *testing.T) {
			c, _, h := story(t)
			large := bytes.Repeat([]byte("x"), api.MaxValueBytes)
			for i := range 7 {
				h.step(strconv.Itoa(i), call("c", string(large)))
			}
			c.do(&api.Push{Queue: "q", Route: routes[p], Payload: large})
			refusal := h.try("7", commit("pop", &api.Pop{Queue: "q", Route: routes[p]})).Error
			c.settle()
			if p == site {
				refusal = h.await("7").GetStep().Refusal
			}
			want(t, "refusal", refusal.GetCode(), api.Code_CODE_TOO_LARGE)
			want(t, "jobs still there", len(c.do(&api.Pop{Queue: "q", Route: routes[p]}).GetPop().Jobs), 1)
		})
	}
}

func TestAStepCanSignalItsOwnRun(t *testing.T) {
	c, _, h := story(t)
	h.step("0.0/0", signalOr("go", minute))
	h.step("0.1/0", commit("tell", &api.Signal{RunId: h.id(), Name: "go", Payload: []byte("1")}))
	h.step("0.1/1", sending(commit("send"), &api.Signal{RunId: h.id(), Name: "go", Payload: []byte("2")}))
	h.step("0.0/1", signalOr("go", minute))
	c.wantHistory(h.id(), "0.0/0:go=1 0.1/0:tell 0.1/1:send 0.0/1:go=2")
}

func TestARequestAndItsCopyInOneEntryApplyOnce(t *testing.T) {
	c, key := newCluster(t), in(home, "n")
	_, data := c.prepare(&api.Command{Effects: effects(add(key))})
	replies := c.apply(home, &viewpb.Entry{Commands: [][]byte{data, data}}).Commands
	want(t, "the copy's reply", string(replies[1]), string(replies[0]))
	want(t, "key", c.value(key), "1")
}
