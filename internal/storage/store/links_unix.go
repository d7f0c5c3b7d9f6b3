//go:build unix

package store

import (
	"io/fs"
	"syscall"
)

func hasOtherLinks(file fs.FileInfo) bool {
	stat, ok := file.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}
