package catalog

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"keelson.dev/keelson/internal/backup/objects"
)

// lasting matches the objects that can be a witness. The last by its name is the newest head, or without one the newest record.
// No prune takes a head, or a record that has no later one.
var lasting = regexp.MustCompile(`^(` + headsGroup + `/\d{10}|` + recordsGroup + `/\d{6,9}\.` + ended + `)$`)

// Witnessed gives the store through which a command must work. A server that is stopping, or a volume that is away, calls everything missing.
// So it passes on an absence only if it has met it twice, and has read an object in between. One outage cannot span both, however it ends.
//
// A store in which nothing has ever been found passes for empty.
func Witnessed(store objects.Store) objects.Store {
	w := &witnessed{Store: store}
	if copier, ok := store.(objects.Copier); ok {
		return struct {
			*witnessed
			objects.Copier
		}{w, copier}
	}
	return w
}

// FindWitness fails for a store that looks empty. It comes first in a command that would go on after such a look, to one that may find more.
func FindWitness(ctx context.Context, store objects.Store) error {
	c, err := readContents(ctx, store)
	if err == nil && c.isNothing() {
		return fmt.Errorf("%s %w, and has no archive with a whole base: check the address", store, ErrNoBackup)
	}
	return err
}

type witnessed struct {
	objects.Store

	mu sync.Mutex
	// witness has been read or written by its name. A list may show what has gone.
	witness string
}

func (w *witnessed) Found(ctx context.Context) error { return objects.Found(ctx, w.Store) }

func (w *witnessed) KeepsVersions() bool {
	versioned, ok := w.Store.(objects.Versioned)
	return ok && versioned.KeepsVersions()
}

func (w *witnessed) Create(ctx context.Context, name string, data []byte) error {
	return w.note(name, w.Store.Create(ctx, name, data))
}

func (w *witnessed) Read(ctx context.Context, name string, offset int64, into []byte) error {
	return w.note(name, w.ask(ctx, func() error { return w.Store.Read(ctx, name, offset, into) }))
}

func (w *witnessed) Stat(ctx context.Context, name string) (found objects.Info, _ error) {
	err := w.ask(ctx, func() (err error) {
		found, err = w.Store.Stat(ctx, name)
		return err
	})
	return found, w.note(name, err)
}

func (w *witnessed) List(ctx context.Context, group string) (listed []objects.Info, _ error) {
	err := w.ask(ctx, func() (err error) {
		if listed, err = w.Store.List(ctx, group); err == nil && len(listed) == 0 {
			return objects.ErrMissing
		}
		return err
	})
	if errors.Is(err, objects.ErrMissing) {
		return nil, nil
	}
	return listed, err
}

// note passes on the outcome of a request for an object.
func (w *witnessed) note(name string, err error) error {
	if err == nil && lasting.MatchString(name) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.witness = max(w.witness, name)
	}
	return err
}

func (w *witnessed) ask(ctx context.Context, request func() error) error {
	if err := request(); !errors.Is(err, objects.ErrMissing) {
		return err
	}
	if err := w.confirmPresence(ctx); err != nil {
		return err
	}
	return request()
}

// confirmPresence also takes the first head, which a store still has after an older copy of it was put back.
func (w *witnessed) confirmPresence(ctx context.Context) error {
	w.mu.Lock()
	witness := w.witness
	w.mu.Unlock()
	if witness != "" {
		if there, err := objects.Exists(ctx, w.Store, witness); there || err != nil {
			return err
		}
	}
	there, err := objects.Exists(ctx, w.Store, nameOfHead(1))
	if there {
		return w.note(nameOfHead(1), nil)
	} else if err != nil || witness == "" {
		return err
	}
	return w.replaceWitness(ctx, witness)
}

// replaceWitness takes a later record for one that has gone. The commands of format 13 prune records, and write no heads.
func (w *witnessed) replaceWitness(ctx context.Context, gone string) error {
	listed, err := w.Store.List(ctx, recordsGroup)
	if err != nil {
		return err
	}
	for _, object := range slices.Backward(listed) {
		if object.Name > gone && lasting.MatchString(object.Name) {
			if there, err := objects.Exists(ctx, w.Store, object.Name); there || err != nil {
				return w.note(object.Name, err)
			}
		}
	}
	return errGone(w.Store, gone)
}

func errGone(store objects.Store, name string) error {
	return fmt.Errorf("%s no longer has %s: it has been emptied, or its volume or its server is away", store, name)
}
