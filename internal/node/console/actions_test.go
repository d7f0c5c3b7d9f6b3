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
	// The attempt that has failed may have paid all the same.
	s.see("compensation in doubt", "no:compensation failed", "Nothing shows whether it has undone all", "refund call · compensation", "had failed: 503 from the bank")
	s.open("run", "name", "bk-sound")
	s.see("Ended canceled", "no:compensation failed", "no:compensation in doubt")
	s.open("run", "name", "bk-declined")
	s.see("Ended canceled", "compensation failed", "A compensation was not done", "no:compensation in doubt")

	s.open("runs")
	s.see("2 runs may owe a compensation")
	s.press("2 runs may owe a compensation")
	s.see("bk-declined booking canceled compensation failed", "bk-down booking terminated compensation in doubt", "no:bk-sound")
	s.check(errorOf(booking.Execute(t.Context(), s.client, "bk-declined", "", keelson.StartOptions{IfEnded: keelson.IDReplaceIfFailed})))
	s.press("undelivered messages")
	s.see("compensation refund in doubt bk-down")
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

// startMany starts the runs bk-0, bk-1 and so on.
func (s *scene) startMany(n int) {
	var starts errgroup.Group
	for i := range n {
		starts.Go(func() error {
			return errorOf(keelson.NewWorkflow[int, int]("booking").Start(s.t.Context(), s.client, fmt.Sprint("bk-", i), 0))
		})
	}
	s.check(starts.Wait())
}

// refuseSecond answers the page's second request to a method as a node does that has applied nothing.
func (s *scene) refuseSecond(method string) {
	eval[bool](s.browser, `(method) => {
		let [real, seen] = [fetch, 0];
		window.fetch = async (url, request) => url.endsWith(method) && ++seen === 2
			? Response.json({ message: "no leader" }, { status: 503, headers: { "Keelson-Code": "unavailable" } }) : real(url, request);
		return true;
	}`, method)
}

func TestMoreRunsThanOneBulkActionCanNameAreAllTakenAndNoOther(t *testing.T) {
	s := newScene(t, nodetest.Options{Partitions: 2})
	s.startMany(1102)
	s.check(s.client.PauseRun(t.Context(), "bk-500", ""))
	s.open("runs", "state", "ready")
	s.press("Act on all…")
	s.see("It takes these 1,101 unfinished runs, and no other.", "among 2 bulk actions", "bk-1101")
	s.check(s.client.ResumeRun(t.Context(), "bk-500"))
	must(keelson.NewWorkflow[int, int]("booking").Start(t.Context(), s.client, "late", 0))(t)
	s.refuseSecond("Bulks/Start")
	s.begin("T")
	s.see("It is done only in part.", "sent for 550 of the runs")
	s.press("Begin")
	s.see("completed 550 0", "completed 551 0")
	s.wantCount(keelson.RunFilter{Status: keelson.RunTerminated}, 1101)
	s.wantCount(keelson.RunFilter{IDPrefix: "bk-500", Status: keelson.RunReady}, 1)
	s.wantCount(keelson.RunFilter{IDPrefix: "late", Status: keelson.RunReady}, 1)
}

func TestThePartsOfAnActionShareItsRateAndAreStoppedTogether(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.startMany(1001)
	s.open("runs", "workflow", "booking")
	s.press("Act on all…")
	s.fill("Most runs a second", "3")
	s.begin("P")
	s.see("part-1-of-2", "part-2-of-2")
	s.press("Stop")
	s.see("in all of its 2 parts")
	s.press("Stop it")
	s.see("stopped", "no:running")
	rates := eval[string](s.browser, `async () => {
		const { call } = await import("./kit/api.js");
		return (await call("Bulks/List", {}, "default", new AbortController().signal)).bulks.map(({ bulk }) => bulk.rate).join();
	}`)
	if rates != "1,1" {
		t.Errorf("the parts have the rates %s", rates)
	}
}

func TestBeforeTheRaiseEachListedRunIsTakenByItsUID(t *testing.T) {
	s := newScene(t, nodetest.Options{Format: 12})
	booking := keelson.NewWorkflow[int, int]("booking")
	s.startMany(4)
	s.open("runs", "workflow", "booking")
	s.press("Act on all…")
	s.see("It takes these 4 unfinished runs, and no other.", "keep it open", "no:Most runs a second")
	s.begin("R")
	s.see("It has failed.", "keelson workflow bulk resume")

	s.open("runs", "workflow", "booking")
	s.press("Act on all…")
	s.see("It takes these 4 unfinished runs")
	s.reach("Action")
	s.do(chromedp.KeyEvent("S"))
	s.fill("Name", "paid")
	release := s.holdRequests("Signal")
	s.press("Begin")
	release(true)
	s.see("The outcome is unknown.")
	s.press("Begin")
	s.see("4 runs treated.")
	for i := range 4 {
		if run := must(s.client.DescribeRun(t.Context(), fmt.Sprint("bk-", i)))(t); len(run.UnreadSignals) != 1 {
			t.Errorf("%+v should have one signal", run)
		}
	}

	s.press("Act on all…")
	s.see("It takes these 4 unfinished runs")
	must(booking.Start(t.Context(), s.client, "late", 0))(t)
	must(booking.Start(t.Context(), s.client, "bk-1", 1, keelson.StartOptions{IfRunning: keelson.IDReplace}))(t)
	s.refuseSecond("Pause")
	s.begin("P")
	s.see("It is done only in part.", "sent for 1 of the runs")
	s.press("Begin")
	s.see("3 runs treated, and 1 refused.")
	s.wantCount(keelson.RunFilter{Status: keelson.RunPaused}, 3)
	s.wantCount(keelson.RunFilter{Status: keelson.RunReady}, 2)
}

func TestBeforeTheRaiseTooManyRunsAreRefusedWithWhatToUse(t *testing.T) {
	s := newScene(t, nodetest.Options{Format: 12})
	s.startMany(1001)
	s.open("runs", "workflow", "booking")
	s.press("Act on all…")
	s.see("over 1,000 unfinished runs", "raised to 13", "keelson workflow bulk")
	s.begin("T")
	s.see("Go back", "no:on its way")
	s.wantCount(keelson.RunFilter{Status: keelson.RunReady}, 1001)
}

func TestATerminatePromisesALetterOnlyIfTheFormatWritesOne(t *testing.T) {
	for format, texts := range map[uint32][]string{12: {"leaves no trace", "no:listed as undelivered"}, 13: {"listed as undelivered", "no:leaves no trace"}} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			s := newScene(t, nodetest.Options{Format: format})
			s.startMany(1)
			s.open("run", "name", "bk-0")
			s.press("Terminate")
			s.see(texts...)
		})
	}
}

func TestARefundThatItsTimeoutHasAbandonedIsInDoubt(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	booking := keelson.NewWorkflow[int, int]("booking")
	s.work(func(w *keelson.Worker) {
		booking.Handle(w, func(run *keelson.Run, _ int) (int, error) {
			run.Compensate(func(run *keelson.Run) error {
				return run.Call("refund", func(context.Context, string) error {
					<-t.Context().Done()
					return nil
				}, keelson.StepOptions{Timeout: 50 * time.Millisecond, MaxAttempts: 1})
			})
			return 0, errors.New("no truck")
		})
	})
	s.startMany(1)
	s.open("run", "name", "bk-0")
	s.see("Ended failed", "compensation in doubt", "no:compensation failed")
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
