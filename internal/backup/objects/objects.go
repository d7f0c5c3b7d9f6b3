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
)

// Store has objects with names of the form "group/name". What one call has changed, every later call sees.
// Any goroutine may call it.
type Store interface {
	// Create makes a durable object, or fails with ErrExists. Of any two that race for a name, one fails.
	// A call that is tried again inside may meet its own object: see Put.
	Create(ctx context.Context, name string, data []byte) error
	// Read fills a buffer, which is not empty, with an object's bytes from an offset on.
	Read(ctx context.Context, name string, offset int64, into []byte) error
	// List gives a group's objects in the order of their names. It may leave out those that come or go meanwhile.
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

// Info describes an object.
type Info struct {
	Name string
	Size int64
	// Tag differs once somebody has written other bytes in the object's place.
	Tag string
	// Written is by the store's clock.
	Written time.Time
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
