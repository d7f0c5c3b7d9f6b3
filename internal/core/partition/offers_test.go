package partition_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// consumers have a client each, which is numbered from 1.
type consumers struct {
	*desk
	counts []uint64
}

func newConsumers(t *testing.T, n int) *consumers {
	c := &consumers{desk: newDesk(t), counts: make([]uint64, n+1)}
	for client := 1; client <= n; client++ {
		c.counts[client] = c.count(client, api.MaxWait)
	}
	return c
}

func (c *consumers) count(client int, wait time.Duration) uint64 {
	q := &api.Query{Namespace: "test", SlotEnd: api.Slots, WaitMs: uint32(wait.Milliseconds()), Consistency: api.Consistency_CONSISTENCY_HINT}
	q.Kind = &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: "q"}}
	return c.submit(&api.Call{Client: uint64(client), Query: api.Encode(q)})
}

// apply lets no more time pass than a command takes.
func (c *consumers) apply(client int, cmd *api.Command) {
	cmd.Namespace, cmd.Id = "test", &api.RequestId{Session: make([]byte, api.SessionBytes), Number: c.tags + 1, FirstSentMs: c.Wall().UnixMilli()}
	want(c.t, "error", cmd.Address(func() string { return "any" }), nil)
	for tag := c.submit(&api.Call{Client: uint64(client), Command: api.Encode(cmd)}); c.reply(tag) == nil; c.advance() {
		c.now += 100 * time.Microsecond
		c.runWork()
	}
}

// answered lists the consumers that have had an answer.
func (c *consumers) answered() (clients []int) {
	for client, tag := range c.counts {
		if c.answers[tag] != nil {
			clients = append(clients, client)
		}
	}
	return clients
}

func (c *consumers) told() int { return len(c.answered()) }

func (c *consumers) wait(span time.Duration) {
	for end := c.now + span; c.now < end; c.now += time.Millisecond {
		c.advance()
	}
}

func TestEachJobWakesOneConsumer(t *testing.T) {
	c := newConsumers(t, 100)
	for job := 1; job <= 3; job++ {
		c.apply(0, push())
		want(t, "told", c.told(), job)
	}
	want(t, "it hears that others wait", c.reply(c.counts[c.answered()[0]]).Busy, true)
	newcomer := c.count(101, time.Second)
	want(t, "a newcomer waits its turn", c.reply(newcomer) == nil, true)
	want(t, "a count that does not wait is answered", c.reply(c.count(102, 0)).GetQueue().Ready, 3)
	for _, client := range c.answered() {
		c.apply(client, pop(0))
	}
	c.pass(10 * time.Second)
	want(t, "told in the end", c.told(), 3)
}

func TestAJobGetsPastAThousandFrozenConsumersSoon(t *testing.T) {
	c := newConsumers(t, 1000)
	c.apply(0, push())
	c.wait(30 * time.Millisecond)
	want(t, "told after the first was late", c.told(), 3)
	c.wait(200 * time.Millisecond)
	want(t, "told", c.told(), 1000)
	want(t, "the last hear that nobody else waits", slices.ContainsFunc(c.counts[1:], func(tag uint64) bool { return !c.reply(tag).Busy }), true)
}

func TestAConsumerThatDeclinesIsReplacedAtOnce(t *testing.T) {
	c := newConsumers(t, 10)
	c.apply(0, push())
	c.count(11, 0)
	want(t, "told after another's count", c.told(), 1)
	c.count(c.answered()[0], 0)
	want(t, "told", c.told(), 2)
}

func TestFarConsumersAreGivenTheirTime(t *testing.T) {
	c := newConsumers(t, 1000)
	var woken int
	for range 30 {
		clear(c.answers)
		c.apply(0, push())
		first := c.answered()[0]
		c.wait(70 * time.Millisecond)
		c.apply(first, pop(0))
		woken = c.told()
	}
	want(t, "woken by the last job", woken, 1)
}

func TestADelayedJobWakesOneConsumer(t *testing.T) {
	c, cmd := newConsumers(t, 10), push()
	cmd.Effects[0].GetPush().DelayMs = 500
	c.apply(0, cmd)
	for began := c.now; c.told() == 0; c.runWork() {
		c.wait(time.Millisecond)
		want(t, "it is in time", c.now-began < time.Second, true)
	}
	want(t, "told", c.told(), 1)
}

func TestAJobBehindATakenOneWakesTheNextConsumer(t *testing.T) {
	c := newConsumers(t, 10)
	c.apply(0, &api.Command{Effects: slices.Concat(push().Effects, push().Effects)})
	want(t, "told of two", c.told(), 2)
	c.apply(c.answered()[0], pop(0))
	c.wait(30 * time.Millisecond)
	want(t, "told after the second was late", c.told(), 4)
}

// In the order of their coming, every partition would ask the same consumer next.
func TestConsumersAreNotToldInTheOrderOfTheirComing(t *testing.T) {
	c := newConsumers(t, 1000)
	for range 20 {
		c.apply(0, push())
	}
	want(t, "one of the later half is told", slices.Max(c.answered()) > 500, true)
}
