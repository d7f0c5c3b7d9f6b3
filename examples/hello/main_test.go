package main

import (
	"testing"

	"keelson.dev/keelson/keelsontest"
)

func TestEachVisitCountsOnce(t *testing.T) {
	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
	Hello.Handle(env.Worker, hello)

	for _, visit := range []struct{ id, want string }{
		{"first", "Hello, Ada! This is visit 1."},
		{"second", "Hello, Ada! This is visit 2."},
		{"first", "Hello, Ada! This is visit 1."},
	} {
		if got, err := Hello.Execute(t.Context(), env.Client, visit.id, "Ada"); got != visit.want || err != nil {
			t.Errorf("run %s gave %q, %v; want %q", visit.id, got, err, visit.want)
		}
	}
}
