package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Both halves of a split begin with all of the rows. Each keeps those of its own slots and those of
// the WholePartition. The others are foreign: no command names them, and scans and agendas pass over
// them until they are gone (sweep.go, recount.go). journal/design/splits.md says what that means for each view.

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
		tx.noteLoss(keptEntry{tx.head.NowMs - tx.gapMs, tx.lastFormat}, config.RestoredMs)
	}
	if config.LayoutVersion > next.LayoutVersion {
		next.LayoutVersion = config.LayoutVersion
		next.Settings = config.Settings
		next.Recovered = config.Recovered
		tx.noteMissedRetentions(config)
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
	tx.head.SweepFrom, tx.head.SweepBegun = Key{byte(firstSwept)}, false
}

func (tx *Tx) saveConfig(config *viewpb.Config) {
	tx.Save(configKey, config)
	tx.config.Reset()
	tx.Load(configKey, &tx.config)
}

// Sweeping tells whether there may be foreign rows.
func (tx *Tx) Sweeping() bool { return tx.SweepIsDue() || tx.Recounting() }

func (tx *Tx) ownSlots() Slots { return Slots{tx.config.Slot, tx.config.SlotEnd} }

// Overcounts tells whether the partition's counts may include rows outside some slots. They are counts
// of one Recounted table, or else of the tables from the queues' up to last.
func (tx *Tx) Overcounts(last Table, slots Slots) bool {
	if partings[last] == recounted {
		if tx.Recounting() || tx.SweepIsDue() && !tx.head.SweepBegun {
			return true
		}
	} else if tx.SweepIsDue() {
		if at := Key(tx.head.SweepFrom).Table(); firstSwept <= at && at <= last {
			return true
		}
	}
	// All of a single-route namespace lies in any slots that it is asked about.
	return slots != tx.ownSlots() && !api.SingleRoute(tx.Namespace)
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

// ScanWithForeign is Scan for the chore of an Expiring table.
func (tx *Tx) ScanWithForeign(from, to Key, visit func(key Key, value []byte) (more bool)) {
	for key, value := range tx.store.Scan(from, to) {
		if tx.meter.countRow(len(key) + len(value)); !visit(key, value) {
			return
		}
	}
}

// GaveUp tells whether a ScanAcross of the present item has given up, or GiveUp was called.
func (tx *Tx) GaveUp() bool { return tx.meter.passed > YieldWork }

// GiveUp is for a Lone command that has made progress, but found nothing yet. It is then logged again.
func (tx *Tx) GiveUp() { tx.meter.passed = YieldWork + 1 }
