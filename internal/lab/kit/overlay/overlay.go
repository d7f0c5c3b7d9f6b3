// Package overlay lets the go command build edited source, without changing the files themselves.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Edit replaces text that its file has exactly once.
type Edit struct{ File, Old, New string }

// Write makes the edits in copies under dir, and returns the file to give to the go command's
// -overlay flag. The edits name their files from root.
func Write(dir, root string, edits []Edit) (string, error) {
	sources := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		if _, read := sources[path]; !read {
			source, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			sources[path] = string(source)
		}
		if n := strings.Count(sources[path], e.Old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, not once: bring the edit up to date", e.File, e.Old, n)
		}
		sources[path] = strings.Replace(sources[path], e.Old, e.New, 1)
	}
	copies := map[string]string{}
	for path, source := range sources {
		copies[path] = filepath.Join(dir, fmt.Sprint(len(copies), "-", filepath.Base(path)))
		if err := os.WriteFile(copies[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	listing, _ := json.Marshal(map[string]any{"Replace": copies}) // it has nothing that JSON cannot hold
	file := filepath.Join(dir, "overlay.json")
	return file, os.WriteFile(file, listing, 0o600)
}
