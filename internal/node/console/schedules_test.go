package console_test

import (
	"errors"
	"testing"

	"github.com/chromedp/chromedp"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestSchedulesAreListedWithTheirNextTimesInTheirZones(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.do(chromedp.Navigate(s.site))
	s.press("Schedules")
	s.see("This namespace has no schedules.")
	invoices := keelson.NewWorkflow[int, int]("invoices")
	if err := errors.Join(
		invoices.Schedule(t.Context(), s.client, "summer", "15 2 1 7 *", 0, keelson.ScheduleOptions{Zone: "America/Chicago", OnlyLatest: true}),
		invoices.Schedule(t.Context(), s.client, "winter", "45 3 1 1 *", 0),
	); err != nil {
		t.Fatal(err)
	}
	s.do(chromedp.Reload())
	s.see("summer invoices 15 2 1 7 * America/Chicago the latest 1 Jul", "02:15:00 GMT-5", "winter invoices 45 3 1 1 * UTC all 1 Jan", "03:45:00 UTC")
}
