//go:build open

package ready_test

import (
	"testing"

	"keelson.dev/keelson/internal/view/ready"
	"keelson.dev/keelson/internal/view/state/statetest"
)

// c1 stays at the front, so the place of service cannot move past the turns that a's removals have emptied.
func TestANewcomerDoesNotGetEmptiedTurnsBehindAnItemThatStays(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "c1")
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	add(tx, "b1 b2 b3 b4")
	expect(t, line.TakeWhile(tx, 10, all), "c1 a1 b1 b2 b3 b4")
}
