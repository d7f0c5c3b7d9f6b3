package oracle

import (
	"fmt"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
	"keelson.dev/keelson/internal/storage/store"
)

// Item is one piece of an entry's work: a command, a message from another partition, a due row, or within one of those
// the effects of a workflow's step or a write from its outbox. Every replica numbers an entry's items alike.
type Item struct {
	Kind   api.EntryItem_Kind
	Number uint32

	Namespace string
	// Position is that of a command or a poll in the entry's list, from 1.
	Position int
	// One of these says what it is about.
	Effects []*api.Effect
	Message *viewpb.RelayMessage
	Row     []byte
}

// Supervisor follows the work on an entry. guarded survives a bug that panics, but nothing survives one that exhausts
// memory or stack. So a supervisor records each item before it is applied, and can have it refused after a restart.
type Supervisor interface {
	// Enter is told that the work turns to an item, or back to one, and says whether that is refused. The zero Item
	// stands for the entry's own bookkeeping. The answers must be the same on every replica.
	Enter(Item) (refused bool)
}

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

// String is for operators, who may not be allowed to read users' data. So it names kinds of things, and no key or value.
func (i Item) String() string {
	switch i.Kind {
	case api.EntryItem_KIND_COMMAND:
		return fmt.Sprintf("command %d, of namespace %q with %s", i.Position, i.Namespace, describeEffects(i.Effects))
	case api.EntryItem_KIND_POLL:
		return fmt.Sprintf("poll %d, of namespace %q with %s", i.Position, i.Namespace, describeEffects(i.Effects))
	case api.EntryItem_KIND_EFFECTS:
		return fmt.Sprintf("a workflow's step, of namespace %q with %s", i.Namespace, describeEffects(i.Effects))
	case api.EntryItem_KIND_SENT_WRITE:
		return fmt.Sprintf("a write from a step's outbox, of namespace %q with %s", i.Namespace, describeEffects(i.Effects))
	case api.EntryItem_KIND_MESSAGE:
		return fmt.Sprintf("message %d from partition %d, in namespace %q", i.Message.Number, i.Message.From, i.Namespace)
	case api.EntryItem_KIND_DUE_ROW:
		row := state.Key(i.Row)
		return fmt.Sprintf("a due row of table %s, in namespace %q and slot %d", Schemas()[row.Table()].Name, i.Namespace, row.Slot())
	}
	return "its bookkeeping"
}

func describeEffects(effects []*api.Effect) string {
	if len(effects) == 0 {
		return "no effects"
	}
	const shown = 8
	var names []string
	for _, effect := range effects[:min(len(effects), shown)] {
		message := effect.ProtoReflect()
		if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
			names = append(names, string(field.Name()))
		}
	}
	if len(effects) > shown {
		names = append(names, "...")
	}
	return "the effects [" + strings.Join(names, " ") + "]"
}
