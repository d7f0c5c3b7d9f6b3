package state

import (
	"maps"
	"slices"
	"strings"
)

// Watches knows which keys and prefixes are watched on one replica, and when each has last changed. So a write wakes only the
// watches that it is for, and a watch reads only those stretches of the change log in which it has something (watched.go).
//
// No entry's result depends on it. It must hear of every change to the state: through Note, or else through Missed.
type Watches struct {
	namespaces map[string]*watchedNamespace
	count      int
	woken      []Topic
	// beginnings counts those of the Watched, and asked is what it was when the present watch came.
	beginnings, asked uint64
	// The Watched have borrowed so many bytes, and may borrow room.
	borrowed, room int
}

type watchedNamespace struct {
	all *Watches
	// topic is woken by every change in it.
	topic          Topic
	keys, prefixes map[string]*Watched
	// lengths are those of the prefixes, in order. Some may be of none any more.
	lengths  []int
	readings readings
}

// match visits those that a key's change is for.
func (n *watchedNamespace) match(key string, visit func(*Watched)) {
	if w := n.keys[key]; w != nil {
		visit(w)
	}
	for _, length := range n.lengths {
		if length > len(key) {
			break
		}
		if w := n.prefixes[key[:length]]; w != nil {
			visit(w)
		}
	}
}

// BorrowedBytes is the memory that it takes from the replica's objects.
func (ws *Watches) BorrowedBytes() int {
	if ws == nil {
		return 0
	}
	return ws.borrowed
}

// Len counts the keys and prefixes.
func (ws *Watches) Len() int { return ws.count }

// Watch is for a watch at a position, and gives nil if the Tx has no Watches.
// The table is that of the change log, whose topic for "" every change must wake.
func (tx *Tx) Watch(table Table, key string, prefix bool, position uint64) *Watched {
	ws := tx.Watches
	if ws == nil {
		return nil
	}
	ws.asked, ws.room = ws.beginnings, min(tx.store.OverlayBytes()/borrowedShare, maxBorrowedBytes)
	position = min(position, tx.Last())
	n := ws.namespaces[tx.Namespace]
	if n == nil {
		n = &watchedNamespace{all: ws, topic: TopicOf(table, tx.Namespace, ""), keys: map[string]*Watched{}, prefixes: map[string]*Watched{}}
		if ws.namespaces == nil {
			ws.namespaces = map[string]*watchedNamespace{}
		}
		ws.namespaces[strings.Clone(tx.Namespace)] = n
	}
	all := n.keys
	if prefix {
		all = n.prefixes
	}
	w := all[key]
	if w == nil {
		w = &Watched{Topic: TopicOf(table, tx.Namespace, key), in: n, ceiling: never, least: never}
		w.begin(position, tx.Last())
		all[strings.Clone(key)] = w
		ws.count++
		if at, known := slices.BinarySearch(n.lengths, len(key)); prefix && !known {
			n.lengths = slices.Insert(n.lengths, at, len(key))
		}
	}
	w.least = min(w.least, position)
	return w
}

// Note tells of a change.
func (ws *Watches) Note(namespace, key string, version uint64) {
	if ws == nil || ws.count == 0 {
		return
	}
	if n := ws.namespaces[namespace]; n != nil {
		n.match(key, func(w *Watched) {
			w.add(version)
			ws.woken = append(ws.woken, w.Topic)
		})
	}
}

// Missed is for entries that were not applied here, and have woken some topics. It wakes and forgets the namespaces that they have changed.
func (ws *Watches) Missed(woken func(Topic) bool) {
	before := len(ws.woken)
	ws.forget(func(n *watchedNamespace) bool { return woken(n.topic) }, func(w *Watched) bool {
		ws.woken = append(ws.woken, w.Topic)
		return true
	})
	slices.Sort(ws.woken[before:])
}

// TakeWoken gives the topics of what has changed since the last call. They are valid until the next change.
func (ws *Watches) TakeWoken() (woken []Topic) {
	woken, ws.woken = ws.woken, ws.woken[:0]
	return woken
}

// KeepOnly forgets all that nobody waits on, and gives back the room that the rest no longer need.
func (ws *Watches) KeepOnly(awaited func(Topic) bool) {
	ws.forget(func(*watchedNamespace) bool { return true }, func(w *Watched) bool { return !awaited(w.Topic) })
}

func (ws *Watches) forget(in func(*watchedNamespace) bool, goes func(*Watched) bool) {
	leaves := func(_ string, w *Watched) bool {
		if goes(w) {
			w.resize(nil, 0)
			return true
		}
		if cap(w.spans) > freeSpans {
			w.dropSeen()
			w.resize(w.spans, min(cap(w.spans), 2*len(w.spans)))
		}
		return false
	}
	maps.DeleteFunc(ws.namespaces, func(_ string, n *watchedNamespace) bool {
		if !in(n) {
			return false
		}
		n.readings = nil
		ws.count -= len(n.keys) + len(n.prefixes)
		maps.DeleteFunc(n.keys, leaves)
		maps.DeleteFunc(n.prefixes, leaves)
		ws.count += len(n.keys) + len(n.prefixes)
		return len(n.keys)+len(n.prefixes) == 0
	})
}
