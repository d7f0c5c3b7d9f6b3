//go:build baseline

package cluster

// memoryFlags are none under tools/baseline, since the nodes of the last release cannot be told their memory.
func memoryFlags(int) []string { return nil }
