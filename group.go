package keelson

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/solo"
)

// maxSyncGap bounds the time between a member's syncs, and so how much is handled twice after a crash.
const maxSyncGap = time.Second

var errLapsed = errors.New("the member's lease has run out")

// GroupOptions tune [Streams.Consume].
type GroupOptions struct {
	// Streams are added to the group if it lacks them. Each begins at its first record kept.
	// A new group needs at least one: it does not find the handle's streams by itself.
	Streams []string
	// Lease is how long streams stay with a member that has died. The default is 10 seconds.
	Lease time.Duration
	// StopTimeout is how long a handler may go on once the member is told to stop, or its stream is to move, before
	// its context ends. The default is 25 seconds, and a negative value is no time at all.
	StopTimeout time.Duration
	// SkipTruncated goes on at the first record kept if retention has overtaken the group.
	// Otherwise Consume fails with ErrTruncated.
	//
	// It keeps a group going that has fallen behind, so there is no gain to measure. It is off because the records in between
	// are lost without a word. Turn it on only where they may be. See journal/bugs/T5-new-group-skips-lost-records.md.
	SkipTruncated bool
}

// Consume makes this call a member of a consumer group, until ctx ends, when it returns nil, or
// handle fails or panics. The members share out the group's streams, and the group remembers how far each
// has been read. handle gets one stream's records in order, and different streams' at the same time.
//
// Every record is handled at least once. Positions are saved every second and when a stream moves,
// so a member leaves some to be handled again only if it dies or loses its lease. Once ctx has ended, the member
// keeps each stream until the call of handle that is under way for it has returned: see [GroupOptions.StopTimeout]. Consume then
// waits for at most three seconds to leave the group, and then goes on trying in the background until the client is closed.
//
// A group's name has no prefix, so handles share it. Consume fails with ErrInvalid if the group has a
// stream that is not this handle's.
func (st Streams[T]) Consume(
	ctx context.Context, c *Client, group string, opts GroupOptions, handle func(context.Context, Record[T]) error,
) error {
	opts.Lease = cmp.Or(opts.Lease, api.DefaultGroupLease)
	if opts.Lease < 0 {
		return invalidf("the lease is %v, and must not be negative", opts.Lease)
	}
	if err := st.checkGroup(ctx, c, group, opts); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	// Members that have lapsed or died keep their places until their leases end, so a group may be full only for now.
	wasMember, fullSince := false, time.Time{}
	for {
		m := &member[T]{
			streams: st, client: c, group: group, name: rand.Text(), opts: opts, handle: handle,
			readers: map[string]*reader{}, syncSoon: make(chan struct{}, 1),
		}
		switch err := m.serve(ctx); {
		case errors.Is(err, errLapsed):
			wasMember, fullSince = wasMember || m.joined, time.Time{}
		case m.joined || !errors.Is(err, ErrTooLarge):
			return err
		default:
			if fullSince = cmp.Or(fullSince, time.Now()); !wasMember && time.Since(fullSince) > 2*opts.Lease {
				return err
			}
			m.pause(ctx)
		}
	}
}

// checkGroup comes before the join, which would add this member's streams to the group for good.
func (st Streams[T]) checkGroup(ctx context.Context, c *Client, group string, opts GroupOptions) error {
	var unprefixed Streams[T]
	known, err := unprefixed.DescribeGroup(ctx, c, group)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if len(known) == 0 && len(opts.Streams) == 0 {
		return invalidf("the group %q has no streams: name them in GroupOptions.Streams", group)
	}
	all := map[string]bool{}
	for _, s := range known {
		if err := st.checkPrefix(group, s.Stream); err != nil {
			return err
		}
		all[s.Stream] = true
	}
	for _, stream := range opts.Streams {
		all[st.prefix+stream] = true
	}
	if len(all) > api.MaxGroupStreams {
		return publicError(api.Errorf(api.Code_CODE_TOO_LARGE,
			"the group %q would have %d streams, and the limit is %d: split it in two", group, len(all), api.MaxGroupStreams))
	}
	return nil
}

// checkPrefix refuses another handle's stream. Its records would be decoded as this one's, and the consumer
// that they were meant for would never see them.
func (st Streams[T]) checkPrefix(group, stream string) error {
	if !strings.HasPrefix(stream, st.prefix) {
		return invalidf("the group %q has the stream %q, which lacks the prefix %q: use a group with another name", group, stream, st.prefix)
	}
	return nil
}

// member is one life in a group. It handles a record only within a lease that it counts from when
// it sent its last answered sync, which ends no later than the group's count. Past that it does not
// know what it owns, so it stops every reader, and Consume joins again under a new name.
type member[T any] struct {
	streams     Streams[T]
	client      *Client
	group, name string
	opts        GroupOptions
	handle      func(context.Context, Record[T]) error

	joined   bool
	leaseEnd atomic.Pointer[time.Time]
	readers  map[string]*reader // by the stream's full name
	reading  sync.WaitGroup
	// syncSoon has a token when a reader waits for the next sync.
	syncSoon chan struct{}
}

// reader handles one stream. The member holds the stream until the reader has stopped.
type reader struct {
	next atomic.Pointer[streamPlace]
	// stop lets the handler finish its record, and abort ends its context at once.
	stop    context.CancelFunc
	abort   context.CancelCauseFunc
	stopped atomic.Bool
	// begun is set once next is a place that the group has to read from, and saved is closed once the group knows that.
	begun     atomic.Bool
	saved     chan struct{}
	markSaved func()
}

// streamPlace is an offset, with the epoch and the provenance of the answer that it comes from.
type streamPlace struct {
	offset, epoch uint64
	provenance    string
}

func (r *reader) moveTo(offset, epoch uint64, provenance string) {
	r.next.Store(&streamPlace{offset, epoch, provenance})
}

// serve joins the group, reads the streams that it is given until ctx or the lease ends, and leaves.
func (m *member[T]) serve(ctx context.Context) error {
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	join := new(api.SyncGroup)
	for _, stream := range m.opts.Streams {
		join.AddStreams = append(join.AddStreams, m.streams.prefix+stream)
	}
	m.leaseEnd.Store(new(time.Now().Add(m.opts.Lease)))
	for request := join; life.Err() == nil; request = new(api.SyncGroup) {
		if assigned, err := m.renew(life, request); err != nil {
			end(err)
		} else {
			m.joined = true
			m.follow(life, end, assigned)
		}
		m.pause(life)
	}
	if ctx.Err() == nil {
		m.abortHandlers(context.Cause(life))
	}
	m.windDown(ctx)
	m.leave(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(life)
}

// pause returns when it is time for the next sync, or ctx has ended.
func (m *member[T]) pause(ctx context.Context) {
	select {
	case <-time.After(min(m.opts.Lease/4, maxSyncGap)):
	case <-m.syncSoon:
	case <-ctx.Done():
	}
}

// windDown renews the lease until all readers have stopped, since a handler that finishes its record still needs its stream.
func (m *member[T]) windDown(ctx context.Context) {
	reading, stopped := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer stopped()
		m.reading.Wait()
	}()
	for m.pause(reading); reading.Err() == nil; m.pause(reading) {
		if time.Now().Before(*m.leaseEnd.Load()) {
			_, _ = m.renew(reading, &api.SyncGroup{Stopping: true}) // If this fails, the next may not.
		}
		if driver.Until(*m.leaseEnd.Load()) <= 0 {
			m.abortHandlers(errLapsed)
		}
	}
}

func (m *member[T]) abortHandlers(cause error) {
	for _, r := range m.readers {
		r.abort(cause)
	}
}

// leave saves the positions and gives up the streams. A caller whose ctx has ended waits for that only briefly, but it
// goes on until the lease ends. Otherwise a slow moment would keep the streams from the other members for a whole lease.
func (m *member[T]) leave(ctx context.Context) {
	finishInGrace(ctx, *m.leaseEnd.Load(), func(leaving context.Context) {
		// If this fails, the lease ends the membership, and the last records are handled again.
		_, _ = m.sync(leaving, &api.SyncGroup{Leave: true})
	})
}

func (m *member[T]) renew(ctx context.Context, request *api.SyncGroup) ([]*api.Position, error) {
	sent, oldEnd := time.Now(), *m.leaseEnd.Load()
	inTime, cancel := context.WithDeadline(ctx, oldEnd)
	defer cancel()
	assigned, err := m.sync(inTime, request)
	if driver.Until(oldEnd) <= 0 {
		return nil, errLapsed
	}
	if err == nil {
		m.leaseEnd.Store(new(sent.Add(m.opts.Lease)))
	}
	return assigned, err
}

// sync reports every reader's position, and gives up the streams of those that have stopped.
func (m *member[T]) sync(ctx context.Context, request *api.SyncGroup) ([]*api.Position, error) {
	request.Group = m.group
	request.Member = m.name
	request.LeaseMs = api.Millis(m.opts.Lease)
	for stream, r := range m.readers {
		list := &request.Holding
		if r.stopped.Load() {
			list = &request.Releasing
		}
		begun := r.begun.Load() // before next, which is set first
		next := r.next.Load()
		*list = append(*list, &api.Position{Stream: stream, Offset: next.offset, Begun: begun, Epoch: new(next.epoch), Provenance: next.provenance})
	}
	reply, err := m.client.do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_SyncGroup{SyncGroup: request}}}})
	if err != nil {
		return nil, err
	}
	for _, held := range request.Holding {
		if held.Begun {
			m.readers[held.Stream].markSaved()
		}
	}
	for _, released := range request.Releasing {
		delete(m.readers, released.Stream)
	}
	return reply.Results[0].GetSyncGroup().GetAssigned(), nil
}

// follow starts a reader for each newly assigned stream, and stops those that are no longer assigned.
func (m *member[T]) follow(life context.Context, end context.CancelCauseFunc, assigned []*api.Position) {
	keep := make(map[string]bool, len(assigned))
	for _, position := range assigned {
		keep[position.Stream] = true
		if m.readers[position.Stream] != nil {
			continue
		}
		ctx, stop := context.WithCancel(life)
		handling, abort := outlive(ctx, stopTimeoutOf(m.opts.StopTimeout))
		r := &reader{stop: stop, abort: abort, saved: make(chan struct{})}
		r.markSaved = sync.OnceFunc(func() { close(r.saved) })
		r.moveTo(position.Offset, position.GetEpoch(), position.Provenance)
		if position.Begun || position.Offset > 0 {
			r.begun.Store(true)
			r.markSaved()
		}
		m.readers[position.Stream] = r
		m.reading.Go(func() {
			defer r.stopped.Store(true)
			defer abort(nil)
			if err := m.read(ctx, handling, position.Stream, r); ctx.Err() == nil {
				end(err)
			}
		})
	}
	for stream, r := range m.readers {
		if !keep[stream] {
			r.stop()
		}
	}
}

func (m *member[T]) read(ctx, handling context.Context, stream string, r *reader) error {
	if err := m.streams.checkPrefix(m.group, stream); err != nil {
		return err
	}
	var unprefixed Streams[T]
	// While retention trims a stream, its first offset is out of date as soon as it is known. So a read from there names no offset.
	fromFirst := false
	if !r.begun.Load() { // A new stream begins at its first record kept.
		reply, err := m.client.ask(ctx, &api.Query{Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: stream}}})
		if err != nil {
			return err
		}
		r.moveTo(reply.GetStream().GetFirstOffset(), reply.GetStream().GetEpoch(), reply.GetStream().GetProvenance())
		r.begun.Store(true)
		fromFirst = reply.GetStream().GetFirstOffset() < reply.GetStream().GetEnd()
		select {
		case m.syncSoon <- struct{}{}:
		default:
		}
	}
	// sentBackFrom is the place that the reader has had to leave, until it gets a record. missed is an offset that it was sent back to in vain.
	var sentBackFrom *streamPlace
	var missed *uint64
	for {
		next := r.next.Load()
		from := ReadOptions{Offset: new(next.offset), Epoch: new(next.epoch), Provenance: next.provenance}
		if fromFirst {
			from = ReadOptions{}
		}
		for record, err := range unprefixed.Follow(ctx, m.client, stream, from) {
			if gone, ok := errors.AsType[*Error](err); ok && errors.Is(err, ErrTruncated) {
				at := r.next.Load()
				switch {
				case gone.Offset < at.offset: // To go back, as after a recovery, skips nothing.
					if sentBackFrom = at; missed != nil && gone.Offset <= *missed {
						sentBackFrom = nil
					}
					r.moveTo(gone.Offset, gone.Epoch, "")
				case m.opts.SkipTruncated, gone.Erased:
					r.moveTo(gone.Offset, gone.Epoch, "")
				case sentBackFrom != nil: // Retention has removed that record since. Only the stream knows whether the group needs it.
					r.next.Store(sentBackFrom)
					sentBackFrom, missed = nil, new(at.offset)
				default:
					return err
				}
				fromFirst = m.opts.SkipTruncated && gone.Offset > at.offset
				break
			}
			if err == nil {
				sentBackFrom, missed = nil, nil
				r.moveTo(record.Offset, record.Epoch, record.Provenance)
				select {
				case <-r.saved: // Otherwise a handler that kills its process would let the stream begin anew each time.
				case <-ctx.Done():
				}
			}
			if err != nil {
				return err
			}
			record.Stream = strings.TrimPrefix(stream, m.streams.prefix)
			if err := solo.Do(ctx, func() error { return m.handleWithinLease(handling, record) }); err != nil {
				return err
			}
			r.moveTo(record.Offset+1, record.Epoch, record.Provenance)
		}
	}
}

func (m *member[T]) handleWithinLease(ctx context.Context, record Record[T]) error {
	if driver.Until(*m.leaseEnd.Load()) <= 0 {
		return errLapsed
	}
	return runHandler(func() error { return m.handle(ctx, record) })
}

// GroupStream is a consumer group's place in one stream.
type GroupStream struct {
	Stream string
	// Next is the saved offset of the next record to handle.
	Next uint64
	// Owner is the member that reads the stream, or "".
	Owner string
}

// DescribeGroup lists a consumer group's streams.
func (st Streams[T]) DescribeGroup(ctx context.Context, c *Client, group string) (streams []GroupStream, err error) {
	reply, err := c.ask(ctx, &api.Query{Kind: &api.Query_DescribeGroup{DescribeGroup: &api.DescribeGroup{Group: group}}})
	for _, s := range reply.GetGroup().GetStreams() {
		streams = append(streams, GroupStream{strings.TrimPrefix(s.Stream, st.prefix), s.Offset, s.Owner})
	}
	return streams, err
}
