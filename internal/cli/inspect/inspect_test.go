package inspect_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/cli/inspect"
	"keelson.dev/keelson/internal/storage/store"
)

type command = func(io.Writer, vfs.FS, string, inspect.Options) error

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// saved is a node's folder and a backup, with every kind of command.
func saved(t *testing.T) (dir string) {
	archive, err := zip.OpenReader("../../base/format/testdata/format-5/data.zip")
	check(t, err)
	dir = t.TempDir()
	check(t, os.CopyFS(dir, archive), archive.Close())
	return dir
}

// run fails the test at any attempt to change a file.
func run(t *testing.T, show command, dir string, opts inspect.Options) (string, error) {
	t.Helper()
	readOnly := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			t.Errorf("it wrote: %+v", op)
		}
		return nil
	}))
	var out bytes.Buffer
	err := show(&out, readOnly, dir, opts)
	return out.String(), err
}

func output(t *testing.T, show command, dir string, opts inspect.Options) string {
	t.Helper()
	out, err := run(t, show, dir, opts)
	check(t, err)
	return out
}

func requireLines(t *testing.T, out string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + strings.ReplaceAll(pattern, " ", " +")).MatchString(out) {
			t.Errorf("no line is like %s in:\n%.3000s", pattern, out)
		}
	}
}

func TestCommandsMessagesAndRowsAreDecoded(t *testing.T) {
	dir := saved(t)
	requireLines(t, output(t, inspect.Logs, dir, inspect.Options{}),
		`^log \S+partition-1\S+: entries 2 to \d+`, `^election 2 term 2$`, `^fork \d+ \S+Z term 2 format 5 split:\{partition:3`,
		`^command \d+ .*put:\{key:"\{a\}/kept" value:"first"`, `^poll .*claim:`, `^message .* of partition 1, .*request:.*records:"three"`)
	rows := output(t, inspect.States, filepath.Join(dir, "backup"), inspect.Options{})
	requireLines(t, rows,
		`^state \S+partition-1: as of entry \d+, digest`, `^keys "saved" "\{a\}/kept" slot 2519 version:\d+ .*value:"second"`,
		`^records "saved" "\{d\}/log" 2 slot \d+ .*data:"three"`, `^deadlines \d+ \d+ jobs "saved" \d+ slot 2519$`, `^meta "config" .*partition:1`,
		`^event "saved" "\{a\}/run" .*STEP_KIND_CHILD`)
	if unknown := regexp.MustCompile(`(?m)^unknown .*`).FindString(rows); unknown != "" {
		t.Errorf("a table has no schema: %s", unknown)
	}
}

func TestFilters(t *testing.T) {
	dir, one := saved(t), uint32(1)
	for want, test := range map[string]struct {
		show command
		opts inspect.Options
	}{
		`\Alog .*\n(\w+ [56] .*\n)+\z`:         {inspect.Logs, inspect.Options{Partition: &one, From: 5, To: 6}},
		`\Alog .*\ncommand .*"third".*\n\z`:    {inspect.Logs, inspect.Options{Partition: &one, Match: "third"}},
		`\A(state .*\n((keys|jobs) .*\n)*)+\z`: {inspect.States, inspect.Options{Partition: &one, Tables: []string{"keys", "jobs"}}},
	} {
		requireLines(t, output(t, test.show, dir, test.opts), want)
	}
	if _, err := run(t, inspect.States, dir, inspect.Options{Tables: []string{"kyes"}}); err == nil || !strings.Contains(err.Error(), "keys") {
		t.Errorf("an unknown table gave %v", err)
	}
	if _, err := run(t, inspect.Logs, filepath.Join(dir, "backup"), inspect.Options{}); err == nil {
		t.Error("a backup has a log")
	}
}

// bareStore has only the rows that it is given.
func bareStore(t *testing.T, fill func(*store.Store)) (dir string) {
	dir = t.TempDir()
	s, err := store.Open(vfs.Default, dir, store.Options{Repeatable: true})
	check(t, err)
	fill(s)
	flush := s.Freeze()
	check(t, flush.Write())
	s.Finish(flush)
	check(t, s.Close())
	return dir
}

func TestUsersBytesCannotSteerATerminalOrBreakJSON(t *testing.T) {
	const nasty = "\x1b[2J\r\n\u009b\u202e\U000e0001\xff"
	hostile := bareStore(t, func(s *store.Store) {
		s.Put([]byte("\x10ns\x00"+nasty+"\x00\x00\x01"), []byte(nasty))
		s.Put([]byte("\x40ns\x00run\x00\x00\x01"), []byte("\x0a\x06\u202e\x1b[H"))
		s.Put([]byte("\x02"), nil)
		s.Put([]byte("\x02\x00\x00\x00\x00\x00\x00\x00\x01\x02\xff\xff"), nil)
	})
	dir := saved(t)
	for _, asJSON := range []bool{false, true} {
		opts := inspect.Options{JSON: asJSON}
		out, _ := run(t, inspect.States, hostile, opts) // it has no row of a replica
		requireLines(t, out, `u202e`)
		for line := range strings.Lines(out + output(t, inspect.Logs, dir, opts) + output(t, inspect.States, dir, opts)) {
			if strings.ContainsFunc(line[:len(line)-1], func(r rune) bool { return !strconv.IsPrint(r) || r == '\ufffd' }) || asJSON && !json.Valid([]byte(line)) {
				t.Fatalf("%q", line)
			}
		}
	}
}

// spoil flips a bit in the largest file of a kind.
func spoil(t *testing.T, dir, suffix string, at func(data []byte) int) {
	var path string
	var data []byte
	check(t, filepath.WalkDir(dir, func(name string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(name); strings.HasSuffix(name, suffix) && at(content) >= 0 && len(content) > len(data) {
			path, data = name, content
		}
		return err
	}))
	data[at(data)] ^= 1
	check(t, os.WriteFile(path, data, 0))
}

func TestDamageToALogIsShownInItsPlace(t *testing.T) {
	word := func(data []byte) int { return bytes.Index(data, []byte("third")) }
	header := func(data []byte) int { return word(data) &^ 4095 }
	for want, damage := range map[string]func(dir string){
		`the record of entries \d+ to \d+, at offset \d+ of \d+.segment, fails its checksum`: func(dir string) { spoil(t, dir, ".segment", word) },
		`no record has entries \d+ to \d+, which belong before offset`:                       func(dir string) { spoil(t, dir, ".segment", header) },
		`the manifest fails its checksum`:                                                    func(dir string) { spoil(t, dir, "manifest", func([]byte) int { return 0 }) },
	} {
		dir := filepath.Join(saved(t), "node", "partition-1")
		damage(dir)
		out, err := run(t, inspect.Logs, dir, inspect.Options{})
		if requireLines(t, out, `^DAMAGE .*`+want, `value:"second"`, `\{a\}/after`); !errors.Is(err, inspect.ErrDamaged) {
			t.Errorf("it ended with %v", err)
		}
	}
}

func TestDamageToAStateCostsOnlyTheRowsNearIt(t *testing.T) {
	const rows = 20_000
	dir := bareStore(t, func(s *store.Store) {
		for i := range rows {
			s.Put(fmt.Appendf(nil, "\x10ns\x00key-%06d\x00\x00\x01", i), fmt.Append(nil, i*i*i))
		}
	})
	spoil(t, dir, ".sst", func(data []byte) int { return len(data) / 2 })
	out, err := run(t, inspect.States, dir, inspect.Options{})
	requireLines(t, out, `^DAMAGE the rows after key \w+ and before \w+ cannot be read: .*checksum`, `"key-000000"`, `"key-019999"`)
	if shown := strings.Count(out, "\nkeys "); !errors.Is(err, inspect.ErrDamaged) || shown == rows || shown < rows*9/10 {
		t.Errorf("it showed %d of %d rows, and ended with %v", shown, rows, err)
	}
}
