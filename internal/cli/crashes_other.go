//go:build !linux

package cli

// keepCrashFromWaiting does nothing on this system.
func keepCrashFromWaiting() {}
