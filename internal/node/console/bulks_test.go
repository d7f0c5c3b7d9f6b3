package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestRunsAreFoundByTagsAndPausedInBulk(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	unserved := keelson.NewWorkflow[int, int]("booking")
	for id, shipper := range map[string]string{"order-1": `Acme "North"`, "order-2": `Acme "North"`, "quote-3": "globex"} {
		must(unserved.Start(t.Context(), s.client, id, 0, keelson.StartOptions{Tags: keelson.Tags{"shipper": shipper, "lane": "7"}}))(t)
	}
	s.do(chromedp.Navigate(s.site))
	s.submit("Tags", "shipper=globex lane=7")
	s.see("quote-3", "no:order-1")
	s.submit("Tags", "shipper")
	s.see(`The tag "shipper" has no value`)
	s.open("runs", "prefix", "order-")
	s.see("order-1", "no:quote-3")
	s.press("order-2")
	s.see("Details")
	s.press(`shipper=Acme "North"`)
	s.see("order-1", "order-2", "no:quote-3")
	s.press("Count")
	s.see("2 runs")
	s.press("Act on all…")
	s.see("It takes these 2 unfinished runs, and no other.")
	s.reach("Action")
	s.do(chromedp.KeyEvent("P"))
	s.see("None of their code runs until they are resumed.")
	s.press("Begin")
	s.see("Bulk actions", "completed 2 0")
	if paused := must(s.client.CountRuns(t.Context(), keelson.RunFilter{Status: keelson.RunPaused}))(t); paused != 2 {
		t.Errorf("%d runs are paused", paused)
	}
}
