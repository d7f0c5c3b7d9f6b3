package beat

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// listen gives a connection, and what tells the sizes of the batches that have come through it since the last look.
func listen(t *testing.T) (conn *transport.Conn, batches func() []int) {
	near, far := transport.Pipe()
	t.Cleanup(func() { near.Close() })
	sizes := make(chan int, 16)
	go func() {
		for messages, err := far.Receive(); err == nil; messages, err = far.Receive() {
			sizes <- len(messages)
		}
	}()
	return near, func() (all []int) {
		for synctest.Wait(); len(sizes) > 0; {
			all = append(all, <-sizes)
		}
		return all
	}
}

func TestTheLastToLeaveARoundWritesOnceToEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds Rounds
		var seats [3]Seat
		for i := range seats {
			rounds.Join(&seats[i])
			rounds.Join(&seats[i])
		}
		var conns [directWrites + 2]*transport.Conn
		var batches [len(conns)]func() []int
		for i := range conns {
			conns[i], batches[i] = listen(t)
		}
		tasks := 0
		for i := range seats {
			if early := batches[0](); len(early) > 0 || tasks > 0 {
				t.Fatalf("batches %v and %d tasks came before the round's end", early, tasks)
			}
			for _, conn := range conns {
				if err := rounds.Send(conn, &api.Call{Tag: 1}); err != nil {
					t.Fatal(err)
				}
			}
			rounds.AtEnd(func() { tasks++ })
			rounds.Leave(&seats[i])
		}
		for i := range conns {
			if got := batches[i](); len(got) != 1 || got[0] != len(seats) || tasks != len(seats) {
				t.Errorf("connection %d got batches %v, and %d tasks ran", i, got, tasks)
			}
		}
	})
}

func TestAMemberThatHangsDelaysOnlyOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds Rounds
		var hung, sound Seat
		conn, batches := listen(t)
		round := func() {
			rounds.Join(&hung)
			rounds.Join(&sound)
			if err := rounds.Send(conn, &api.Call{Tag: 1}); err != nil {
				t.Fatal(err)
			}
			rounds.Leave(&sound)
		}
		round()
		if time.Sleep(roundTimeout); len(batches()) != 1 {
			t.Fatal("the message still waits after the time-out")
		}
		time.Sleep(roundTimeout)
		synctest.Wait()
		if round(); len(batches()) != 1 {
			t.Fatal("the next round waits for the same member")
		}
		rounds.Leave(&hung)
		if round(); len(batches()) != 0 {
			t.Fatal("the member has no seat once it has recovered")
		}
		if rounds.Leave(&hung); len(batches()) != 1 {
			t.Fatal("its late leave was counted against a later round")
		}
	})
}

func TestARoundThatNeverEmptiesIsFlushedAsItGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flushes, turnsPerFlush = 6, 5
		var rounds Rounds
		var seats [2]Seat
		conn, batches := listen(t)
		rounds.Join(&seats[0])
		for i := range flushes * turnsPerFlush {
			rounds.Join(&seats[(i+1)%2])
			if err := rounds.Send(conn, &api.Call{Tag: 1}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(flushEvery / turnsPerFlush)
			rounds.Leave(&seats[i%2])
			synctest.Wait()
		}
		if got := batches(); len(got) != flushes {
			t.Errorf("the batches were %v", got)
		}
	})
}
