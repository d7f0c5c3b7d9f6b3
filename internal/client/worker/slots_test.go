package worker

import (
	"testing"
	"testing/synctest"
	"time"
)

// fullLine takes all the slots that a name may have, and fills its line.
func fullLine(slots int) (c *callSlots, taken int, line []*slotWaiter) {
	c = new(callSlots)
	for c.init(slots); c.take("a"); {
		taken++
	}
	for w := c.join("a", 1); w != nil; w = c.join("a", 1) {
		line = append(line, w)
	}
	return c, taken, line
}

func TestWaitersGetSlotsInOrderAndLeaveNothingBehind(t *testing.T) {
	c, taken, line := fullLine(2)
	if taken != 1 || len(line) != waitersPerSlot || !c.take("b") || c.join("b", maxWaitingBytes) != nil {
		t.Fatalf("a name has %d slots and %d waiters, or another has the wrong room", taken, len(line))
	}
	c.give("b")
	c.quit(line[0])
	c.give("a")
	for i := 1; i < len(line); i++ {
		if <-line[i].admitted; i+1 < len(line) && isClosed(line[i+1].admitted) {
			t.Fatalf("waiter %d shares its slot with the next", i)
		}
		c.quit(line[i])
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.free != 2 || len(c.used)+len(c.lines)+c.waitingBytes != 0 {
		t.Fatalf("%d are free, with %v, %v and %d bytes", c.free, c.used, c.lines, c.waitingBytes)
	}
}

func TestALineCatchesUpAtAPaceOnlyWhileNewCallsCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, taken, line := fullLine(2000)
		for range taken {
			c.give("a")
		}
		c.resumed()
		if !isClosed(line[resumingAtOnce].admitted) || isClosed(line[resumingAtOnce+1].admitted) || !c.take("a") {
			t.Fatal("the line has not kept its pace, or has left no slot for a new call")
		}
		time.Sleep(arrivalGap)
		if c.resumed(); !isClosed(line[taken-2].admitted) {
			t.Fatal("slots stay unused")
		}
	})
}

func TestWaitersWithNoHistoryAreBoundedByTheirStacks(t *testing.T) {
	c, _, line := fullLine(8192)
	if stacks := len(line) * waiterBytes; stacks > maxWaitingBytes || stacks < maxWaitingBytes/2 {
		t.Fatalf("%d wait, with %d bytes of stacks", len(line), stacks)
	}
	if c.quit(line[0]); c.join("a", 1) == nil {
		t.Fatal("one that has left has made no room")
	}
}
