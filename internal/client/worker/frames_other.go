//go:build !(amd64 || arm64) || purego

package worker

func findFrame(uintptr, int) (found, sure bool) { return false, false }

func readCallPath(*callPath) (ok bool) { return false }
