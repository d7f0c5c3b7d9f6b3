package state

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/viewpb"
)

// Both halves of a split begin with all of the rows. Each keeps those of its own slots and those of
// the WholePartition. The others are foreign: no command names them, scans and agendas pass over
// them, and every entry sweeps some out. journal/splits.md says what that means for each view.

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

// Sweep deletes the next foreign rows. Before each goes, uncount takes it out of any row that counts it.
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
	for key, value := range tx.store.Scan(from, to) {
		if rows == sweepRows || size >= sweepBytes {
			next = bytes.Clone(key)
			break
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
