//go:build !baseline

package cluster

import "fmt"

// memoryFlags tell a node how much memory it has.
func memoryFlags(mb int) []string { return []string{"--memory", fmt.Sprint(mb, "MiB")} }
