package cli

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

func TestTheListOfQueuesSaysWhenItsCountsMayBeTooHigh(t *testing.T) {
	for overcounted, want := range map[bool]string{false: "[emails 7 0]", true: "[emails at most 7 0]"} {
		cells := queueCells(&api.ListQueuesResult_Entry{Queue: "emails", Jobs: &api.QueueInfo{Ready: 7, Overcounted: overcounted}})
		if got := fmt.Sprint(cells[:3]); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
