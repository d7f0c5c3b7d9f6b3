package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
)

// Log is one process's part of a record. It buffers nothing, since the process may be killed.
type Log struct {
	file  *os.File
	clock *clockNotes
	// notesWritten is guarded by the lock of clock.
	notesWritten int
}

// Create adds a file to the record in dir.
func Create(dir string) (*Log, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "*.jsonl")
	return &Log{file: file, clock: &wallClock}, err
}

// Add may be called from any goroutine. It ends the process if it fails: a record with holes proves nothing.
func (l *Log) Add(op Op) {
	l.clock.takeFrom(&l.notesWritten, l.write)
	l.write(op)
}

func (l *Log) write(op Op) {
	if err := json.NewEncoder(l.file).Encode(op); err != nil {
		log.Fatal(err)
	}
}

// Note adds an event that is happening now.
func (l *Log) Note(op Op) {
	op.Start = Now()
	op.End = op.Start
	l.Add(op)
}

// Expect does something that must succeed, and records whether it did.
func (l *Log) Expect(what string, do func() error) bool {
	op := Op{Kind: Expect, Name: what, Start: Now(), Outcome: OK}
	if err := do(); err != nil {
		op.Outcome, op.Error = Unknown, err.Error()
	}
	op.End = Now()
	l.Add(op)
	return op.Outcome == OK
}

// Load reads the record in dir, in the order in which its operations began. Its times count suspensions.
func Load(dir string) ([]*Op, error) {
	names, err := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	if err != nil {
		return nil, err
	}
	var ops []*Op
	for _, name := range names {
		if ops, err = appendFile(ops, name); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	byStart := func(a, b *Op) int { return cmp.Compare(a.Start, b.Start) }
	slices.SortStableFunc(ops, byStart)
	ops = countSuspensions(ops)
	slices.SortStableFunc(ops, byStart)
	return ops, nil
}

func appendFile(ops []*Op, name string) ([]*Op, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(bufio.NewReader(file)); ; {
		op := new(Op)
		err := lines.Decode(op)
		// A kill may have cut the last line short.
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return ops, nil
		} else if err != nil {
			return nil, err
		}
		ops = append(ops, op)
	}
}
