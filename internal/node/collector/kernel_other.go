//go:build !linux

package collector

func preferHugePages(uintptr, int, bool) {}

func populate(uintptr, int) {}
