package api

// OnlyAddsWork tells whether a command does nothing but push jobs or start runs for a client. Under overload, those wait first.
func (c *Command) OnlyAddsWork() bool {
	for _, effect := range c.GetEffects() {
		if effect.GetPush() == nil && effect.GetStart() == nil {
			return false
		}
	}
	return len(c.GetEffects()) > 0 && len(c.Conditions) == 0 && c.Step == nil
}
