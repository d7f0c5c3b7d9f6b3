package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Both halves of a split begin with all of the rows. Each keeps those of its own slots and those of
// the WholePartition. The others are foreign: no command names them, scans and agendas pass over
// them, and every entry sweeps some out. journal/design/splits.md says what that means for each view.

// An entry's share of a sweep ends after it has looked at this many rows or bytes.
const (
	sweepRows  = 512
	sweepBytes = 1 << 20
)

// A sweep begins with the queues, whose counts include foreign jobs until it has passed, and wraps around.
const (
	firstSwept = QueueTables
	endOfViews = Table(0xFF)
)

// Configure takes what the directory says. Only a partition's first Config gives it slots. After
// that it can give some up, or find that it is the half which they went to.
func (tx *Tx) Configure(config *viewpb.Config) {
	next := proto.CloneOf(&tx.config)
	if next.LayoutVersion == 0 {
		next = config
	} else if ceded := next.Ceded; ceded != nil && ceded.Partition == config.Partition {
		next.Partition = ceded.Partition
		next.Slot = ceded.Slot
		next.SlotEnd = ceded.SlotEnd
		next.Ceded = nil
	}
	if config.ClusterId != next.ClusterId {
		// The old cluster went on after its backup, and others may hold the versions and fencing tokens
		// that it gave out. The counter never passes the time in microseconds (see Leap), so this is above them all.
		// Log time would not do, since it may still be catching up.
		next.ClusterId = config.ClusterId
		tx.head.Counter = max(tx.head.Counter, uint64(config.RestoredMs)*1000)
		tx.noteLoss(config.RestoredMs)
	}
	if config.LayoutVersion > next.LayoutVersion {
		next.LayoutVersion = config.LayoutVersion
		next.Settings = config.Settings
		next.Recovered = config.Recovered
	}
	tx.saveConfig(next)
}

// Cede gives up the upper slots. The state is then that with which both halves begin.
func (tx *Tx) Cede(split *viewpb.Split) {
	next := proto.CloneOf(&tx.config)
	next.SlotEnd, next.Ceded = split.Slot, split
	others := slices.DeleteFunc(next.Splits, func(s *viewpb.SplitPoint) bool { return s.Partition == next.Partition })
	next.Splits = append(others, &viewpb.SplitPoint{Partition: next.Partition, Term: tx.Term(), Number: tx.Last() + 1})
	tx.saveConfig(next)
	tx.head.SweepFrom = Key{byte(firstSwept)}
}

func (tx *Tx) saveConfig(config *viewpb.Config) {
	tx.Save(configKey, config)
	tx.config.Reset()
	tx.Load(configKey, &tx.config)
}

// Sweeping tells whether there may be foreign rows.
func (tx *Tx) Sweeping() bool { return len(tx.head.SweepFrom) > 0 }

// Overcounts tells whether the partition's counts may include rows outside some slots. They are counts
// of the tables from the queues' up to last.
func (tx *Tx) Overcounts(last Table, slots Slots) bool {
	if tx.Sweeping() {
		if at := Key(tx.head.SweepFrom).Table(); firstSwept <= at && at <= last {
			return true
		}
	}
	// All of a single-route namespace lies in any slots that it is asked about.
	return slots != Slots{tx.config.Slot, tx.config.SlotEnd} && !api.SingleRoute(tx.Namespace)
}

func (tx *Tx) foreign(row Key) bool {
	return tx.Sweeping() && row.Slot() != WholePartition && !tx.Owns(row.Slot())
}

// ScanAcross is Scan for a range with rows of several slots. After a split, any number of them may be foreign, so it gives up
// once the present item has stepped over YieldWork of those. It then returns the key of the foreign row that it has
// come to, and the caller must note that, so that a later entry goes on from there. Otherwise it returns nil.
func (tx *Tx) ScanAcross(from, to Key, visit func(key Key, value []byte) (more bool)) (gaveUpAt Key) {
	for key, value := range tx.store.Scan(from, to) {
		tx.meter.countRow(len(key) + len(value))
		if !tx.foreign(key) {
			if !visit(key, value) {
				break
			}
			continue
		}
		tx.meter.passed += api.RowWorkBytes + len(key) + len(value)
		if tx.GaveUp() {
			return bytes.Clone(key)
		}
	}
	return nil
}

// GaveUp tells whether a ScanAcross of the present item has given up, or GiveUp was called.
func (tx *Tx) GaveUp() bool { return tx.meter.passed > YieldWork }

// GiveUp is for a Lone command that has made progress, but found nothing yet. It is then logged again.
func (tx *Tx) GiveUp() { tx.meter.passed = YieldWork + 1 }

// Sweep deletes the next foreign rows. Before each goes, uncount takes it out of any row that counts it.
//
// Entries can add rows in front of it, as at the end of a stream, and faster than its share would take it. So it
// goes on beyond that share while it meets no foreign row, for as much work as the entry has done.
func (tx *Tx) Sweep(uncount func(tx *Tx, row Key)) {
	if !tx.Sweeping() {
		return
	}
	from := Key(tx.head.SweepFrom)
	to := Key{byte(endOfViews)}
	next := Key{byte(Meta)}
	if from.Table() < firstSwept {
		to, next = Key{byte(firstSwept)}, nil
	}
	var doomed []Key
	var rows, size int
	extra, _ := tx.EntryWork()
	extra = min(extra, MaxItemWork/2)
	tx.Enter("")
	for key, value := range tx.store.Scan(from, to) {
		if rows >= sweepRows || size >= sweepBytes {
			if extra <= 0 || tx.foreign(key) {
				next = bytes.Clone(key)
				break
			}
			extra -= api.RowWorkBytes + len(key) + len(value)
		}
		rows++
		size += len(value)
		tx.meter.countRow(len(key) + len(value))
		if tx.foreign(key) {
			doomed = append(doomed, bytes.Clone(key))
		}
	}
	for _, row := range doomed {
		tx.Enter("")
		uncount(tx, row)
		tx.Delete(row)
	}
	tx.head.SweepFrom = next
}
