// Package witness keeps a note of what a replica has acknowledged, in shared
// memory. The note outlives the process but not the boot, and no backup of the
// data folder includes it. So a replica that was merely killed can show that
// its disk is current, and one whose disk was swapped for an old copy cannot.
package witness

import (
	"os"
	"sync/atomic"
)

// Dir is a folder whose files live in memory, on Linux.
const Dir = "/dev/shm"

// Mark is the state of a Raft log that has been synced. The zero Mark says nothing.
type Mark struct {
	Disk           uint64 // which member's folder it describes
	Term, Vote     uint64
	Index, LogTerm uint64 // of the last entry
	// AheadIndex and AheadTerm are of the last entry that was applied before this disk had it.
	AheadIndex, AheadTerm uint64
	// The entry at SeenIndex and SeenTerm had been made by SeenAt, in microseconds on the machine's monotonic clock.
	// It need not be on the disk.
	SeenIndex, SeenTerm uint64
	SeenAt              int64
	// Incarnation is the member's on this machine, and RosterSaves is how often it has saved what it knows of its peers'.
	Incarnation, RosterSaves uint64
	// Unopened is set by the parent of a member that a fork founds, and is gone before that member has promised anything.
	Unopened bool
	// Presumed says that the disk was taken to be current only because the member had no peer to ask.
	Presumed bool
}

// page is the mapped file. A process may be killed between any two stores, so a
// Mark is written to the spare slot, and one store then makes that the current one.
type page struct {
	current  atomic.Uint64
	slots    [2]Mark
	founded  atomic.Uint64
	progress Progress
}

// File is a witness. Storing to it takes no system call.
type File struct {
	mapped []byte
	page   *page
}

// Open maps the file at path, and creates it if need be. It refuses a file
// system that could keep a stale page across a power cut. A replica without a
// witness is still safe: it just waits for all its peers at every start.
func Open(path string) (*File, error) { return open(path, os.Geteuid()) }

// Load returns the last Mark stored since the machine booted.
func (f *File) Load() Mark { return f.page.slots[f.page.current.Load()%2] }

// Store replaces the Mark.
func (f *File) Store(m Mark) {
	spare := (f.page.current.Load() + 1) % 2
	f.page.slots[spare] = m
	f.page.current.Store(spare)
}

// Founded is the highest index that NoteFounded has been given since the machine booted.
func (f *File) Founded() uint64 { return f.page.founded.Load() }

// NoteFounded may be called beside any other method.
func (f *File) NoteFounded(index uint64) {
	for old := f.Founded(); old < index && !f.page.founded.CompareAndSwap(old, index); {
		old = f.Founded()
	}
}

// Progress is valid until Close.
func (f *File) Progress() *Progress { return &f.page.progress }

// Close unmaps the file and leaves it for the next process.
func (f *File) Close() error { return unmap(f.mapped) }
