//go:build linux

package rig

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"keelson.dev/keelson/verify/record"
)

// Linux has one time of day for all processes, and a Go program reads it without the C library. So a node gets a wrong
// clock from a build in which time.Now adds the seconds in this variable of the environment. Keelson's own code is unchanged.
const clockVariable = "VERIFY_CLOCK_OFFSET"

// ClockOverlay writes overlay.json into dir, for "go build -overlay".
func ClockOverlay(goroot, dir string) error {
	original := filepath.Join(goroot, "src", "time", "time.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return err
	}
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	before, after, found := bytes.Cut(source, []byte(reading))
	if !found {
		return fmt.Errorf("%s does not read the clock as this program expects", original)
	}
	before = bytes.Replace(before, []byte("import (\n"), []byte("import (\n\t\"syscall\"\n"), 1)
	source = fmt.Appendf(nil, `%s%s	sec += clockOffset
%s
var clockOffset = func() int64 {
	text, _ := syscall.Getenv(%q)
	seconds, _ := atoi(text)
	return int64(seconds)
}()
`, before, reading, after, clockVariable)
	changed, err := filepath.Abs(filepath.Join(dir, "time.go.txt"))
	if err != nil {
		return err
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	return errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(changed, source, 0o644), os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
}

// setClock holds from a node's next start on.
func (c *Cluster) setClock(n *node, offset time.Duration) error {
	program, err := os.ReadFile(c.Program)
	if err != nil {
		return err
	} else if !bytes.Contains(program, []byte(clockVariable)) {
		return fmt.Errorf(`%s cannot be given a wrong clock: see "make verify-clock"`, c.Program)
	} else if offset%time.Second != 0 {
		return fmt.Errorf("a clock can be wrong only by whole seconds, and not by %v", offset)
	}
	n.env = append(n.env, fmt.Sprint(clockVariable, "=", int64(offset/time.Second)))
	c.Log.Note(record.Op{Kind: record.Fault, Name: record.WrongTime, Node: n.addr, Span: offset, Outcome: record.OK})
	return nil
}
