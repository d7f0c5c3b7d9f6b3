package sdktest_test

import (
	"cmp"
	"log/slog"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

type olderAccount struct {
	Points int
	Debt   struct{ Cents int }            `json:",omitzero"`
	Note   string                         `json:",omitempty"`
	Cards  map[string]struct{ Limit int } `json:",omitempty"`
	Legs   []struct{ To string }          `json:",omitempty"`
}

var olderAccounts, accountTexts = keelson.NewKeys[olderAccount]("accounts/"), keelson.NewKeys[string]("accounts/")

func (a olderAccount) rewarded() olderAccount {
	a.Points, a.Note, a.Debt.Cents = a.Points+1, "", 0
	delete(a.Cards, "expired")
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
		{`{"Points":1,"Cards":{"expired":{"Pin":1},"x":{"Pin":2}}}`, `{"Points":2,"Cards":{"x":{"Limit":0,"Pin":2}}}`, nil},
		{`{"Points":1,"Cards":{"x":{"Pin":2}}}`, `{"Points":2,"Cards":{"x":{"Limit":0}}}`, []string{"Cards.*.Pin"}},
		{`{"Points":1,"Debt":{"Cents":5,"Since":3}}`, `{"Points":2,"Debt":{"Since":3}}`, nil},
		{`{"Points":1,"Legs":[{"To":"x","Toll":5}]}`, "", nil},
		{`{"Points":1,"A":1,"B":2,"Legs":[{"To":"x","Toll":5}]}`, `{"Points":2,"Legs":[{"To":"x"}],"B":2}`, []string{"A", "Legs[].Toll"}},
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
