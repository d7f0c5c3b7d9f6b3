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

// OnlySignals tells whether a command does nothing but signal or update runs for a client.
func (c *Command) OnlySignals() bool {
	return len(c.GetEffects()) > 0 && len(c.Conditions) == 0 && c.Step == nil &&
		!slices.ContainsFunc(c.Effects, func(e *Effect) bool { return e.GetSignal() == nil })
}

// IsPaced tells whether a busy leader may hold a command back, and its client must then send fewer like it.
func (c *Command) IsPaced() bool { return c.OnlyAddsWork() || c.OnlySignals() }
