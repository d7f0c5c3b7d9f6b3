//go:build !linux

package cli

import (
	"context"
	"os"
)

// awaitDrained returns at once, since only Linux tells the writer of a pipe how much is unread.
func awaitDrained(context.Context, *os.File) error { return nil }

func isDrained(*os.File) bool { return true }

func readingAncestor(*os.File) int { return 0 }

func isReadBy(int, *os.File) bool { return false }

func isLocalSocket(*os.File) bool { return false }

func isFullSocket(*os.File) bool { return false }
