//go:build !unix

package store

import "io/fs"

func hasOtherLinks(fs.FileInfo) bool { return false }
