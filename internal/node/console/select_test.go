package console_test

import (
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestASelectAnUpdateAndARaceAreExplained(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	tender, unserved := keelson.NewWorkflow[int, int]("tender"), keelson.NewWorkflow[int, int]("quote")
	accept, checked := keelson.NewUpdate[string, string]("accept"), keelson.NewSignal[string]("checked")
	s.work(func(w *keelson.Worker) {
		tender.Handle(w, func(run *keelson.Run, _ int) (int, error) {
			quote, _ := unserved.StartChild(run, "quote", "quote-1", 0)
			return 0, keelson.Select(run, "offers", accept.Case(func(offer keelson.Request[string, string]) error {
				_, err := keelson.Race(run, "check",
					func(run *keelson.Run) error { return errorOf(checked.Wait(run, keelson.Forever)) },
					func(run *keelson.Run) error { return keelson.Sleep(run, "give up", time.Hour) })
				return errors.Join(err, offer.Answer(run, "yours"))
			}), keelson.NewSignal[string]("withdraw").Case(errors.New), quote.Case(errorOf[int]))
		})
	})
	must(tender.Start(t.Context(), s.client, "t", 0))(t)
	s.open("run", "name", "t")
	s.see("Waiting for accept, withdraw or the child quote-1, with no deadline.")

	runs := apiconnect.NewWorkflowsClient(trust.Client{}.At(s.cluster.Addrs[0]))
	request := &api.UpdateRequest{RunId: "t", Name: "accept", Payload: []byte("Northway"), WaitMs: new(uint32(0))}
	request.UpdateId = must(runs.Update(t.Context(), request))(t).UpdateId
	s.see("It has taken 1 update that it has yet to answer.", "Ended by the update accept with the id "+request.UpdateId)
	must(checked.Send(t.Context(), s.client, "t", "fine"))(t)
	s.see("This branch has won the race.", "Another branch has won the race.", "answer_update accept", "no:yet to answer")
	if answer := must(runs.Update(t.Context(), request))(t); string(answer.Result) != "yours" {
		t.Errorf("a repeat over HTTP gave %v", answer)
	}
}
