package state

import (
	"maps"
	"slices"
	"strings"
)

// Watches knows which keys and prefixes are watched on one replica, and when each has last changed. So a write wakes only the
// watches that it is for, and a watch reads only that stretch of the change log in which it has something.
//
// No entry's result depends on it. It must hear of every change to the state: through Note, or else through Missed.
type Watches struct {
	namespaces  map[string]*watchedNamespace
	count       int
	woken       []Topic
	listedBytes int
}

type watchedNamespace struct {
	// topic is woken by every change in it.
	topic          Topic
	keys, prefixes map[string]*Watched
	// lengths are those of the prefixes, in order. Some may be of none any more.
	lengths []int
	// listings are in order, and do not overlap: see listings.go.
	listings    []listing
	listedBytes int
}

// recentChanges is how many versions are remembered for each key or prefix.
const recentChanges = 4

// Watched is a key or a prefix.
type Watched struct {
	Topic Topic
	// recent has the version of every change above from, and perhaps of some that were undone. The newest is last.
	from   uint64
	recent [recentChanges]uint64
}

// Unseen bounds the versions of the changes after a position. There are none if first is above last.
func (w *Watched) Unseen(after uint64) (first, last uint64) {
	last = max(w.from, w.recent[recentChanges-1])
	if i := slices.IndexFunc(w.recent[:], func(version uint64) bool { return version > after }); i >= 0 && after >= w.from {
		return w.recent[i], last
	}
	return after + 1, last
}

// Len counts the keys and prefixes.
func (ws *Watches) Len() int { return ws.count }

// Watch gives nil if the Tx has no Watches. The table is that of the change log, whose topic for "" every change must wake.
func (tx *Tx) Watch(table Table, key string, prefix bool) *Watched {
	ws := tx.Watches
	if ws == nil {
		return nil
	}
	n := ws.namespaces[tx.Namespace]
	if n == nil {
		n = &watchedNamespace{topic: TopicOf(table, tx.Namespace, ""), keys: map[string]*Watched{}, prefixes: map[string]*Watched{}}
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
		w = &Watched{Topic: TopicOf(table, tx.Namespace, key), from: tx.Last()}
		all[strings.Clone(key)] = w
		ws.count++
		if at, known := slices.BinarySearch(n.lengths, len(key)); prefix && !known {
			n.lengths = slices.Insert(n.lengths, at, len(key))
		}
	}
	return w
}

// Note tells of a change. Its version is the highest so far.
func (ws *Watches) Note(namespace, key string, version uint64) {
	if ws == nil || ws.count == 0 {
		return
	}
	n := ws.namespaces[namespace]
	if n == nil {
		return
	}
	ws.change(n.keys[key], version)
	for _, length := range n.lengths {
		if length > len(key) {
			break
		}
		ws.change(n.prefixes[key[:length]], version)
	}
}

func (ws *Watches) change(w *Watched, version uint64) {
	if w == nil {
		return
	}
	w.from = max(w.from, w.recent[0])
	copy(w.recent[:], w.recent[1:])
	w.recent[recentChanges-1] = version
	ws.woken = append(ws.woken, w.Topic)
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

// KeepOnly forgets all that nobody waits on.
func (ws *Watches) KeepOnly(awaited func(Topic) bool) {
	ws.forget(func(*watchedNamespace) bool { return true }, func(w *Watched) bool { return !awaited(w.Topic) })
}

func (ws *Watches) forget(in func(*watchedNamespace) bool, goes func(*Watched) bool) {
	maps.DeleteFunc(ws.namespaces, func(_ string, n *watchedNamespace) bool {
		if !in(n) {
			return false
		}
		ws.listedBytes -= n.listedBytes
		n.listings, n.listedBytes = nil, 0
		ws.count -= len(n.keys) + len(n.prefixes)
		maps.DeleteFunc(n.keys, func(_ string, w *Watched) bool { return goes(w) })
		maps.DeleteFunc(n.prefixes, func(_ string, w *Watched) bool { return goes(w) })
		ws.count += len(n.keys) + len(n.prefixes)
		return len(n.keys)+len(n.prefixes) == 0
	})
}
