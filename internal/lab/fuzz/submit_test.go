package fuzz

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// submit logs commands in one entry, some of them as polls, and gives the replies.
func (w *trial) submit(p *partition, cmds ...*api.Command) (replies []*api.Reply) {
	e := &viewpb.Entry{DeadlineRows: generate.Pick[uint32](w.Dice, 1, 8, 0), Deductions: w.recount(p), SweepTo: w.scout(p)}
	if w.commands.Format >= 14 && !w.commands.Programs && w.now/1000%16 == 0 && len(cmds) > 0 { // Deadlines are held back, and go on in later entries.
		e.ShortOfRoom, e.Shortage = true, uint32(api.TotalShortage)
	}
	var logged, polls []*api.Command
	for _, c := range cmds {
		w.noteSent(c)
		w.atlas.AddTo(e, c, func() time.Time { return time.UnixMilli(w.now) })
		if len(c.Effects) == 1 && c.Step == nil && (c.Effects[0].GetClaim() != nil || c.Effects[0].GetPop() != nil) && len(cmds) > 1 && w.OneIn(2) {
			polls, e.Polls = append(polls, c), append(e.Polls, api.Encode(c))
		} else {
			logged, e.Commands = append(logged, c), append(e.Commands, api.Encode(c))
		}
	}
	hadRule := p.Has(rows.Key("limits").Bytes((&api.LimitScope{Workflow: "x"}).AppendKey(nil)...).In(state.WholePartition))
	checkPauses := w.watchPauses(p, cmds)
	applied := w.apply(p, e)
	checkPauses()
	if done := len(applied.Commands); done < len(logged) {
		w.tally["left out"]++
		p.wait, logged = append(p.wait, logged[done:]...), logged[:done]
	}
	answers := slices.Concat(applied.Commands, applied.Polls)
	for i, c := range slices.Concat(logged, polls[:len(applied.Polls)]) {
		if answers[i] == nil && i >= len(logged) {
			continue
		}
		r := new(api.Reply)
		whole := p.twin.CompleteReply(c, answers[i])
		rows.Must(r.UnmarshalVT(whole))
		replies = append(replies, r)
		w.checkClaimed(p, r)
		w.note("p%d t%d %v\n      -> %.700v", p.id, w.now-startMs, c, r)
		if code := r.Error.GetCode(); code == api.Code_CODE_MOVED || code == api.Code_CODE_TOO_OLD {
			continue
		}
		if first, again := w.answered[c.Id.Number]; again {
			if !bytes.Equal(first, answers[i]) {
				w.fail("repeat", "a repeat has another reply")
			}
			continue
		}
		w.answered[c.Id.Number] = answers[i]
		p.recent = append(p.recent[max(len(p.recent)-10, 0):], c)
		if run, ofProgram := w.commands.Learn(c, r); ofProgram {
			w.checkProgram(run, c, r)
		}
		w.checkReply(c, r, hadRule && len(cmds) == 1)
	}
	w.noteHolds() // for the calls that have just begun
	return replies
}

// offer logs a command once, if a leader would let it through.
func (w *trial) offer(p *partition, c *api.Command) {
	if w.commands.Prepare(&p.Partition, c) {
		w.submit(p, c)
	}
}

// do logs one effect until it has a reply.
func (w *trial) do(p *partition, op proto.Message) *api.Reply {
	c := generate.Lone(op)
	if !w.commands.Prepare(&p.Partition, c) {
		panic(fmt.Sprint("unfit: ", c, c.Check()))
	}
	for {
		if replies := w.submit(w.owner(c.Slot), c); len(replies) > 0 {
			return replies[0]
		}
	}
}
