// Package objects is a store of small objects that never change, in a folder or, with package s3, in a bucket.
//
// An object is written in one request, and so is whole or absent whenever its writer dies. Larger data is cut into several.
package objects

import (
	"bytes"
	"context"
	"errors"
	"time"
)

// A Store fails with these, among others.
var (
	ErrExists  = errors.New("the object exists already")
	ErrMissing = errors.New("the object is missing")
	ErrShort   = errors.New("the object is cut short")
	ErrCold    = errors.New("the object is in cold storage: thaw it, and keep the store out of rules that move objects there")
)

// Store has objects with names of the form "group/name". What one call has changed, every later call that names the object sees.
// Any goroutine may call it.
type Store interface {
	// Create makes a durable object, or fails with ErrExists. Of any two that race for a name, one fails.
	// A call that is tried again inside may meet its own object: see Put.
	Create(ctx context.Context, name string, data []byte) error
	// Read fills a buffer, which is not empty, with an object's bytes from an offset on.
	Read(ctx context.Context, name string, offset int64, into []byte) error
	// Stat describes an object, or fails with ErrMissing.
	Stat(ctx context.Context, name string) (Info, error)
	// List gives a group's objects in the order of their names. It proves nothing: servers leave out objects, and show some that have gone.
	List(ctx context.Context, group string) ([]Info, error)
	// Delete succeeds too if there is no such object.
	Delete(ctx context.Context, name string) error
	// String is the store's address.
	String() string
}

// Copier is a Store that makes a second object without sending its bytes. The new name must be one that nobody else uses.
type Copier interface {
	Copy(ctx context.Context, from, to string) error
}

// Founder is a Store that takes no object until it has been made.
type Founder interface {
	// Found makes the store unless it is there.
	Found(ctx context.Context) error
}

// Found is for a command that is meant to make a store. No other write does that in passing.
func Found(ctx context.Context, s Store) error {
	if founder, ok := s.(Founder); ok {
		return founder.Found(ctx)
	}
	return nil
}

// Versioned is a Store in which a delete may only hide an object.
type Versioned interface {
	// KeepsVersions tells whether one has done so.
	KeepsVersions() bool
}

// Info describes an object.
type Info struct {
	Name string
	Size int64
	// Tag differs once somebody has written other bytes in the object's place.
	Tag string
	// Written is by the store's clock.
	Written time.Time
	// Cold is set if it cannot be read until somebody has thawed it.
	Cold bool
}

// Put is Create that also succeeds if the object has begun with just these bytes already.
func Put(ctx context.Context, s Store, name string, data []byte) error {
	exists := s.Create(ctx, name, data)
	if !errors.Is(exists, ErrExists) {
		return exists
	}
	found := make([]byte, len(data))
	switch err := s.Read(ctx, name, 0, found); {
	case err == nil && bytes.Equal(found, data):
		return nil
	case err == nil, errors.Is(err, ErrShort), errors.Is(err, ErrMissing):
		return exists
	default:
		return err
	}
}
