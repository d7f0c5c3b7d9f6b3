package workflow_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// kindsSeen is a supervisor that refuses nothing.
type kindsSeen []api.EntryItem_Kind

func (k *kindsSeen) Enter(item view.Item) bool {
	*k = append(*k, item.Kind)
	return false
}

// Refusing a step fails it, which loses nothing. Refusing a write from its outbox breaks what the recorded step has promised.
func TestAWriteFromAnOutboxIsNotTakenForAStep(t *testing.T) {
	c, _, h := story(t)
	kinds := new(kindsSeen)
	c.partitions[site].machine.Supervisor = kinds
	h.step("0.1/0", sending(commit("step"), add(in(site, "sent"))))
	c.settle()
	if !slices.Contains(*kinds, api.EntryItem_KIND_SENT_WRITE) || slices.Contains(*kinds, api.EntryItem_KIND_EFFECTS) {
		t.Errorf("the write's partition has seen the items %v", *kinds)
	}
}
