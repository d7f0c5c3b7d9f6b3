package main

import (
	"regexp"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestTheRunIsInTheCheckoutsTrace(t *testing.T) {
	var spans strings.Builder
	if err := shop(t.Context(), nodetest.Start(t, nodetest.Options{}).Addrs[0], &spans); err != nil {
		t.Fatal(err)
	}
	trace := regexp.MustCompile(`(trace \w+)  checkout`).FindStringSubmatch(spans.String())[1]
	for _, name := range []string{"run order", "call charge", "wait shipped", "end order"} {
		if !strings.Contains(spans.String(), trace+"  "+name) {
			t.Errorf("%s has no span %q:\n%s", trace, name, &spans)
		}
	}
}
