package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// courier carries the outbox to other partitions, with a channel for each that it has traffic for.
//
// A channel sends without waiting for answers. Each batch names the message before it, so the
// receiver refuses one that overtook another, and after any trouble the channel starts again from
// its oldest message. Receivers skip what they have already applied, so a courier can be dropped
// at any moment, and a new one begins with whatever the outbox holds.
type courier struct {
	*Partition
	// channels has those that have messages to send, in the order of their first. Each turn looks at all of them.
	channels []*channel
	// spare has the others, by partition.
	spare map[uint32]*channel
	// read is the number up to which the outbox has been dealt out, and unread says if there may be more.
	read   uint64
	unread bool
	// delivered are the messages that the next entry will take out of the outbox.
	delivered []uint64
	// full are the partitions for which the leader takes no steps with data.
	full []*fullPartition
}

type channel struct {
	to *api.Partition
	// queue holds the oldest messages that are not known to have arrived. The first sent are on their way.
	queue []*viewpb.RelayMessage
	bytes int
	sent  int
	// overflowed means that messages after passed were left in the outbox for want of room.
	// refilling means that there is room again, and that the courier is going back for them.
	overflowed, refilling bool
	passed                uint64
	// restartAt is when to start again, unless there is progress. Until then, a refused channel rests.
	restartAt time.Duration
	refused   bool
	// movedAt is when a message last arrived, or was queued behind no other.
	movedAt time.Duration
	// round counts restarts. The refusal of a batch from an earlier round means nothing.
	round int
}

func newCourier(p *Partition) *courier {
	return &courier{Partition: p, unread: true, spare: map[uint32]*channel{}}
}

// isOutdated tells whether the layout has split a partition that there is a channel to.
func (c *courier) isOutdated() bool {
	return slices.ContainsFunc(c.channels, func(ch *channel) bool { return c.layout.Owner(ch.to.Slot).SlotEnd != ch.to.SlotEnd })
}

func (c *courier) takeDelivered() []uint64 {
	n := min(len(c.delivered), outboxScan)
	taken := slices.Clone(c.delivered[:n])
	c.delivered = slices.Delete(c.delivered, 0, n)
	return taken
}

// carry sends all that the channels have not sent yet, and restarts those that are stuck.
func (c *courier) carry() {
	if c.unread {
		c.deal()
	}
	c.channels = slices.DeleteFunc(c.channels, func(ch *channel) bool {
		idle := len(ch.queue) == 0 && !ch.overflowed
		if idle {
			c.spare[ch.to.Id] = ch
		}
		return idle
	})
	now := c.host.Mono()
	c.askForRoom(now)
	for _, ch := range c.channels {
		if ch.sent > 0 && now >= ch.restartAt {
			ch.sent, ch.refused = 0, false
			ch.round++
		}
		if ch.sent == 0 {
			ch.restartAt = now + relayTimeout
		}
		for !ch.refused && ch.sent < len(ch.queue) {
			c.send(ch)
		}
	}
}

func (c *courier) isCarrying() bool {
	return slices.ContainsFunc(c.channels, func(ch *channel) bool { return len(ch.queue) > 0 })
}

// deal reads on in the outbox, and gives each message to its channel. It sets unread if it has to stop before the end.
func (c *courier) deal() {
	c.unread = false
	for _, ch := range c.channels {
		if ch.refilling {
			c.refill(ch)
		}
	}
	c.readSome(c.read, func(message *viewpb.RelayMessage) bool {
		c.read = message.Number
		if ch := c.channelTo(c.layout.Owner(message.Slot)); !ch.overflowed {
			c.offer(ch, message)
		}
		return true
	})
}

// refill goes back for the messages that a channel had no room for, until it is full again or has them all.
func (c *courier) refill(ch *channel) {
	full := false
	ended := c.readSome(ch.passed, func(message *viewpb.RelayMessage) bool {
		if message.Number > c.read {
			return false
		}
		if c.layout.Owner(message.Slot).Id == ch.to.Id && !c.offer(ch, message) {
			full = true
			return false
		}
		ch.passed = message.Number
		return true
	})
	if ended {
		ch.refilling, ch.overflowed = false, full
	}
}

// readSome shows visit the outbox above a number, until that returns false. It reports false if it has
// stopped sooner, after as many rows or bytes as one turn of the loop should read.
func (c *courier) readSome(after uint64, visit func(*viewpb.RelayMessage) bool) (ended bool) {
	rows, size, ended := 0, 0, true
	c.views.Unsent(after, func(message *viewpb.RelayMessage) bool {
		if !visit(message) {
			return false
		}
		rows, size = rows+1, size+len(message.Body)
		ended = rows < outboxScan && size < channelBytes
		return ended
	})
	c.unread = c.unread || !ended
	return ended
}

// offer queues a message if the channel has room. Otherwise the channel has overflowed.
func (c *courier) offer(ch *channel, message *viewpb.RelayMessage) bool {
	if len(ch.queue) >= channelMessages || ch.bytes >= channelBytes {
		ch.overflowed, ch.passed = true, message.Number-1
		return false
	}
	if len(ch.queue) == 0 {
		ch.movedAt = c.host.Mono()
	}
	ch.queue = append(ch.queue, message)
	ch.bytes += len(message.Body)
	return true
}

func (c *courier) channelTo(to *api.Partition) *channel {
	for _, ch := range c.channels {
		if ch.to.Id == to.Id {
			return ch
		}
	}
	ch := c.spare[to.Id]
	if delete(c.spare, to.Id); ch == nil || ch.to != to {
		ch = &channel{to: to}
	}
	c.channels = append(c.channels, ch)
	return ch
}

func (c *courier) newBatch(to *api.Partition) *viewpb.RelayBatch {
	return &viewpb.RelayBatch{Slot: to.Slot, SlotEnd: to.SlotEnd, Format: c.Format(), Splits: c.views.Config().Splits}
}

// send sends the channel's next batch.
func (c *courier) send(ch *channel) {
	batch := c.newBatch(ch.to)
	batch.Draining = c.fullAt(ch.to.Slot) != nil
	batch.HoldsUp = batch.Draining && slices.ContainsFunc(ch.queue[ch.sent:], needsNoRoom)
	if ch.sent > 0 {
		last := ch.queue[ch.sent-1]
		batch.After, batch.AfterFrom, batch.AfterTerm = last.Number, last.From, last.Term
	}
	first := ch.sent
	for size := 0; ch.sent < min(len(ch.queue), first+entryRequests) && size < entryBytes; ch.sent++ {
		size += len(ch.queue[ch.sent].Body)
	}
	batch.Messages = ch.queue[first:ch.sent]

	round, through, draining := ch.round, ch.queue[ch.sent-1].Number, batch.Draining
	c.host.Relay(ch.to.Slot, api.Encode(batch), func(err *api.Error) {
		if err.GetDiskFull() {
			c.noteFull(ch.to, err)
		}
		switch {
		case err == nil:
			c.arrived(ch, through)
		case round == ch.round && ch.sent > 0 && !ch.refused:
			ch.refused, ch.restartAt = true, c.host.Mono()+relayBackOff
			if err.DiskFull && draining {
				ch.restartAt += fullBackOff
			}
		}
	})
}

// arrived notes that the channel's messages up to a number have been applied.
func (c *courier) arrived(ch *channel, through uint64) {
	var n int
	for ; n < len(ch.queue) && ch.queue[n].Number <= through; n++ {
		c.delivered = append(c.delivered, ch.queue[n].Number)
		ch.bytes -= len(ch.queue[n].Body)
	}
	ch.queue = slices.Delete(ch.queue, 0, n)
	ch.sent = max(ch.sent-n, 0)
	ch.movedAt = c.host.Mono()
	ch.refused = ch.refused && ch.sent > 0
	if !ch.refused {
		ch.restartAt = ch.movedAt + relayTimeout
	}
	if ch.overflowed && len(ch.queue) <= channelMessages/2 && ch.bytes <= channelBytes/2 {
		ch.refilling, c.unread = true, true
	}
}
