package workflow_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// A first holder with version 2 opens a wait. In a story, a number is a claim with that version, and "lost" ends its lease.
func TestAnActivationSaysHowMuchNewerHoldersHaveSeen(t *testing.T) {
	for story, sawSignal := range map[string]bool{
		"lost signal 0":               false,
		"lost signal 0 lost 0":        false,
		"lost signal 1 lost 1":        false,
		"lost 0 lost signal 0":        false,
		"signal lost 0":               true,
		"lost signal 2 lost 0":        true,
		"lost signal 1 lost 0":        true,
		"lost signal 0 lost 2 lost 0": true,
		"lost signal 2 lost 0 lost 0": true,
	} {
		t.Run(story, func(t *testing.T) {
			c := newCluster(t)
			w := c.worker(home, longLease)
			w.version = 2
			h := w.begin("run")
			h.step("0", commit("first"))
			h.step("1.0/0", wait("offer", &api.Wait{Signal: "offer"}))
			for word := range strings.FieldsSeq(story) {
				switch word {
				case "lost":
					w.giveUp()
					c.pass(second)
				case "signal":
					c.do(&api.Signal{RunId: h.id(), Name: "offer"})
				default:
					version, _ := strconv.ParseUint(word, 10, 32)
					w = c.worker(home, longLease)
					w.version = uint32(version)
					h = w.take()
				}
			}
			want(t, "events seen", fmt.Sprint(h.GetSeenByNewer()), map[bool]string{false: "1", true: "2"}[sawSignal])
		})
	}
}
