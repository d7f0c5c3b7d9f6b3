package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged is among the errors that IsDamage knows.
var ErrDamaged = errors.New("the store is damaged")

// Failure is what a read panics with if the disk fails or is damaged. Views have no error paths for
// the disk: the replica recovers at the top of its loop.
type Failure struct{ Err error }

func (f Failure) Error() string { return "read store: " + f.Err.Error() }
func (f Failure) Unwrap() error { return f.Err }

func must(err error) {
	if err != nil {
		panic(Failure{err})
	}
}

// IsDamage reports whether err means corrupt or missing files, so that the store must be replaced.
// After any other error, such as a full disk, it can be opened again once the disk works.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err)
}

// markDamage marks the damage that pebble.Open does not call corruption.
func markDamage(err error) error {
	if errors.Is(err, pebble.ErrDBNotPristine) || errors.Is(err, pebble.ErrDBDoesNotExist) || strings.Contains(err.Error(), "size mismatch") {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Recovered takes what recover has returned. It turns a Failure into its error, and passes any other panic on.
func Recovered(cause any) error {
	if cause == nil {
		return nil
	}
	failure, ok := cause.(Failure)
	if !ok {
		panic(cause)
	}
	return failure.Err
}
