package console_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func (s *scene) wantCount(filter keelson.RunFilter, want int) {
	s.t.Helper()
	if got := must(s.client.CountRuns(s.t.Context(), filter))(s.t); got != want {
		s.t.Errorf("%+v finds %d runs, want %d", filter, got, want)
	}
}

// begin chooses a bulk action by its first letter.
func (s *scene) begin(letter string) {
	s.t.Helper()
	s.reach("Action")
	s.do(chromedp.KeyEvent(letter))
	s.press("Begin")
}

// holdRequests keeps the page's requests to a method until release is called. That sends them, and may lose their answers.
func (s *scene) holdRequests(method string) (release func(loseAnswers bool)) {
	eval[bool](s.browser, `(method) => {
		const [real, gate] = [fetch, new Promise((resolve) => (window.release = resolve))];
		window.fetch = async (url, request) => {
			if (!url.endsWith(method)) return real(url, request);
			const lose = await gate;
			const response = await real(url, request);
			window.fetch = real;
			return lose ? Promise.reject(new TypeError("cut off")) : response;
		};
		return true;
	}`, method)
	return func(lose bool) { eval[bool](s.browser, `(lose) => !release(lose)`, lose) }
}

func TestARefundThatIsOwedIsMarkedFoundAndLinkedTo(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	booking := keelson.NewWorkflow[string, string]("booking")
	s.work(func(w *keelson.Worker) {
		booking.Handle(w, func(run *keelson.Run, refund string) (string, error) {
			if refund == "" {
				return "booked", nil
			}
			run.Compensate(func(run *keelson.Run) error {
				return run.Call("refund", func(context.Context, string) error {
					return map[string]error{"down": errors.New("503 from the bank"), "declined": keelson.Permanent(errors.New("card closed"))}[refund]
				}, keelson.StepOptions{FirstDelay: time.Hour})
			})
			return "", keelson.Sleep(run, "nap", time.Hour)
		})
	})
	for _, refund := range []string{"down", "declined", "sound"} {
		s.check(errorOf(booking.Start(t.Context(), s.client, "bk-"+refund, refund)), s.client.CancelRun(t.Context(), "bk-"+refund, "no longer wanted"))
	}
	s.open("run", "name", "bk-down")
	s.see("Step refund has failed")
	s.press("Terminate")
	s.press("Terminate run")
	s.see("compensation failed", "A compensation was not done", "refund call · compensation", "had failed: 503 from the bank")
	s.open("run", "name", "bk-sound")
	s.see("Ended canceled", "no:compensation failed")
	s.open("run", "name", "bk-declined")
	s.see("Ended canceled", "compensation failed")

	s.open("runs")
	s.see("2 runs may owe a compensation")
	s.press("2 runs may owe a compensation")
	s.see("bk-declined booking canceled compensation failed", "bk-down booking terminated compensation failed", "no:bk-sound")
	s.check(errorOf(booking.Execute(t.Context(), s.client, "bk-declined", "", keelson.StartOptions{IfEnded: keelson.IDReplaceIfFailed})))
	s.press("undelivered messages")
	s.see("compensation refund bk-down")
	s.press("bk-declined")
	s.see("Ended canceled", "card closed", "no:booked")
}

func TestABulkActionTakesOnlyTheRunsThatItHasShown(t *testing.T) {
	s := newScene(t, nodetest.Options{Partitions: 3})
	start := func(ids ...string) {
		for _, id := range ids {
			must(keelson.NewWorkflow[int, int]("booking").Start(t.Context(), s.client, id, 0))(t)
		}
	}
	paused := keelson.RunFilter{Status: keelson.RunPaused}
	start("bk-7", "bk-70", "bk-700")
	s.open("runs", "id", "bk-7")
	s.see("Other ids may contain this one.")
	s.press("Act on all…")
	s.see("It takes this 1 unfinished run, and no other.", "no:bk-70")
	s.begin("P")
	s.see("1 named run", "completed 1 0")
	s.wantCount(paused, 1)

	// A run that comes to match later is spared, and so are all runs if none was found.
	s.open("runs", "state", "paused")
	s.see("bk-7")
	s.press("Act on all…")
	s.check(s.client.PauseRun(t.Context(), "bk-70", ""))
	s.begin("T")
	s.see("terminate 1 named run paused id begins with bk-7 unfinished completed 1 0")
	s.wantCount(paused, 1)
	s.open("runs", "prefix", "none")
	s.see("No run matches.")
	s.press("Act on all…")
	s.see("no unfinished run")
	s.begin("T")
	s.see("Go back", "no:on its way")

	// A list that has more pages is gathered first.
	for i := range 60 {
		start(fmt.Sprint("load-", i))
	}
	s.open("runs", "prefix", "load-")
	s.see("Show more")
	s.press("Act on all…")
	s.see("It takes these 60 unfinished runs", "load-9")
	start("load-late")
	s.begin("P")
	s.see("60 named runs", "completed 60 0")
	s.wantCount(keelson.RunFilter{IDPrefix: "load-", Status: keelson.RunReady}, 1)
}

func TestABulkActionOnTooManyRunsToNameSparesThoseThatStartAfterItsCount(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	booking := keelson.NewWorkflow[int, int]("booking")
	var starts errgroup.Group
	for i := range 1100 {
		starts.Go(func() error { return errorOf(booking.Start(t.Context(), s.client, fmt.Sprint("bk-", i), 0)) })
	}
	s.check(starts.Wait())
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 50*time.Millisecond))) // The count goes up to a whole second.
	s.open("runs", "workflow", "booking")
	s.press("Act on all…")
	s.see("The search finds 1,100 unfinished runs from before")
	must(booking.Start(t.Context(), s.client, "late", 0))(t)
	s.begin("P")
	s.see("completed 1,100 0")
	s.wantCount(keelson.RunFilter{Status: keelson.RunReady}, 1)
}

func TestADiscardTakesOnlyTheLettersThatWereShownEvenWhenRepeated(t *testing.T) {
	s := newScene(t, nodetest.Options{Partitions: 2})
	s.kill("loads", nil, "first")
	s.kill("loads", nil, "second")
	s.open("queue", "name", "loads")
	s.press("Discard the 2 shown")
	s.see("Discard these 2 dead letters?")
	s.kill("loads", nil, "third")
	release := s.holdRequests("Redrive")
	s.press("Discard")
	s.see("on its way")
	release(true)
	s.see("The outcome is unknown.", "a repeat takes no other job")
	s.kill("loads", nil, "fourth")
	s.press("Discard")
	s.see("0 jobs discarded, and 2 gone already.", "third", "fourth", "no:first", "no:second")
}

func TestAGatewaysErrorLeavesTheOutcomeUnknown(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	must(keelson.NewWorkflow[int, int]("booking").Start(t.Context(), s.client, "bk", 0))(t)
	s.open("run", "name", "bk")
	s.press("Cancel")
	eval[bool](s.browser, `() => !!(window.fetch = async () => Response.json({ message: "Timed out" }, { status: 504 }))`)
	s.press("Cancel run")
	s.see("The outcome is unknown.", "no:It has failed.")
}

func TestADialogStaysUntilItsRequestHasAnOutcome(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	for _, id := range []string{"done", "unknown", "failed"} {
		must(keelson.NewWorkflow[int, int]("booking").Start(t.Context(), s.client, id, 0))(t)
		s.open("run", "name", id)
		s.press("Cancel")
		release := s.holdRequests("Cancel")
		s.press("Cancel run")
		s.see("The request is on its way", "no:Go back")
		s.press("Close")
		s.do(chromedp.KeyEvent(kb.Escape + kb.Escape))
		eval[bool](s.browser, `() => !!(location.hash = "#/queues")`)
		s.see("No queue here has a job", "The request is on its way")
		if id == "failed" {
			s.check(s.client.TerminateRun(t.Context(), id, ""))
		}
		release(id == "unknown")
		s.see(map[string][]string{
			"done":    {"Canceled.", "no:Cancel this run?"},
			"unknown": {"The outcome is unknown.", "safe to repeat"},
			"failed":  {"It has failed.", "has already ended", "no:may have been done"},
		}[id]...)
	}
}
