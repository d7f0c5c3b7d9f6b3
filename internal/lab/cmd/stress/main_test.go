package main

import (
	"strings"
	"testing"
)

func TestEachLoadPassesItsOwnChecks(t *testing.T) {
	for args, want := range map[string]string{
		"consumers --clients 5":              "delivered: n=30 failed=0",
		"watch --watches 20":                 "delivered: n=30 failed=0",
		"work --clients 3":                   "n=30 failed=0",
		"append --streams 7 --retention 1s":  "n=30 failed=0",
		"long --rounds 5 --runs 2 --size 10": "n=2 failed=0",
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			if !strings.HasPrefix(args, "long") {
				args += " --rate 100"
			}
			var out strings.Builder
			cmd := command()
			cmd.SetOut(&out)
			cmd.SetArgs(strings.Fields(args + " --nodes 1 --partitions 2 --for 300ms --settle 10ms"))
			if err := cmd.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), want) {
				t.Fatalf("want %q, got %v:\n%s", want, err, &out)
			}
		})
	}
}
