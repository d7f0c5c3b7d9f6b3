//go:build open

package driver_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A client learns that its clock is slow only from a refusal, and cannot begin again once a copy has gone unanswered.
func TestAClientWithASlowClockLearnsTheOutcomeOfItsFirstWrite(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Hour) }
	}})
	lost := false
	c := connect(t, &tap{onAnswer: func(r *request, _ *api.Answer) bool {
		if lost {
			return true
		}
		lost = true
		r.hangUp()
		return false
	}}, cluster.Addrs...)
	if _, err := c.Do(c.ctx, increment("n")); err != nil {
		t.Fatal(err)
	}
}
