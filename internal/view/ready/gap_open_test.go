//go:build open

package ready_test

import (
	"testing"

	"keelson.dev/keelson/internal/view/ready"
	"keelson.dev/keelson/internal/view/state/statetest"
)

// The turns that a's removals have left still hold b's items, and a1 keeps the turn that it was given behind them.
func TestAKeyWhoseItemsWereRemovedDoesNotWaitBehindABacklog(t *testing.T) {
	tx := statetest.New(t)
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1 b1 b2 b3 b4 b5")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	expect(t, line.TakeWhile(tx, 10, all), "a1 b1 b2 b3 b4 b5")
}
