package session_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/storage/store"
)

// replica has its own luck with memory, flushes and restarts.
type replica struct {
	partition
	store *store.Store
}

func newReplica(t *testing.T) *replica {
	r := &replica{store: store.NewMemory()}
	t.Cleanup(func() { r.store.Close() })
	r.restart()
	return r
}

func (r *replica) restart() {
	r.Tx = state.Open(r.store)
	r.sessions = session.Open(r.Tx)
}

func (r *replica) disturb(t *testing.T, random *rand.Rand) {
	switch random.IntN(40) {
	case 0:
		flush := r.store.Freeze()
		if err := flush.Write(); err != nil {
			t.Fatal(err)
		}
		r.store.Finish(flush)
	case 1:
		r.restart()
	case 2, 3, 4:
		r.store.LimitOverlay(random.IntN(3000))
	}
}

// clients have numbers that are sparse, as a partition sees them, and that come twice and out of order.
type clients struct {
	*rand.Rand
	at      state.Time
	highest [4]uint64
}

// entry applies their next commands, and tells all that must be the same on every replica.
func (c *clients) entry(r *replica) (story string) {
	if c.IntN(30) == 0 {
		c.at.Now, c.at.Steady = c.at.Now+windowMs, c.at.Steady+windowMs
	}
	r.Begin(c.at, 1)
	for range c.IntN(6) {
		client := c.IntN(len(c.highest))
		c.highest[client] += []uint64{0, 1, 1, 2, 5, 5, 2000}[c.IntN(7)]
		number := 20 + c.highest[client] - c.Uint64N(6)
		cmd := request(number, number-c.Uint64N(14), r.Now)
		cmd.Id.Session[0] = byte(client / 2)
		size := []int{0, 8, 8, 8, 8, 8, 8, 8, 300, 66 << 10}[c.IntN(10)]
		r.Enter([]string{"one", "other"}[client%2])
		reply := r.sessions.Once(r.Tx, cmd, func() []byte { return fmt.Appendf(make([]byte, 0, size), "%8d", r.Next())[:size] })
		story += fmt.Sprintf("%x ", xxhash.Sum64(reply))
	}
	r.RunDue(state.LocalChores, 2, r.sessions.Expire)
	r.sessions.Settle()
	r.End()
	work, _ := r.EntryWork()
	return fmt.Sprint(story, "work ", work, ", digest ", r.store.Digest())
}

func (r *replica) sumOfRows() (sum state.Sum) {
	for key, value := range r.store.Scan([]byte{byte(state.Sessions)}, []byte{byte(state.Replies + 1)}) {
		sum = sum.Bytes(key).Bytes(value)
	}
	return sum
}

func TestNothingDependsOnWhatIsCached(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		calm, troubled, luck := newReplica(t), newReplica(t), rand.New(rand.NewPCG(seed, 1))
		one := clients{Rand: rand.New(rand.NewPCG(seed, 0)), at: statetest.Start}
		same := clients{Rand: rand.New(rand.NewPCG(seed, 0)), at: statetest.Start}
		for n := 1; n <= 300; n++ {
			if got, want := same.entry(troubled), one.entry(calm); got != want {
				t.Fatalf("seed %d, entry %d: got %s, want %s", seed, n, got, want)
			}
			troubled.disturb(t, luck)
			if n%100 == 0 && troubled.sumOfRows() != calm.sumOfRows() {
				t.Fatalf("seed %d: the rows differ after entry %d", seed, n)
			}
		}
	}
}
