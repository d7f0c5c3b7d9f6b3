package process

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
)

// Python returns a program that runs Python with the SDK, and with what its tests need. It installs that first, once.
var Python = sync.OnceValues(func() (string, error) {
	source, err := runInSource("tools/python")
	if err != nil {
		return "", err
	}
	// Go runs a test again only after a change in a file or folder that the test itself has looked at.
	return filepath.Join(source, "tools", "python"), filepath.WalkDir(filepath.Join(source, "sdk", "python"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "__pycache__" || strings.HasPrefix(entry.Name(), ".")) {
			return fs.SkipDir
		}
		return err
	})
})
