package fuzz

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/partition/tzdata"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/replay"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/storage/store"
)

// trial is what one seed decides.
type trial struct {
	generate.Dice
	evictions      generate.Dice
	waits          generate.Dice
	commands       *generate.Generator
	open, openTwin func(*store.Store) view.StateMachine
	losesEntries   bool
	restores       bool
	backup         map[*partition][][2]string
	// disputedUpTo is the latest time that a clock has shown while the clocks disagreed.
	disputedUpTo int64
	// raiseAt is the round, from 1, with which the newest format begins, if the trial began in another.
	raiseAt int
	// judgesOrder is for a trial in which no compensation may overtake anything.
	judgesOrder bool
	// writesKeys adds many writes for watches to see.
	writesKeys bool
	// expected has the checks that do not end the trial, and whether each has found something.
	expected map[string]bool
	unset    *unsetFields
	// checkpoints is nil unless the programs' calls make some.
	checkpoints *checkpoints
	// deletions is nil unless an operator deletes runs and erases records.
	deletions *deletions
	// afterEntry may look at what lasts for only one entry.
	afterEntry func()

	atlas          tzdata.Atlas
	parts          []*partition
	now, steady    int64
	recovered      uint64
	runRetentionMs int64
	// tally counts what has succeeded, by kind.
	tally map[string]int
	record
	family
}

const startMs = 1_800_000_000_000

func newTrial(seed uint64, open, openTwin func(*store.Store) view.StateMachine) *trial {
	w := &trial{
		Dice: generate.NewDice(seed, 1), open: open, openTwin: openTwin, losesEntries: seed%3 == 0,
		now: startMs, steady: 1000, runRetentionMs: 3000, tally: map[string]int{}, record: newRecord(), evictions: generate.NewDice(seed, 3),
		family: newFamily(), unset: new(unsetFields), waits: generate.NewDice(seed, 64), afterEntry: func() {},
	}
	w.commands = generate.New(generate.NewDice(seed, 2), w)
	w.commands.LargeBytes = *largeBytes
	if runsPrograms(seed) {
		w.commands.Programs, w.commands.OnlyTame, w.commands.Hoards = true, true, seed%100 == 10
	}
	return w
}

func (w *trial) Now() int64 { return w.now }

func (w *trial) Run(id string) rows.Run { return w.owner(api.NameSlot(rows.Namespace, id)).Run(id) }

// breach is what a check panics with.
type breach string

// voidAfterLoss are the checks of promises that a recovery from an old copy does not keep.
var voidAfterLoss = []string{"repeat", "back", "limit", "signal", "effects", "gate count", "uid", "order",
	overtookOwnCall, overtookChildsCall, overtookSourcesCall, countedAsBegun, leftPathOfFailure}

func (w *trial) fail(check, format string, args ...any) {
	if _, expected := w.expected[check]; expected {
		w.expected[check] = true
	} else if w.recovered == 0 || !slices.Contains(voidAfterLoss, check) {
		panic(breach(check + ": " + fmt.Sprintf(format, args...)))
	}
}

func (w *trial) note(format string, args ...any) {
	if *trace {
		fmt.Println(strings.ReplaceAll(fmt.Sprintf(format, args...), `\x00`, ""))
	}
}

func (w *trial) owner(slot uint32) *partition {
	for _, p := range w.parts {
		if p.Owns(slot) {
			return p
		}
	}
	panic("no owner")
}

func (w *trial) pass(ms int64) { w.now, w.steady = w.now+ms, w.steady+ms }

func (w *trial) run() {
	w.commands.Programs = w.commands.Programs && w.commands.Format >= 12
	if w.OneIn(2) {
		w.newPart(1, 0, api.Slots, nil)
	} else {
		w.newPart(1, 0, api.Slots/2, nil)
		w.newPart(2, api.Slots/2, api.Slots, nil)
	}
	lazy := generate.Pick(w.Dice, 1, 2, 8)
	for i := range *steps {
		if i+1 == w.raiseAt {
			w.note("raise")
			w.commands.Format = format.Newest
		}
		p := w.owner(w.commands.BusySlot())
		if w.OneIn(8) {
			p = generate.Pick(w.Dice, w.parts...)
		}
		w.pass(generate.Pick[int64](w.Dice, 0, 0, 0, 1, 1, 1, 5, 5, 40, 40, 40, 300))
		if w.commands.Programs { // They must outlast stray calls.
			w.pass(w.Int64N(150))
		}
		if w.OneIn(200) {
			w.now += 2000 // Log time catches up.
			p.term++
		}
		if w.OneIn(200) && len(w.parts) < 5 {
			w.split(p)
		}
		if w.restores {
			w.backUpOrRestore(i)
		} else if w.losesEntries {
			w.loseEntries(p)
		}
		w.submit(p, w.drawEntry(p)...)
		if w.checkpoints != nil {
			w.checkpoint()
		}
		if w.writesKeys {
			w.writeKeys()
		}
		if w.deletions != nil {
			w.deleteSome()
		}
		if w.judgesOrder && w.commands.OnlyTame && !w.commands.Programs && w.OneIn(30) {
			w.provokeOvertaking(p)
		}
		if w.OneIn(lazy) {
			for _, to := range w.parts {
				w.carry(p, to, 1+w.IntN(20), w.OneIn(4))
			}
		}
		if w.OneIn(4) {
			w.carry(generate.Pick(w.Dice, w.parts...), generate.Pick(w.Dice, w.parts...), 1+w.IntN(20), w.OneIn(4))
		}
		if w.OneIn(5) {
			w.checkRows(p, false)
		}
		if i%100 == 99 {
			w.settle()
			w.checkQuiet()
		}
		w.read(p)
	}
	w.drain()
	for _, p := range w.parts {
		if !slices.Equal(allRows(p.Store), allRows(p.disk)) {
			w.fail("replicas", "rows differ")
		}
	}
}

func (w *trial) drawEntry(p *partition) []*api.Command {
	cmds := p.wait
	p.wait = nil
	wanted := len(cmds) + 1 + w.IntN(2)*w.IntN(5)
	if w.commands.Programs {
		wanted++
	}
	for len(cmds) < wanted {
		c := w.commands.Command(&p.Partition)
		if to := w.owner(c.Slot); to != p {
			to.wait = append(to.wait, c)
		} else {
			cmds = append(cmds, c)
		}
	}
	if len(p.recent) > 0 && w.OneIn(6) {
		cmds = append(cmds, generate.Pick(w.Dice, p.recent...))
	}
	// A history that is erased in the entry which adds to it could not be observed.
	slices.SortStableFunc(cmds, func(a, b *api.Command) int {
		rank := func(c *api.Command) int {
			if c.Step.GetFinish() != nil || len(c.Effects) > 0 && c.Effects[0].GetFinish() != nil {
				return 0
			}
			return 1
		}
		return rank(a) - rank(b)
	})
	return cmds
}

// read has only the twin answer, so the replicas differ if reading changes anything.
func (w *trial) read(p *partition) {
	var draft view.Draft
	q := w.commands.Query(&p.Partition)
	if m, ok := p.machine.(recorded); ok && q != nil {
		m.note(replay.Event{Kind: replay.Query, Data: api.Encode(q)})
	}
	for q != nil {
		var reply *api.Reply
		reply, _, draft = p.twin.Browse(q, draft, func() bool { return w.OneIn(2) })
		if p.answers[reply] = api.Encode(reply); draft == nil {
			break
		}
	}
	for c := new(view.Census); w.OneIn(2) && p.twin.TakeCensus(c, state.Time{}); {
	}
}
