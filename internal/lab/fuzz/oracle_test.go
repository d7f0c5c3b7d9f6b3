package fuzz

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	plain "keelson.dev/keelson/internal/lab/fuzz/oracle/state"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// The two count work differently, so the payloads stay too small to meet an entry's budget.
func TestTheViewsAgreeWithTheOracle(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *trial) { w.hasOracle, w.commands.LargeBytes = true, 0 })
}

// askOracle compares what an entry has given, and what a leader would ask after it.
func (w *trial) askOracle(p *partition, entry logEntry, got *view.Applied) {
	want, err := p.oracle.Apply(plain.Time(entry.at), entry.term, bytes.Clone(entry.data))
	rows.Must(err)
	replies := slices.Concat(got.Relayed, got.Commands, got.Polls)
	wanted := slices.Concat(want.Relayed, want.Commands, want.Polls)
	w.agree("number of replies", len(replies), len(wanted))
	for i := range replies {
		w.agreeOnReply(replies[i], wanted[i])
	}
	for _, topic := range want.Woken {
		w.agree("waking of a topic", slices.Contains(got.Woken, state.Topic(topic)), true)
	}
	w.agree("awaited topics", fmt.Sprint(got.Awaited), fmt.Sprint(want.Awaited))
	w.agree("tally", fmt.Sprint(got.Tally), fmt.Sprint(want.Tally))
	w.agree("counter", p.twin.Counter(), p.oracle.Counter())
	if sent, want := unsent(p.twin.Unsent), unsent(p.oracle.Unsent); !bytes.Equal(sent, want) {
		w.fail("oracle", "the outbox is\n%q, and not\n%q", sent, want)
	}
	if w.evictions.OneIn(20) {
		w.agreeOnRows(allRows(p.Store), allRows(p.plainRows))
	}
}

func unsent(outbox func(uint64, func(*viewpb.RelayMessage) bool)) (all []byte) {
	outbox(0, func(m *viewpb.RelayMessage) bool {
		all = append(all, api.Encode(m)...)
		return true
	})
	return all
}

func (w *trial) agree(what string, got, want any) {
	if got != want {
		w.fail("oracle", "the %s is %v, and not %v", what, got, want)
	}
}

func (w *trial) agreeOnReply(got, want []byte) {
	if !bytes.Equal(got, want) {
		var a, b api.Reply
		rows.Must(a.UnmarshalVT(got))
		rows.Must(b.UnmarshalVT(want))
		if !proto.Equal(&a, &b) {
			w.fail("oracle", "a reply is\n%v, and not\n%v", &a, &b)
		}
	}
}

func (w *trial) agreeOnQuery(p *partition, q *api.Query) {
	got, _ := p.twin.Query(q)
	want, _ := p.oracle.Query(q)
	if !proto.Equal(got, want) {
		w.fail("oracle", "%v gives\n%v, and not\n%v", q, got, want)
	}
}

func (w *trial) agreeOnRows(got, want [][2]string) {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			w.fail("oracle", "a row is\n%q, and not\n%q", got[i], want[i])
		}
	}
	w.agree("number of rows", len(got), len(want))
}
