package view5

import (
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

var errRefused = api.Errorf(api.Code_CODE_INTERNAL, "an operator has had this refused, because a bug made it kill the partition's replicas")

// beginItem numbers an item, and returns the one to go back to with endItem.
func (m *Machine) beginItem(item Item) (outer Item) {
	m.items++
	item.Number, item.Namespace = m.items, m.tx.Namespace
	outer, m.item = m.item, item
	m.refusing = m.Supervisor != nil && m.Supervisor.Enter(item)
	if m.refusing {
		m.tx.NoteRefused()
	}
	return outer
}

func (m *Machine) endItem(outer Item) {
	m.item, m.refusing = outer, false
	if m.Supervisor != nil {
		m.Supervisor.Enter(outer)
	}
}

// unlessRefused is guarded for the work of the item that has just begun.
func (m *Machine) unlessRefused(fn func() *api.Error) *api.Error {
	if m.refusing {
		return errRefused
	}
	return guarded(m.tx, fn)
}

// applyItem is unlessRefused for an item that has no other work.
func (m *Machine) applyItem(item Item, fn func() *api.Error) *api.Error {
	outer := m.beginItem(item)
	err := m.unlessRefused(fn)
	m.endItem(outer) // It is not deferred, so that a panic which ends the process leaves the item on record.
	return err
}

// commandItem is for a command whose reply is the next to be made.
func (m *Machine) commandItem(cmd *api.Command, poll bool) Item {
	if poll {
		return Item{Kind: api.EntryItem_KIND_POLL, Position: len(m.applied.Polls) + 1, Effects: cmd.Effects}
	}
	return Item{Kind: api.EntryItem_KIND_COMMAND, Position: len(m.applied.Commands) + 1, Effects: cmd.Effects}
}

// checkRefused stops a replica that has applied an item which its leader has refused. That can happen if it was away
// when the operator gave the order, and the item does not kill it. Its state is then of no use, and is rebuilt.
func (m *Machine) checkRefused(entry *viewpb.Entry) error {
	if own := m.tx.Refused(); own < entry.Refused {
		return fmt.Errorf("%w: its group has refused %d items of entries, and this replica only %d", store.ErrDamaged, entry.Refused, own)
	}
	return nil
}

// Refused counts the items that have ever been refused. A leader puts it in each entry.
func (m *Machine) Refused() uint32 { return m.tx.Refused() }
