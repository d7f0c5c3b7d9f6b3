//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(file vfs.File) vfs.File { return file }

func overwriteInPlace(vfs.File) {}
