package state

import (
	"bytes"
	"cmp"
)

// NamedPrefix begins an origin whose run gives its own steps origins by their names, and not by their numbers as up to format 5.
// A lost history may have begun the same run on the other side of the raise. So the rule cannot depend on when a run
// begins: it goes with the origin, through every row and message that has one. Other origins begin with random bytes.
const NamedPrefix = "\xffnamed\x00\x06"

// fromTheStart is the Head.NamedOriginsAfterMs of a partition that has had no older format.
const fromTheStart = 1

// CutNamed gives an origin without the prefix, and tells whether it had that.
func CutNamed(origin []byte) (bare []byte, named bool) {
	return bytes.CutPrefix(origin, []byte(NamedPrefix))
}

// NamesOriginsAt tells whether a time is later than the raise to format 9, if there was one, by more than a margin.
func (tx *Tx) NamesOriginsAt(ms, marginMs int64) bool {
	return tx.head.NamedOriginsAfterMs == fromTheStart || ms > tx.head.NamedOriginsAfterMs+marginMs
}

// RaisedAt is a log time after which no entry has had an older format. A query may come before any entry has noted it.
func (tx *Tx) RaisedAt() int64 { return cmp.Or(tx.head.NamedOriginsAfterMs, tx.head.NowMs) }

func (tx *Tx) noteRaise(at Time) {
	switch {
	case tx.head.NamedOriginsAfterMs != 0:
	case tx.head.NowMs == 0:
		tx.head.NamedOriginsAfterMs = fromTheStart
	default:
		tx.head.NamedOriginsAfterMs = at.Now + at.Lag
	}
}
