package api

import "slices"

// OnlyAddsWork tells whether a command does nothing but push jobs or start runs for a client. Under overload, those wait first.
func (c *Command) OnlyAddsWork() bool {
	for _, effect := range c.GetEffects() {
		if effect.GetPush() == nil && effect.GetStart() == nil {
			return false
		}
	}
	return len(c.GetEffects()) > 0 && len(c.Conditions) == 0 && c.Step == nil
}

// AddsData tells whether a command is of a kind that a partition refuses while its disks are nearly full.
func (c *Command) AddsData() bool {
	return c.GetNamespace() != DirectoryNamespace && (c.GetStep() != nil || slices.ContainsFunc(c.GetEffects(), (*Effect).AddsData))
}

// AddsData tells whether an effect makes its command one that adds data.
func (e *Effect) AddsData() bool {
	switch e.GetKind().(type) {
	case *Effect_Put, *Effect_Add, *Effect_Append, *Effect_Push, *Effect_Start, *Effect_Signal, *Effect_Fork:
		return true
	}
	return e.GetSchedule().GetCron() != "" || e.GetBulk().GetAction() == Bulk_ACTION_SIGNAL
}
