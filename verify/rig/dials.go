//go:build linux

package rig

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keelson.dev/keelson/verify/record"
)

// Linux has one time of day for all processes, and no way to make one process's disk fail without root. So these faults need a
// rigged build, whose standard library obeys a few numbers in a file that the node maps. The variable names that file.
const dialsVariable = "VERIFY_DIALS"

// A dial is the place of one of those numbers.
type dial int64

const (
	clockOffset  dial = iota // seconds that time.Now adds
	failingReads             // one in so many reads of a replica's files fails
	fullDisk                 // no file can be written to, outside of shared memory
	failingSyncs             // no file can be synced
	dials
)

// poisonKey ends the process of a rigged build that applies a put to it. That is the only change to Keelson's own code.
const poisonKey = "{verify-poison}"

// An edit adds text to a file, just after some that is there.
type edit struct{ file, after, text string }

func edits(goroot string) []edit {
	source := func(name string) string { return filepath.Join(goroot, "src", name) }
	clock, files, calls := source("time/time.go"), source("os/file_posix.go"), source("syscall/syscall_linux.go")
	read := "\tif err := f.readFault(); err != nil {\n\t\treturn 0, err\n\t}\n"
	write := strings.Replace(read, "readFault", "writeFault", 1)
	return []edit{
		{calls, "\t\"unsafe\"\n)\n", fmt.Sprintf(`
var Dials [%d]*int64

func init() {
	name, _ := Getenv(%q)
	fd, _ := Open(name, O_RDONLY|O_CLOEXEC, 0)
	page, err := Mmap(fd, 0, 8*len(Dials), PROT_READ, MAP_SHARED)
	for i := range Dials {
		if Dials[i] = new(int64); err == nil {
			Dials[i] = (*int64)(unsafe.Pointer(&page[8*i]))
		}
	}
}
`, dials, dialsVariable)},
		{calls, "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {\n",
			fmt.Sprintf("\tif (trap == SYS_FSYNC || trap == SYS_FDATASYNC) && *Dials[%d] != 0 {\n\t\treturn ^uintptr(0), 0, EIO\n\t}\n", failingSyncs)},
		{clock, "import (\n", "\t\"syscall\"\n"},
		{clock, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", fmt.Sprintf("\tsec += *syscall.Dials[%d]\n", clockOffset)},
		{files, "import (\n", "\t\"internal/stringslite\"\n"},
		{files, "\t\"time\"\n)\n", fmt.Sprintf(`
func (f *File) readFault() error {
	if n := *syscall.Dials[%d]; n > 0 && int64(runtime_rand()>>1)%%n == 0 && (stringslite.Index(f.name, "/partition-") >= 0 || stringslite.Index(f.name, "/log/") >= 0) {
		return syscall.EIO
	}
	return nil
}

func (f *File) writeFault() error {
	if *syscall.Dials[%d] != 0 && f.pfd.Sysfd > 2 && stringslite.Index(f.name, %q) < 0 {
		return syscall.ENOSPC
	}
	return nil
}
`, failingReads, fullDisk, witnessPrefix)},
		{files, "func (f *File) read(b []byte) (n int, err error) {\n", read},
		{files, "func (f *File) pread(b []byte, off int64) (n int, err error) {\n", read},
		{files, "func (f *File) write(b []byte) (n int, err error) {\n", write},
		{files, "func (f *File) pwrite(b []byte, off int64) (n int, err error) {\n", write},
		{"internal/core/view/commands.go", "\tcase *api.Effect_Put:\n",
			fmt.Sprintf("\t\tif kind.Put.Key == %q {\n\t\t\tgo func() { panic(\"poison\") }()\n\t\t\tselect {}\n\t\t}\n", poisonKey)},
	}
}

// Overlay writes overlay.json into dir, with which "go build -overlay" makes a rigged build. Call it in the repository's root.
func Overlay(goroot, dir string) error {
	dir, err := filepath.Abs(dir)
	if err = errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	changed := map[string]string{}
	for _, e := range edits(goroot) {
		original, err := filepath.Abs(e.file)
		if err != nil {
			return err
		}
		from, seen := changed[original]
		if !seen {
			from, changed[original] = original, filepath.Join(dir, filepath.Base(original)+".txt")
		}
		source, err := os.ReadFile(from)
		if err != nil {
			return err
		} else if !bytes.Contains(source, []byte(e.after)) {
			return fmt.Errorf("%s lacks %q", original, e.after)
		} else if err := os.WriteFile(changed[original], bytes.Replace(source, []byte(e.after), []byte(e.after+e.text), 1), 0o644); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": changed})
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
}

// IsRigged tells whether a program was built with Overlay.
func IsRigged(program string) bool {
	content, _ := os.ReadFile(program) // one that cannot be read fails when it is started
	return bytes.Contains(content, []byte(dialsVariable))
}

// NeedsRigging tells whether a fault or a drill needs such a program.
func NeedsRigging(name string) bool {
	return slices.Contains([]string{record.SetClock, record.FailingReads, record.FullDisk, record.FailingSyncs}, name) || exercises[name].rigged
}

func (n *node) dials() string { return n.disk + ".dials" }

// turn takes effect at once, and lasts through restarts.
func (n *node) turn(d dial, to int64) error {
	file, err := os.OpenFile(n.dials(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(to)), 8*int64(d))
	return errors.Join(err, file.Close())
}

// misset gives the first node a wrong clock for good.
func (c *Cluster) misset(offset time.Duration) error {
	if offset%time.Second != 0 {
		return fmt.Errorf("a clock can be wrong only by whole seconds, and not by %v", offset)
	}
	c.wrongClock = offset
	c.Log.Note(record.Op{Kind: record.Fault, Name: record.WrongTime, Node: c.nodes[0].addr, Span: offset, Outcome: record.OK})
	return c.nodes[0].turn(clockOffset, int64(offset/time.Second))
}

// setClock sets one clock wrong, and later back. No two are ever wrong at once.
func setClock(h *hand, op *record.Op) error {
	n := h.nodes[h.victim(op)]
	if h.wrongClock != 0 {
		n, op.Node = h.nodes[0], h.nodes[0].addr
	}
	op.Span = []time.Duration{2 * time.Second, 5 * time.Second, time.Minute, time.Hour}[h.IntN(4)] * time.Duration(2*h.IntN(2)-1)
	err := n.turn(clockOffset, int64(op.Span/time.Second))
	h.linger(time.Second, 10*time.Second)
	return errors.Join(err, n.turn(clockOffset, int64(h.wrongClock/time.Second)))
}

func failReads(h *hand, op *record.Op) error {
	return h.failDisk(op, failingReads, []int64{1, 10, 100}[h.IntN(3)])
}

func fillDisk(h *hand, op *record.Op) error  { return h.failDisk(op, fullDisk, 1) }
func failSyncs(h *hand, op *record.Op) error { return h.failDisk(op, failingSyncs, 1) }

// failDisk counts as spoiling a disk, since a replica may be rebuilt for it. A node that runs reads little, so it is often started again meanwhile.
func (h *hand) failDisk(op *record.Op, d dial, to int64) error {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return errUnwell
	}
	defer h.rebuild(n)
	err := n.turn(d, to)
	if op.Number = to; d == failingReads && h.IntN(3) > 0 {
		err = errors.Join(err, h.bounce(syscall.SIGKILL, nil, &n.process))
	}
	h.linger(time.Second, 6*time.Second)
	return errors.Join(err, n.turn(d, 0))
}
