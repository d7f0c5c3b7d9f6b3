package state

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// NameVouch gives a name to the vouch that the present entry follows. Two vouches for one old disk
// may leap to the same counter, so the time is part of it. Names are compared only for equality.
func (tx *Tx) NameVouch() { tx.head.Vouch = tx.head.LastLoss + uint64(tx.head.LastLossMs) }

// VouchedSince tells whether this partition's last vouch is another than the named one.
func (tx *Tx) VouchedSince(id uint64) bool { return tx.head.Vouch != 0 && tx.head.Vouch != id }

// OwnVouch is this partition's last vouch, or nil.
func (tx *Tx) OwnVouch() *viewpb.Vouch {
	if tx.head.Vouch == 0 {
		return nil
	}
	return &viewpb.Vouch{Slot: tx.config.Slot, SlotEnd: tx.config.SlotEnd, Id: tx.head.Vouch}
}

// HearOfVouch takes another partition's OwnVouch. It keeps at most one for each range of slots that a partition has ever had.
func (tx *Tx) HearOfVouch(v *viewpb.Vouch) {
	if v == nil {
		return
	}
	heard := append([]*viewpb.Vouch{{Slot: v.Slot, SlotEnd: v.SlotEnd, Id: v.Id}}, tx.head.HeardVouches...)
	replaced := func(old *viewpb.Vouch) bool { return old != heard[0] && v.Slot <= old.Slot && old.SlotEnd <= v.SlotEnd }
	tx.head.HeardVouches = slices.DeleteFunc(heard, replaced)
}

// VouchAt names the last vouch for a slot's partition, as far as this one has heard. It is 0 for none.
func (tx *Tx) VouchAt(slot uint32) uint64 {
	if tx.Owns(slot) {
		return tx.head.Vouch
	}
	for _, v := range tx.head.HeardVouches {
		if v.Slot <= slot && slot < v.SlotEnd {
			return v.Id
		}
	}
	return 0
}
