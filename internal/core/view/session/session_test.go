package session_test

import (
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

var windowMs = api.RetryWindow.Milliseconds()

func request(number, doneBelow uint64, firstSentMs int64) *api.Command {
	id := &api.RequestId{Session: make([]byte, api.SessionBytes), Number: number, DoneBelow: doneBelow, FirstSentMs: firstSentMs}
	return &api.Command{Id: id, Namespace: api.DefaultNamespace, Slot: uint32(number % 3)}
}

// pass lets time go by, and does as many chores as the budget allows.
func pass(tx partition, ms int64, budget int) {
	tx.Begin(state.Time{Now: tx.Now + ms, Steady: tx.Steady + ms}, 1)
	tx.RunDue(state.LocalChores, budget, tx.sessions.Expire)
	tx.Enter(api.DefaultNamespace)
}

func rows(tx partition) int {
	return statetest.Rows(tx.Tx, state.Chores, state.Replies) + statetest.Rows(tx.Tx, state.LocalChores, state.LocalChores)
}

// TestNothingRunsTwice has copies arrive in any order and at any time, from a client whose clock is
// wrong, while clean-up is sometimes behind.
func TestNothingRunsTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tx := newPartition(t)
		var sent []*api.Command
		var doneBelow uint64
		ran := make(map[uint64]bool)
		spans := rapid.SampledFrom([]int64{0, 1, windowMs / 2, windowMs - 1, windowMs, windowMs + 1})
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				number := uint64(len(sent) + 1)
				doneBelow = rapid.Uint64Range(doneBelow, number).Draw(t, "done below")
				sent = append(sent, request(number, doneBelow, tx.Now+spans.Draw(t, "ahead")-spans.Draw(t, "behind")))
			},
			"arrive": func(t *rapid.T) {
				if len(sent) == 0 {
					return
				}
				cmd := sent[len(sent)-1-rapid.IntRange(0, len(sent)-1).Draw(t, "age")]
				id, want, judged, running := cmd.Id, fmt.Append(nil, "reply ", cmd.Id.Number), tx.sessions.HasAnswer(tx.Tx, cmd), false
				got := onceAlone(tx, cmd, func() []byte {
					running = true
					return want
				})
				if running && ran[id.Number] || running == judged {
					t.Fatalf("%v: running %v, ran before %v, judged %v", id, running, ran[id.Number], judged)
				}
				ran[id.Number] = ran[id.Number] || running
				if wanted := id.Number >= doneBelow && tx.Now-id.FirstSentMs <= windowMs; wanted && !bytes.Equal(got, want) {
					t.Fatalf("%v got %q at %d", id, got, tx.Now)
				}
			},
			"write back": func(*rapid.T) { rows(tx) },
			"pass":       func(t *rapid.T) { pass(tx, spans.Draw(t, "ms"), rapid.IntRange(0, 1).Draw(t, "budget")) },
		})
		pass(tx, 3*windowMs, 1000)
		if rows(tx) != 0 {
			t.Fatalf("%d rows are left", rows(tx))
		}
	})
}

// A command with nothing but conditions has an empty reply, if they hold.
func TestAnEmptyReplyIsAReply(t *testing.T) {
	tx, runs := newPartition(t), 0
	cmd := request(1, 0, tx.Now)
	for range 2 {
		onceAlone(tx, cmd, func() []byte {
			runs++
			return []byte{}
		})
	}
	if runs != 1 || !tx.sessions.HasAnswer(tx.Tx, cmd) {
		t.Errorf("it ran %d times, and counts as judged: %t", runs, tx.sessions.HasAnswer(tx.Tx, cmd))
	}
}

func TestManyRepliesAreDeletedInSteps(t *testing.T) {
	const replies = 5000
	tx := newPartition(t)
	once := func(number, doneBelow uint64) {
		tx.Enter(api.DefaultNamespace)
		onceAlone(tx, request(number, doneBelow, tx.Now), func() []byte { return []byte{1} })
	}
	for number := range uint64(replies) {
		once(number+1, 0)
	}
	once(1<<62, 1<<62)
	afterCommand := rows(tx)
	if afterCommand >= replies || afterCommand < replies/2 {
		t.Errorf("one command left %d rows of %d", afterCommand, replies)
	}
	pass(tx, windowMs+1, 1)
	if rows(tx) == 0 || rows(tx) >= afterCommand {
		t.Errorf("one step of expiry left %d rows of %d", rows(tx), afterCommand)
	}
	for range 10 {
		pass(tx, 1, 1)
	}
	if rows(tx) != 0 {
		t.Errorf("%d rows are left", rows(tx))
	}
}

func TestOriginNamesTheRequest(t *testing.T) {
	tx, origins := newPartition(t), make(map[string]bool)
	other := request(1, 0, tx.Now)
	other.Id.Session[0] = 1
	for _, cmd := range []*api.Command{request(1, 0, tx.Now), request(2, 0, tx.Now), other} {
		onceAlone(tx, cmd, func() []byte {
			origins[string(tx.Origin)] = true
			return []byte{1}
		})
	}
	if len(origins) != 3 {
		t.Errorf("three requests had the origins %v", origins)
	}
}

// partition is a state with its sessions.
type partition struct {
	*state.Tx
	sessions *session.Cache
}

func newPartition(t interface{ Cleanup(func()) }) partition {
	tx := statetest.New(t)
	return partition{tx, session.Open(tx)}
}

// onceAlone runs a command as the only one of its entry.
func onceAlone(tx partition, cmd *api.Command, run func() []byte) []byte {
	defer tx.sessions.Settle()
	return tx.sessions.Once(tx.Tx, cmd, run)
}

// A client begins such a command again even if it is in doubt. Machines without a battery for their clocks start in 1970.
func TestACommandThatAsksForTheTimeNeverRuns(t *testing.T) {
	tx := newPartition(t)
	tx.Now = 5000
	onceAlone(tx, request(1, 0, api.LongAgoMs), func() []byte {
		t.Error("it ran")
		return nil
	})
}
