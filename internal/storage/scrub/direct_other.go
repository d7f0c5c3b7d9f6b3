//go:build !linux

package scrub

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(vfs.File) {}
