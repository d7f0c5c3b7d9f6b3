package console_test

import (
	"errors"
	"testing"

	"github.com/chromedp/chromedp"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAWaitForChildrenIsExplainedAndEnded(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	payroll, unserved := keelson.NewWorkflow[int, int]("payroll"), keelson.NewWorkflow[int, int]("payment")
	s.work(func(w *keelson.Worker) {
		payroll.Handle(w, func(run *keelson.Run, _ int) (int, error) {
			run.Compensate(func(run *keelson.Run) error { return run.Commit("refund", func(*keelson.Tx) error { return nil }) })
			_, err := unserved.StartChild(run, "pay", "wage-1", 0)
			return 0, errors.Join(err, errors.New("no funds"))
		})
	})
	must(payroll.Start(t.Context(), s.client, "may", 0))(t)
	s.do(chromedp.Navigate(s.site))
	s.press("may")
	s.see("Its compensations wait for the end of wage-1.")
	s.press("Stop waiting")
	s.press("Compensate run")
	s.see("refund commit · compensation", "Unfinished children wage-1")
}
