package console_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAnOpenListOfDeadLettersFollowsItsQueue(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.kill("loads", nil, "first")
	s.kill("loads", []byte("pallets"), "second")
	s.open("queue", "name", "loads")
	s.see("first", "second")
	eval[bool](s.browser, `() => (document.querySelector("details").open = true)`)
	s.kill("loads", nil, "third")
	queues := apiconnect.NewQueuesClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	first := must(queues.ListDead(t.Context(), &api.ListDead{Queue: "loads"}))(t).Jobs[0]
	must(queues.Redrive(t.Context(), &api.Redrive{Queue: "loads", JobId: first.Id, Discard: true}))(t)
	s.see("second pallets pallets", "third", "no:first", "Discard the 2 shown") // What was opened stays open.
	s.press("Discard the 2 shown")
	s.press("Discard")
	s.see("2 jobs discarded.", "No job has used up its attempts.")
}

func TestAnOpenListOfSchedulesFollowsTheirNextTimes(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.check(keelson.NewWorkflow[int, int]("report").Schedule(t.Context(), s.client, "often", "@every 1s", 0))
	s.open("schedules")
	s.see("often")
	const next = `document.querySelector("tbody time").dateTime`
	s.await(`(_, [first]) => `+next+` > first`, eval[string](s.browser, `() => `+next))
}
