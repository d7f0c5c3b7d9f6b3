package workflow_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

type messageRefuser struct{}

func (messageRefuser) Enter(item view.Item) bool { return item.Kind == api.EntryItem_KIND_MESSAGE }

// A run ends behind a backlog of its own slot, so a message frees its order key. An operator refuses that.
func refuseToFreeAnOrderKey(t *testing.T) *cluster {
	c := newCluster(t)
	w := c.worker(home, longLease)
	for _, id := range []string{"first", "second"} {
		c.do(&api.Push{Queue: jobs, OrderKey: in(home, "shipment"), RunId: in(home, id)})
	}
	h := w.take()
	h.step("0", sending(commit("delete"), times(10, func(i int) proto.Message {
		key := in(home, fmt.Sprint("k", i))
		c.do(&api.Put{Key: key, Value: []byte(largest)})
		return &api.Delete{Key: key}
	})...))
	h.finish("")
	c.partitions[home].machine.Supervisor = messageRefuser{}
	c.settle()
	return c
}

func TestAnOrderKeyGoesOnAfterTheMessageThatFreesItWasRefused(t *testing.T) {
	c := refuseToFreeAnOrderKey(t)
	c.partitions[home].machine.Supervisor = nil
	c.pass(60 * minute)
	c.settle()
	want(t, "runs of the key's next job", len(c.worker(home, longLease).claim(1)), 1)
}

func TestTheMessageThatFreesAnOrderKeyIsRepeatedLessAndLessOften(t *testing.T) {
	c := refuseToFreeAnOrderKey(t)
	machine := c.partitions[home].machine
	for _, pause := range []int64{5 * minute, 10 * minute, 20 * minute} {
		before := machine.Refused()
		c.pass(pause - second)
		c.settle()
		want(t, "refusals before the pause is over", machine.Refused(), before)
		c.pass(2 * second)
		c.settle()
		want(t, "refusals after it", machine.Refused(), before+1)
	}
	machine.Supervisor = nil
	want(t, "runs while the key is shut", len(c.worker(home, longLease).claim(1)), 0)
	c.pass(40*minute + second)
	c.settle()
	want(t, "runs of the key's next job", len(c.worker(home, longLease).claim(1)), 1)
}
