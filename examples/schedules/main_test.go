package main

import (
	"testing"
	"time"

	"keelson.dev/keelson/keelsontest"
)

func TestAWeekHasFiveReports(t *testing.T) {
	env := keelsontest.New(t)
	report.Handle(env.Worker, writeReport)
	const day = 24 * time.Hour
	env.Sleep(env.Now().Truncate(day).Add(day).Sub(env.Now())) // until midnight
	if err := schedule(t.Context(), env.Client); err != nil {
		t.Fatal(err)
	}
	env.Sleep(7 * day)
	if count, err := reports.End(t.Context(), env.Client, "acme"); count != 5 || err != nil {
		t.Errorf("there are %d reports: %v", count, err)
	}
}
