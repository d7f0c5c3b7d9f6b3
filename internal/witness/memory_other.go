//go:build !linux

package witness

func inMemory(string) bool { return false }
