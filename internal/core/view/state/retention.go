package state

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A raise of a retention holds for all that exists, and a lowering only for what comes later. So each row is kept for the
// longest retention that has been in force since it was written, and the head remembers those that were lowered.

// maxFormerRetentions bounds the head's size. Beyond it, the oldest and longest stands for the next one too.
const maxFormerRetentions = 8

// KeyRetention is that of an idempotency key from this time on the aging clock.
func (tx *Tx) KeyRetention(since int64) int64 {
	return longestSince(since, tx.head.FormerKeyRetentions, tx.Settings().IdempotencyRetentionMs)
}

// RunRetention is that of a run which has ended at this time on the aging clock.
func (tx *Tx) RunRetention(since int64) int64 {
	return longestSince(since, tx.head.FormerRunRetentions, tx.Settings().RunRetentionMs)
}

func longestSince(since int64, former []*viewpb.FormerRetention, ms int64) int64 {
	for _, f := range former {
		if since <= f.LoweredAtMs {
			ms = max(ms, f.RetentionMs)
		}
	}
	return ms
}

// NoteRetentions follows a change of the settings, and is given what they were.
func (tx *Tx) NoteRetentions(formerKeyMs, formerRunMs int64) {
	runMs := tx.Settings().GetRunRetentionMs()
	if formerRunMs != 0 && runMs > formerRunMs {
		tx.head.EarlyRemovalsUntilMs = max(tx.head.EarlyRemovalsUntilMs, tx.Aged(runMs))
	}
	if tx.HasFormat(12) && runMs < formerRunMs {
		tx.head.FormerRunRetentions = tx.withLowered(tx.head.FormerRunRetentions, formerRunMs)
	}
	if tx.HasFormat(12) && tx.Settings().GetIdempotencyRetentionMs() < formerKeyMs {
		tx.head.FormerKeyRetentions = tx.withLowered(tx.head.FormerKeyRetentions, formerKeyMs)
	}
}

// noteMissedRetentions is for those that were raised and lowered again between two configs.
func (tx *Tx) noteMissedRetentions(config *viewpb.Config) {
	if ms := config.LoweredRunRetentionMs; tx.HasFormat(12) && ms > config.Settings.GetRunRetentionMs() {
		tx.head.EarlyRemovalsUntilMs = max(tx.head.EarlyRemovalsUntilMs, tx.Aged(ms))
		tx.head.FormerRunRetentions = tx.withLowered(tx.head.FormerRunRetentions, ms)
	}
	if ms := config.LoweredKeyRetentionMs; tx.HasFormat(12) && ms > config.Settings.GetIdempotencyRetentionMs() {
		tx.head.FormerKeyRetentions = tx.withLowered(tx.head.FormerKeyRetentions, ms)
	}
}

func (tx *Tx) withLowered(former []*viewpb.FormerRetention, ms int64) []*viewpb.FormerRetention {
	former = slices.DeleteFunc(slices.Clone(former), func(f *viewpb.FormerRetention) bool {
		return f.RetentionMs <= ms || tx.KeptUntil(f.LoweredAtMs, f.RetentionMs) == 0
	})
	if len(former) == maxFormerRetentions {
		former = slices.Replace(former, 0, 2, &viewpb.FormerRetention{LoweredAtMs: former[1].LoweredAtMs, RetentionMs: former[0].RetentionMs})
	}
	return append(former, &viewpb.FormerRetention{LoweredAtMs: tx.Aging(), RetentionMs: ms})
}
