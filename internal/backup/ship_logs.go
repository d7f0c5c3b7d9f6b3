package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/core/replica"
)

const (
	// packsAtOnce bounds the packs that are on their way to or from the store.
	packsAtOnce = 4
	// logPatience is how long a partition's nodes are asked for its next entries, while no read makes progress.
	logPatience = 6 * time.Second
	// logTurn is how long a node may take over a read while another, which is not suspect, has yet to be asked.
	logTurn = logPatience / 2
)

var errSlow = errors.New("its turn is over")

// errGap is in each reason for which the logs do not lead from one mark to the next.
var errGap = errors.New("the log is broken")

// gapBetween is nil if the entries between two marks, should they still be there, say all that has happened.
func gapBetween(from, to *marks.Mark) error {
	if from == nil {
		return fmt.Errorf("%w: the mark before cannot be read", errGap)
	}
	before, after := from.Manifest.Layout, to.Manifest.Layout
	if before.ClusterId != after.ClusterId {
		return fmt.Errorf("%w: the store has passed to another cluster", errGap)
	}
	reached := map[uint32]marks.Entry{}
	for _, e := range to.Entries {
		reached[e.Partition] = e
	}
	for _, was := range from.Entries {
		switch is := reached[was.Partition]; {
		case after.Recovered != before.Recovered:
			return fmt.Errorf("%w: the cluster was recovered", errGap)
		case is.Index <= was.Index || format.VouchedBetween(was.Term, is.Term):
			return fmt.Errorf("%w: partition %d was vouched for", errGap, was.Partition)
		case isRefusedAnew(before.Partition(was.Partition), after.Partition(was.Partition), was.Index):
			return fmt.Errorf("%w: partition %d has refused an item that the archive has", errGap, was.Partition)
		}
	}
	return nil
}

// isRefusedAnew tells whether an operator has had an item of an entry up to an index refused, which a replica may have applied.
func isRefusedAnew(before, after *api.Partition, index uint64) bool {
	return slices.ContainsFunc(after.GetRefused(), func(item *api.EntryItem) bool {
		return item.Index <= index && !slices.ContainsFunc(before.GetRefused(), func(known *api.EntryItem) bool { return known.Serial == item.Serial })
	})
}

// shipment carries the entries between two marks from the nodes to the store.
type shipment struct {
	*Shipper
	to       *marks.Mark
	uploads  *errgroup.Group
	pace     *pace
	progress headway

	packing sync.Mutex
	pack    marks.Pack
	names   []*marks.PackName
	// born are the partitions whose forks have been read, and those forks.
	born []marks.Entry
}

// shipLogs reads parents before their children, since only a fork tells where a child's log begins.
func (s *Shipper) shipLogs(ctx context.Context, from, to *marks.Mark) ([]marks.PackName, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sh := &shipment{Shipper: s, to: to, uploads: new(errgroup.Group), pace: newPace(from, to, s.MarkEvery, time.Now())}
	sh.uploads.SetLimit(packsAtOnce)
	var err error
	shipped := 0
	for generation := from.Entries; len(generation) > 0 && err == nil; generation, sh.born = sh.born, nil {
		err, shipped = each(ctx, generation, func(reading context.Context, e marks.Entry) error { return sh.shipLog(reading, ctx, e) }), shipped+len(generation)
	}
	if err == nil && shipped != len(to.Entries) {
		err = fmt.Errorf("%w: a partition has begun without a fork", errGap)
	}
	if err == nil {
		sh.send(ctx)
	} else {
		cancel()
	}
	if err := cmp.Or(err, sh.uploads.Wait()); err != nil {
		return nil, err
	}
	names := make([]marks.PackName, len(sh.names))
	for i, name := range sh.names {
		names[i] = *name
	}
	return names, nil
}

// shipLog reads a partition's entries after one. The packs that it fills are sent under uploading.
func (sh *shipment) shipLog(ctx, uploading context.Context, at marks.Entry) error {
	i := slices.IndexFunc(sh.to.Manifest.Copies, func(c *api.Copy) bool { return c.Partition == at.Partition })
	if i < 0 {
		return fmt.Errorf("%w: the layout has lost partition %d", errGap, at.Partition)
	}
	end, known := &sh.to.Entries[i], at.Sum
	if known != 0 { // That entry is read again. A cut is never the first of its term.
		at.Index--
	}
	for at.Index < end.Index {
		read, err := sh.readLog(ctx, &api.LogRange{Partition: at.Partition, AfterTerm: at.Term, AfterIndex: at.Index, ToIndex: end.Index})
		if err != nil {
			return fmt.Errorf("partition %d, after entry %d: %w", at.Partition, at.Index, err)
		}
		if known != 0 {
			if sumOf(read.Entries[0]) != known {
				return fmt.Errorf("%w: partition %d has another entry %d, as on a disk that was put back", errGap, at.Partition, at.Index+1)
			}
			if at.Index, known, read.Entries = at.Index+1, 0, read.Entries[1:]; len(read.Entries) == 0 {
				continue
			}
		}
		var born []marks.Entry
		for _, e := range read.Entries {
			if e.Index != at.Index+1 {
				return fmt.Errorf("partition %d: entry %d has come after %d", at.Partition, e.Index, at.Index)
			}
			if at.Term, at.Index = e.Term, e.Index; logged(e).Child() != 0 {
				born = append(born, marks.Entry{Partition: logged(e).Child(), Term: e.Term, Index: e.Index})
			}
		}
		sh.add(uploading, at.Partition, read, born)
		if at.Index == end.Index {
			end.Sum = sumOf(read.Entries[len(read.Entries)-1])
		}
		if err := sleep(ctx, time.Until(sh.pace.after(len(read.Entries), read.SizeVT()))); err != nil {
			return err
		}
	}
	if at.Term != end.Term || at.Index != end.Index {
		return fmt.Errorf("%w: partition %d has had another history", errGap, at.Partition)
	}
	return nil
}

// sumEntries is for a mark that no log leads to. It passes over entries that are gone, since the next mark is then a gap too.
func (s *Shipper) sumEntries(ctx context.Context, m *marks.Mark) error {
	sh, entries := &shipment{Shipper: s, to: m}, make([]*marks.Entry, len(m.Entries))
	for i := range entries {
		entries[i] = &m.Entries[i]
	}
	return each(ctx, entries, func(ctx context.Context, e *marks.Entry) error {
		read, err := sh.readLog(ctx, &api.LogRange{Partition: e.Partition, AfterTerm: e.Term, AfterIndex: e.Index - 1, ToIndex: e.Index})
		if errors.Is(err, errGap) {
			return nil
		} else if err == nil {
			e.Sum = sumOf(read.Entries[0])
		}
		return err
	})
}

// sumOf is never 0.
func sumOf(e *api.LogEntry) uint64 { return xxhash.Sum64(e.Data) | 1 }

func logged(e *api.LogEntry) replica.Logged {
	return replica.Logged{Term: e.Term, Index: e.Index, Data: e.Data}
}

// add holds up all readers while the store is behind.
func (sh *shipment) add(ctx context.Context, partition uint32, read *api.LogEntries, born []marks.Entry) {
	sh.packing.Lock()
	defer sh.packing.Unlock()
	sh.born = append(sh.born, born...)
	if sh.pack.Add(partition, read); len(sh.pack) >= marks.PackBytes {
		sh.send(ctx)
	}
}

func (sh *shipment) send(ctx context.Context) {
	pack, name := sh.pack, new(marks.PackName)
	if len(pack) == 0 {
		return
	}
	sh.pack, sh.names = nil, append(sh.names, name)
	sh.uploads.Go(func() error {
		return sh.insist(ctx, func() (err error) {
			if *name, err = pack.Store(ctx, sh.job.Store, sh.to.Number); err == nil {
				sh.locked(func() {
					sh.shipped.LogBytes += int64(len(pack))
					sh.shipped.StoredBytes += name.Size
				})
			}
			return err
		})
	})
}

// readLog asks the partition's nodes in turn. The entries are gone if all say so, or if some do and the others stay silent.
func (sh *shipment) readLog(ctx context.Context, wanted *api.LogRange) (*api.LogEntries, error) {
	layout, j := sh.to.Manifest.Layout, sh.currentJob()
	var addrs []string
	for _, node := range layout.Partition(wanted.Partition).Hosts() {
		addrs = append(addrs, layout.Addr(node))
	}
	var pause driver.Backoff
	var gone, failure error
	var furthest atomic.Int64
	isFirstRound := true // Later ones wait for a slow node, which may be the only one with the entries.
	for began, progress := time.Now(), sh.progress.Load(); len(addrs) > 0 && time.Since(began) < logPatience; isFirstRound = false {
		ordered, trusted := sh.sources.order(wanted.Partition, addrs)
		wasSlow := false
		for i, addr := range ordered {
			asked := time.Now()
			read, err := readInTurn(ctx, j.telling(sh.progress.noteBeyond(&furthest)), addr, wanted, isFirstRound && i+1 < trusted)
			if err == nil && len(read.Entries) > 0 {
				return read, nil
			}
			wasSlow = wasSlow || errors.Is(err, errSlow)
			switch refusal := driver.Refusal(err); {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case refusal == nil:
				sh.sources.noteFailure(addr, time.Since(asked))
			case refusal.Code == api.Code_CODE_NOT_FOUND, refusal.Code == api.Code_CODE_CONFLICT:
				gone, addrs = err, slices.DeleteFunc(addrs, func(other string) bool { return other == addr })
			}
			failure = err
		}
		if now := sh.progress.Load(); now != progress && (wasSlow || errors.Is(failure, errSilent)) {
			began, progress = time.Now(), now
		}
		if err := pause.Wait(ctx); err != nil {
			return nil, err
		}
	}
	if gone != nil {
		return nil, fmt.Errorf("%w: %w", errGap, gone)
	}
	return nil, cmp.Or(failure, errors.New("no node has given the entries"))
}

// readInTurn gives a node all the time that it needs, unless another is next.
func readInTurn(ctx context.Context, j Job, addr string, wanted *api.LogRange, hasNext bool) (*api.LogEntries, error) {
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	if hasNext {
		defer time.AfterFunc(logTurn, func() { leave(errSlow) }).Stop()
	}
	read, err := transfer(ctx, j, addr, logPatience/2, apiconnect.BackupsClient.ReadLog, wanted)
	if err != nil && errors.Is(context.Cause(ctx), errSlow) {
		err = &nodeError{addr, errSlow}
	}
	return read, err
}
