package format_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/cli/inspect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// contents has every file below dir, by its name.
func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

// Fixes have changed what the entries of the older formats do, so their logs cannot be applied. Only a release's backup is migrated.
func TestDataOfAnOlderFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	for what, use := range map[string]func(t *testing.T, dir string) error{
		"start": func(t *testing.T, dir string) error {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			defer listener.Close()
			n, err := node.Start(node.Config{Dir: filepath.Join(dir, "node"), Listener: listener})
			if err == nil {
				check(t, n.Close())
			}
			return err
		},
		"verify": func(t *testing.T, dir string) error {
			_, err := archive.Open(vfs.Default, filepath.Join(dir, "backup"))
			return err
		},
		"restore": func(t *testing.T, dir string) error {
			c := nodetest.Start(t, nodetest.Options{})
			c.Stop(0)
			check(t, os.RemoveAll(c.Dir(0)))
			c.Restart(0)
			_, err := jobOf(c, dir).Restore(t.Context(), c.Addrs, 1)
			return err
		},
		"debug log": func(_ *testing.T, dir string) error {
			return inspect.Logs(io.Discard, vfs.Default, dir, inspect.Options{})
		},
		"debug state": func(_ *testing.T, dir string) error {
			return inspect.States(io.Discard, vfs.Default, dir, inspect.Options{})
		},
	} {
		for older := range uint32(format.Newest - 1) {
			isReleased := older+1 == format.First
			if slices.Contains(format.Served, older+1) || isReleased && (what == "verify" || what == "restore") {
				continue
			}
			t.Run(fmt.Sprint(what, " ", older+1), func(t *testing.T) {
				dir := unpack(t, older+1)
				before := contents(t, dir)
				if err := use(t, dir); !errors.Is(err, format.ErrOlder) || strings.Contains(err.Error(), "keelson restore") != isReleased {
					t.Errorf("it gave %v", err)
				}
				if !maps.Equal(before, contents(t, dir)) {
					t.Error("the files have changed")
				}
			})
		}
	}
}
