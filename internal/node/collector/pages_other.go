//go:build !linux

package collector

func preferHugePages([]byte) (start uintptr) { return 0 }

func populate(uintptr, int) {}
