package sdktest_test

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

type olderAccount struct {
	Points int
	Debt   struct{ Cents int }            `json:",omitzero"`
	Note   string                         `json:",omitempty"`
	Cards  map[string]struct{ Limit int } `json:",omitempty"`
	Legs   []struct{ To string }          `json:",omitempty"`
	Trips  []struct{ To string }          `json:",omitempty"`
	Home   *struct{ City string }         `json:",omitempty"`
	Since  time.Time                      `json:",omitzero"`
}

var olderAccounts, accountTexts = keelson.NewKeys[olderAccount]("accounts/"), keelson.NewKeys[string]("accounts/")

func (a olderAccount) rewarded() olderAccount {
	a.Points, a.Note, a.Debt.Cents = a.Points+1, "", 0
	delete(a.Cards, "expired")
	if len(a.Legs) > 0 {
		a.Legs[0].To = "y"
	}
	if len(a.Trips) > 0 {
		a.Trips = append(a.Trips, struct{ To string }{"y"})
	}
	return a
}

func rewardAccount(accounts keelson.Keys[olderAccount]) func(*keelson.Tx) error {
	return func(tx *keelson.Tx) error {
		account, err := accounts.GetTx(tx, "a")
		return cmp.Or(err, accounts.PutTx(tx, "a", account.rewarded()))
	}
}

func TestOlderCodeErasesNoFieldOfAKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	for _, c := range []struct {
		stored, want string // A write that is refused has no want.
		dropping     []string
	}{
		{`{"Points":1,"Frozen":true,"ID":12345678901234567891}`, `{"Points":2,"Frozen":true,"ID":12345678901234567891}`, nil},
		{` { "points": 1, "Note": "a \" : b", "Active": false }`, `{"Points":2,"Active":false}`, nil},
		{`{"Points":1,"Cards":{"expired":{"Pin":1},"x":{"Pin":2}}}`, "", nil},
		{`{"Points":1,"Cards":{"x":{"Pin":2}}}`, `{"Points":2,"Cards":{"x":{"Limit":0}}}`, []string{"Cards.*.Pin"}},
		{`{"Points":1,"Debt":{"Cents":5,"Since":3}}`, "", nil},
		{`{"Points":1,"Legs":[{"To":"x","Toll":5}]}`, "", nil},
		{`{"Points":1,"A":1,"B":2,"Legs":[{"To":"x","Toll":5}]}`, `{"Points":2,"B":2,"Legs":[{"To":"y"}]}`, []string{"A", "Legs[].Toll"}},
		{`{"Points":1,"Legs":[{"To":"x","Allowed":false}]}`, "", nil},
		{`{"Points":1,"Trips":[{"To":"x","Allowed":false}]}`, "", nil},
		{`{"Points":1,"Trips":[{"To":"x","Allowed":null}]}`, `{"Points":2,"Trips":[{"To":"x"},{"To":"y"}]}`, nil},
		{`{"points":1,"since":"2020-01-01T00:00:00Z"}`, `{"Points":2,"Since":"2020-01-01T00:00:00Z"}`, nil},
		{`{"Points":1,"Since":"0001-01-01T00:00:00Z"}`, "", nil},
		{`{"Points":1,"Note":""}`, `{"Points":2}`, []string{"Note"}},
		{`{"points":1,"home":{"city":"x","zip":7}}`, "", nil},
		{`{"Points":1,"Cards":{"a.b":{"Pin":2}}}`, `{"Points":2,"Cards":{"a.b":{"Limit":0}}}`, []string{"Cards.*.Pin"}},
	} {
		accounts := olderAccounts.Dropping(c.dropping...)
		var read keelson.Entry[olderAccount]
		for _, write := range []func() error{
			func() error { return f.client.Transact(f.ctx, rewardAccount(accounts)) },
			func() error { return errorOf(accounts.Swap(f.ctx, f.client, "a", read.Version, read.Value.rewarded())) },
			func() error {
				return f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
					return errorOf(accounts.SwapTx(tx, "a", read.Version, read.Value.rewarded()))
				})
			},
		} {
			f.ok(accountTexts.Put(f.ctx, f.client, "a", c.stored))
			var err error
			read, err = accounts.Lookup(f.ctx, f.client, "a")
			f.ok(err)
			if c.want == "" {
				f.fails(write(), keelson.ErrInvalid)
			} else {
				f.ok(write())
			}
			f.gives(cmp.Or(c.want, c.stored))(accountTexts.Get(f.ctx, f.client, "a"))
		}
	}
}

func TestAStepThatWouldEraseAFieldBlocksItsRun(t *testing.T) {
	f, reward := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewWorkflow[int, int]("reward")
	serve := func(accounts keelson.Keys[olderAccount]) (stop func()) {
		worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		reward.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return 1, run.Commit("add", rewardAccount(accounts)) })
		return f.background(worker.Run)
	}
	f.ok(accountTexts.Put(f.ctx, f.client, "a", `{"Legs":[{"Toll":5}]}`))
	stop := serve(olderAccounts)
	f.ok(errorOf(reward.Start(f.ctx, f.client, "r", 0)))
	f.fails(f.endedOrBlocked("r").Err, keelson.ErrPanic)
	stop()
	serve(olderAccounts.Dropping("Legs[].Toll"))
	f.gives(1)(reward.Await(f.ctx, f.client, "r"))
}

// defaultedAccount is older than code that takes an account for active unless it says otherwise.
type defaultedAccount struct {
	Points int
	Note   string `json:",omitempty"`
}

func (a *defaultedAccount) UnmarshalJSON(data []byte) error {
	type plain defaultedAccount
	a.Points = 100
	return json.Unmarshal(data, (*plain)(a))
}

func TestATypeThatDecodesItselfErasesNoFieldThatIsZero(t *testing.T) {
	f, accounts := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.NewKeys[defaultedAccount]("accounts/")
	version, err := accountTexts.Swap(f.ctx, f.client, "a", 0, `{"Points":1,"Note":"","Active":false}`)
	f.ok(err)
	f.fails(errorOf(accounts.Swap(f.ctx, f.client, "a", version, defaultedAccount{})), keelson.ErrInvalid)
	f.fails(errorOf(accounts.Dropping("Note").Swap(f.ctx, f.client, "a", version, defaultedAccount{})), keelson.ErrInvalid)
	f.ok(errorOf(accounts.Dropping("Active", "Note").Swap(f.ctx, f.client, "a", version, defaultedAccount{})))
}

func TestASwapWithAnIdempotencyKeyErasesNoFieldAndCanBeRepeated(t *testing.T) {
	f, once := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}), keelson.WriteOptions{IdempotencyKey: "reward-1"}
	old, err := accountTexts.Swap(f.ctx, f.client, "a", 0, `{"points":1,"Frozen":true}`)
	f.ok(err)
	rewarded := olderAccount{Points: 2, Cards: map[string]struct{ Limit int }{"R&D": {}}}
	f.fails(errorOf(olderAccounts.Swap(f.ctx, f.client, "a", old, rewarded, once)), keelson.ErrInvalid)
	version, err := olderAccounts.Dropping("Frozen").Swap(f.ctx, f.client, "a", old, rewarded, once)
	f.ok(err)
	f.gives(version)(olderAccounts.Dropping("Frozen").Swap(f.ctx, f.client, "a", old, rewarded, once))
}
