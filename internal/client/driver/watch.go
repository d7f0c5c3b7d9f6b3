package driver

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// Watch is a position in the changes to a key or prefix: one number for each span. The halves of a
// split partition both go on from its numbers, so a span that is cut gives its position to each
// part. A Watch is for one goroutine, and has others only while a method runs.
type Watch struct {
	d              *Driver
	namespace, key string
	prefix         bool
	positions      map[span]uint64
	// last is the span of the change that Changes has yielded last, and beforeLast its position until then.
	last       span
	beforeLast uint64
	// unread is that change's position if Unread has taken it back, and otherwise 0.
	unread uint64
}

// batch is one span's next changes.
type batch struct {
	span   span
	result *api.ChangesResult
	err    error
}

// Watch begins at a cursor from an earlier Watch of the same keys, or at the present if that is empty.
func (d *Driver) Watch(ctx context.Context, namespace, key string, prefix bool, cursor string) (*Watch, error) {
	w := &Watch{d: d, namespace: cmp.Or(namespace, api.DefaultNamespace), key: key, prefix: prefix, positions: map[span]uint64{}}
	if cursor != "" && !w.resume(cursor) {
		return nil, errCursor(cursor)
	}
	// Partitions are never merged, so a true cursor has no more spans than there are partitions. But it may be from
	// after a split that this Driver has not heard of, and learns of by asking.
	if cursor != "" && len(w.positions) <= len(d.partsOf(w.span())) {
		return w, nil
	}
	batches, err := eachPart(ctx, d, w.span(), func(ctx context.Context, s span) (batch, error) {
		b := w.fetch(ctx, s, nil, 0, 0)
		return b, b.err
	})
	switch {
	case err != nil:
		return nil, err
	case len(w.positions) > len(batches):
		return nil, errCursor(cursor)
	case cursor == "":
		for _, b := range batches {
			w.positions[b.span] = b.result.Position
		}
	}
	return w, nil
}

func errCursor(cursor string) error {
	return api.Errorf(api.Code_CODE_INVALID, "the cursor %.40q is not from a watch of these keys in this cluster", cursor)
}

func (w *Watch) span() span {
	if w.prefix {
		return spanOf(w.namespace, w.key)
	}
	return spanOfName(w.namespace, w.key)
}

func (w *Watch) fetch(ctx context.Context, s span, after *uint64, limit, waitMs uint32) batch {
	changes := &api.Changes{Key: w.key, Prefix: w.prefix, After: after, Limit: limit}
	var reply *api.Reply
	err := contained(func() (err error) {
		reply, err = w.d.askSpan(ctx, w.namespace, s, &api.Query{WaitMs: waitMs, Kind: &api.Query_Changes{Changes: changes}})
		return err
	})
	return batch{s, reply.GetChanges(), err}
}

// batches follows every span, each at most one batch ahead of the loop. The loop moves the
// positions. An error is the last thing yielded.
func (w *Watch) batches(ctx context.Context) iter.Seq[batch] {
	return func(yield func(batch) bool) {
		if err := w.d.spread(ctx, len(w.d.partsOf(w.span()))); err != nil {
			yield(batch{err: err})
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		arrived, done := make(chan batch), make(chan struct{})
		var followers sync.WaitGroup
		defer followers.Wait()
		defer cancel()
		defer close(done)
		follow := func(s span) {
			after := w.positions[s]
			followers.Go(func() { w.follow(ctx, s, after, arrived, done) })
		}
		for s := range w.positions {
			follow(s)
		}
		for b := range arrived {
			if isMoved(b.err) && ctx.Err() == nil {
				for _, part := range w.split(b.span) {
					follow(part)
				}
			} else if !yield(b) || b.err != nil {
				return
			}
		}
	}
}

func (w *Watch) follow(ctx context.Context, s span, after uint64, arrived chan<- batch, done <-chan struct{}) {
	// Each span's share of what is fetched ahead shrinks as the cluster grows.
	limit := max(api.MaxPage*(s.end-s.slot)/(w.span().end-w.span().slot), api.DefaultPage)
	for {
		b := w.fetch(ctx, s, &after, limit, longWaitMs)
		select {
		case arrived <- b:
		case <-done:
			return
		}
		if b.err != nil {
			return
		}
		after = b.result.Position
	}
}

// split gives a span's position to each of its parts.
func (w *Watch) split(s span) []span {
	position, parts := w.positions[s], w.d.partsOf(s)
	delete(w.positions, s)
	for _, part := range parts {
		w.positions[part] = position
	}
	return parts
}

// Changes yields changes until ctx ends or another error is yielded. Cursor covers all that it has yielded.
func (w *Watch) Changes(ctx context.Context) iter.Seq2[*api.Change, error] {
	return func(yield func(*api.Change, error) bool) {
		w.unread = 0
		for b := range w.batches(ctx) {
			if b.err != nil {
				yield(nil, b.err)
				return
			}
			for _, change := range b.result.Changes {
				w.last, w.beforeLast = b.span, w.positions[b.span]
				w.positions[b.span] = change.Key.Version
				if !yield(change, nil) {
					return
				}
			}
			w.positions[b.span] = b.result.Position
		}
	}
}

// Unread makes the change that Changes has just yielded come again. The loop over Changes must end after it.
func (w *Watch) Unread() { w.unread, w.positions[w.last] = w.positions[w.last], w.beforeLast }

// Skip undoes Unread, if that has ended the last loop over Changes.
func (w *Watch) Skip() {
	if w.unread != 0 {
		w.positions[w.last], w.unread = w.unread, 0
	}
}

// Batches is Changes, several at a time. An empty batch means that only the cursor has moved.
func (w *Watch) Batches(ctx context.Context) iter.Seq2[[]*api.Change, error] {
	return func(yield func([]*api.Change, error) bool) {
		for b := range w.batches(ctx) {
			if b.err == nil {
				w.positions[b.span] = b.result.Position
			}
			if !yield(b.result.GetChanges(), b.err) {
				return
			}
		}
	}
}

// Poll returns the next changes, and waits up to wait if there are none. It asks every span first,
// so that a caller who polls again and again is not served by the quickest partition alone.
func (w *Watch) Poll(ctx context.Context, wait time.Duration) ([]*api.Change, error) {
	changes, err := w.catchUp(ctx)
	if len(changes) > 0 || err != nil || wait == 0 {
		return changes, err
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for changes, err = range w.Batches(waiting) {
		if len(changes) > 0 {
			break
		}
	}
	if waiting.Err() != nil && ctx.Err() == nil {
		err = nil
	}
	return changes, err
}

func (w *Watch) catchUp(ctx context.Context) (changes []*api.Change, err error) {
	for _, s := range w.spans() {
		w.split(s)
	}
	spans := w.spans()
	if err := w.d.spread(ctx, len(spans)); err != nil {
		return nil, err
	}
	// Those that come first get into the page, so a busy span must not always be among them.
	rand.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	batches, sizes, room := make([]batch, len(spans)), make([]int, len(spans)), w.d.roomOf(ctx)
	var fetchers sync.WaitGroup
	var mu sync.Mutex
	for i, s := range spans {
		fetchers.Go(func() {
			b := w.fetch(ctx, s, new(w.positions[s]), uint32(1+api.MaxPage/len(spans)), 0)
			mu.Lock()
			defer mu.Unlock()
			if batches[i] = b; len(b.result.GetChanges()) > 0 {
				sizes[i] = b.result.SizeVT()
				keepOnePage(batches, sizes, room)
			}
		})
	}
	fetchers.Wait()
	if i := slices.IndexFunc(batches, func(b batch) bool { return b.err != nil }); i >= 0 {
		if isMoved(batches[i].err) && ctx.Err() == nil {
			return w.catchUp(ctx)
		}
		return nil, batches[i].err
	}
	for _, b := range batches {
		if b.result != nil {
			changes = append(changes, b.result.Changes...)
			w.positions[b.span] = b.result.Position
		}
	}
	return changes, nil
}

// keepOnePage drops the results of the batches that do not fit in a page with those before them. Their spans stay where they are.
func keepOnePage(batches []batch, sizes []int, room ReplyRoom) {
	before := 0
	for i, size := range sizes {
		if size > 0 && before > 0 && before+size > api.MaxPageBytes && batches[i].result != nil {
			batches[i].result = nil
			if room != nil {
				room.Drop(size)
			}
		}
		before += size
	}
}

func (w *Watch) spans() []span {
	return slices.SortedFunc(maps.Keys(w.positions), func(a, b span) int { return cmp.Compare(a.slot, b.slot) })
}

// Cursor is the position as text: each span's length and number, and a checksum that also covers
// what is being watched.
func (w *Watch) Cursor() string { return w.cursorIn(w.d.Layout().ClusterId) }

func (w *Watch) cursorIn(cluster string) string {
	var data []byte
	for _, s := range w.spans() {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(s.end-s.slot)), w.positions[s])
	}
	subject := fmt.Appendf(nil, `"%s" "%s" "%s" %t %x`, escape(cluster), escape(w.namespace), escape(w.key), w.prefix, data)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(subject)))
}

// escape leaves all but two characters alone. What %q does depends on Unicode's tables, which differ between runtimes.
var escape = strings.NewReplacer(`"`, `\"`, `\`, `\\`).Replace

func (w *Watch) resume(cursor string) bool {
	data, _ := base64.RawURLEncoding.DecodeString(cursor) // any damage shows in the comparison below
	for rest := w.span(); rest.slot < rest.end; {
		length, n := binary.Uvarint(data)
		if n <= 0 || length == 0 || length > uint64(rest.end-rest.slot) {
			return false
		}
		position, m := binary.Uvarint(data[n:])
		if m <= 0 {
			return false
		}
		s := span{rest.slot, rest.slot + uint32(length)}
		w.positions[s], rest.slot, data = position, s.end, data[n+m:]
	}
	return w.Cursor() == cursor
}
