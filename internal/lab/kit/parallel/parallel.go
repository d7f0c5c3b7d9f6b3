// Package parallel does several things at once, and waits for all of them.
package parallel

import (
	"errors"
	"sync"
	"sync/atomic"
)

// Each does something to all of the items at once.
func Each[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = do(item) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// All calls the functions at once.
func All(funcs ...func() error) error {
	return Each(funcs, func(f func() error) error { return f() })
}

// Count does something to each number below n, in order, but up to width at once. It stops at the first error.
func Count(n, width int, do func(int) error) error {
	var next atomic.Int64
	var first atomic.Pointer[error]
	var all sync.WaitGroup
	for range min(n, width) {
		all.Go(func() {
			for i := int(next.Add(1) - 1); i < n && first.Load() == nil; i = int(next.Add(1) - 1) {
				if err := do(i); err != nil {
					first.CompareAndSwap(nil, new(err))
				}
			}
		})
	}
	all.Wait()
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}
