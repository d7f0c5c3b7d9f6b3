package fuzz

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/storage/store"
)

// provokeDeposedSuccess has a held run's step succeed only in the log of its site's deposed leader, and be refused by the others.
// The worker tries again. Then the site is recovered from that leader, which brings the success back.
func (w *trial) provokeDeposedSuccess(home *partition) {
	held := slices.DeleteFunc(home.Runs(), func(r rows.Run) bool { return r.Lease == 0 || len(r.Branches)+len(r.Open) > 0 })
	route := w.commands.Route()
	site := w.owner(api.RouteSlot(rows.Namespace, route))
	if len(held) == 0 || site == home {
		return
	}
	r := generate.Pick(w.Dice, held...)
	first, key := w.commands.Swap(r, route)
	if w.offer(home, first); !w.Run(r.ID).OpenAt(first.Step.Place).GetStep().GetRemote() {
		return
	}
	w.note("depose %d", site.id)
	deposed := w.rowsAfter(site, &viewpb.Entry{Relayed: [][]byte{api.Encode(home.unsentTo(site, 1000))}})
	site.term++
	w.do(site, &api.Put{Key: key, Value: []byte("taken")})
	w.settle()
	w.pass(1600) // The step's visit ends.
	w.settle()
	again, _ := w.commands.Swap(r, route)
	w.offer(home, again)
	w.recoverFrom(site, deposed)
	w.tally["deposed leaders"]++
}

// rowsAfter gives the rows that an entry would leave, and changes no replica.
func (w *trial) rowsAfter(p *partition, e *viewpb.Entry) [][2]string {
	s := store.NewMemory()
	defer s.Close()
	for _, row := range allRows(p.Store) {
		s.Put([]byte(row[0]), []byte(row[1]))
	}
	_, err := w.openTwin(s).Apply(state.Time{Now: w.now, Steady: w.steady, Ceiling: w.now, Format: w.commands.Format}, p.term, api.Encode(e))
	rows.Must(err)
	return allRows(s)
}
