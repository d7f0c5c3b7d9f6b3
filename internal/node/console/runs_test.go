package console_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// failRefunds leaves each of these runs owing a refund.
func (s *scene) failRefunds(ids ...string) {
	booking := keelson.NewWorkflow[int, int]("booking")
	s.work(func(w *keelson.Worker) {
		booking.Handle(w, func(run *keelson.Run, _ int) (int, error) {
			run.Compensate(func(run *keelson.Run) error {
				return run.Call("refund", func(context.Context, string) error { return keelson.Permanent(errors.New("card closed")) })
			})
			return 0, errors.New("no truck")
		})
	})
	for _, id := range ids {
		if _, err := booking.Execute(s.t.Context(), s.client, id, 0); err == nil {
			s.t.Fatalf("%s has not failed", id)
		}
	}
}

func TestARefundWhoseMessageWasDiscardedIsNotAskedForAgain(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.failRefunds("bk-1", "bk-2")
	s.open("run", "name", "bk-1")
	s.see("It is among the undelivered messages")
	s.press("undelivered messages")
	s.press("Discard") // the first row's
	s.see("A job that is discarded")
	s.press("Discard")
	s.see("1 job discarded.", "bk-2", "no:bk-1")

	s.open("run", "name", "bk-1")
	s.see("Somebody may have dealt with it already", "no:It is among")
	s.open("run", "name", "bk-2")
	s.see("It is among the undelivered messages", "no:dealt with it already")
	s.open("runs")
	s.press("1 run may owe a compensation")
	s.await(`() => {
		const [first, second] = [...document.querySelectorAll("tbody tr")].map((row) => row.innerText).sort();
		return /^bk-1.*dealt with it already/s.test(first) && !first.includes("Owed") && /^bk-2.*Owed:.*card closed/s.test(second);
	}`)
}

func TestARefundWhoseMessageWasRedrivenIsStillOwed(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.failRefunds("bk-1")
	if n := must(keelson.NewQueue[int]("keelson.undelivered").RedriveAll(t.Context(), s.client))(t); n != 1 {
		t.Fatalf("%d messages were redriven", n)
	}
	s.open("runs")
	s.see("1 run may owe a compensation", "Open it to see", "no:dealt with it already")
}

func TestARunThatEndedBeforeThereWereMessagesIsNotSaidToHaveLostOne(t *testing.T) {
	s := newScene(t, nodetest.Options{Format: 9})
	s.failRefunds("bk-1")
	s.open("runs")
	s.see("bk-1", "Open it to see", "no:dealt with it already")
}

func TestASearchForMessagesThatIsCutShortClaimsNothing(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.failRefunds("bk-1")
	s.open("keys")
	eval[bool](s.browser, `() => {
		const real = fetch;
		window.fetch = async (url, request) => (url.endsWith("ListDead") ? Response.json({ more: true, after: "1@-" }) : real(url, request));
		return true;
	}`)
	s.press("Runs")
	s.see("1 run may owe a compensation", "Open it to see", "no:dealt with it already")
	s.press("bk-1")
	s.see("look for it among the undelivered messages")
}

func TestAStepsLinkToAKeyTellsOfALaterVersion(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	flow, keys := keelson.NewWorkflow[int, int]("flow"), keelson.NewKeys[int]("")
	s.work(func(w *keelson.Worker) {
		flow.Handle(w, func(run *keelson.Run, _ int) (int, error) {
			return 0, run.Commit("write", func(tx *keelson.Tx) error { return keys.PutTx(tx, "free", 8) })
		})
	})
	must(flow.Execute(t.Context(), s.client, "r", 0))(t)
	s.open("run", "name", "r")
	s.press("free")
	s.see("Value 8", "no:has changed")
	s.check(keys.Put(t.Context(), s.client, "free", 3))
	s.see("Value 3", "The key has changed since that step")
}

// The browser is told that the workflow is served, as it is until a node has noticed a worker's death.
func TestARetryThatNoWorkerHasTakenIsNotSaidToBeUnderWay(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	flow := keelson.NewWorkflow[int, int]("flow")
	worker, stopped := keelson.NewWorker(s.client), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	flow.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Call("charge", func(context.Context, string) error { return errors.New("down") }, keelson.StepOptions{MaxDelay: time.Second})
	})
	go func() { stopped <- worker.Run(ctx) }()
	must(flow.Start(t.Context(), s.client, "r", 0))(t)
	s.open("run", "name", "r")
	s.see("Step charge has failed")
	eval[bool](s.browser, `() => {
		const real = fetch;
		window.fetch = async (url, request) => {
			const response = await real(url, request);
			const body = await response.json();
			(body.run ?? body).served = true;
			return Response.json(body, response);
		};
		return true;
	}`)
	stop()
	s.check(<-stopped)
	s.see("waits for a worker to try it again", "or have stopped", "no:being tried again now")
}

func TestAMistakeInAnAddressIsNamed(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	for _, c := range [][3]string{
		{"runs", "state", "blocked"}, {"runs", "wait", "godot"}, {"runs", "age", "abc"}, {"runs", "age", "1e300"},
		{"stream", "offset", "abc"}, {"stream", "offset", "-1"}, {"stream", "offset", "99999999999999999999"},
	} {
		s.open(c[0], "name", "any", c[1], c[2])
		s.see(fmt.Sprintf("The address has “%s” for its %s, which must be", c[2], c[1]))
	}
}

func TestWhatWasTypedIsTakenAsItWasMeant(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.startMany(2)
	s.open("runs")
	s.fill("Run id, or any part of one", "k-1")
	s.press("Ready")
	s.see("Act on all…", "bk-1", "no:bk-0")
	s.press("Act on all…")
	s.see("It takes this 1")
	s.reach("Action")
	s.do(chromedp.KeyEvent("S"))
	s.fill("Name", " loaded ")
	s.press("Begin")
	s.see("completed 1 0")
	s.open("run", "name", "bk-1")
	s.press("Signal")
	s.submit("Name", "paid ")
	s.see("Signal sent.")
	if got := fmt.Sprintf("%q", must(s.client.DescribeRun(t.Context(), "bk-1"))(t).UnreadSignals); got != `["loaded" "paid"]` && got != `["paid" "loaded"]` {
		t.Errorf("the run has the signals %s", got)
	}
}

func TestTheListOfRunsFitsAPhone(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	must(keelson.NewWorkflow[int, int]("booking").Start(t.Context(), s.client, "{truck-1041}/order-48007-of-acme-freight-limited", 0))(t)
	s.do(chromedp.EmulateViewport(375, 700))
	s.open("runs", "workflow", "booking")
	s.see("No worker serves")
	if cut := eval[[]string](s.browser, `() => [...document.querySelectorAll("main :is(td, a, button, input)")]
		.filter((part) => part.getBoundingClientRect().right > document.documentElement.clientWidth).map((part) => part.innerText)`); len(cut) > 0 {
		t.Errorf("these reach beyond the screen: %q", cut)
	}
}
