package resources

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// Memory is the bytes that a node's process may take. Every budget of the node is a share of it.
// Zero means that nothing limits the process, and the budgets are then those of StandardMemory.
type Memory int64

const (
	// StandardMemory is the memory for which budgets are stated. Together they are about three quarters of it: see internal/core/BUDGETS.md.
	StandardMemory Memory = 4 << 30
	// MinMemory still leaves each budget room for the largest command.
	MinMemory Memory = 512 << 20
	// replicaBytes is what a replica takes whatever it stores: its goroutines, its views' tables and Pebble's buffers.
	replicaBytes = 800 << 10
	// bytesPerReplica is the memory that a node needs for each, so that half of each budget is left. The directory's replica comes on top.
	bytesPerReplica = 2 << 20
	// mostTaken is the share of a budget that replicas take at most, on a node that has more of them than it should.
	mostTaken = 0.75
	// spareMemory is for ScaleSpare.
	spareMemory Memory = 1 << 30
	// maxMemory keeps Scale from overflowing.
	maxMemory Memory = 1 << 50
)

// DetectMemory is the limit of the process's container, or where the kernel begins to throttle that. Without one it is zero, unless the machine has less than StandardMemory.
// A larger machine is often shared, so a node does not take more of it unasked.
func DetectMemory() Memory {
	machine, _ := memlimit.FromSystem() // 0 if it is not known
	limit, _ := memlimit.FromCgroup()   // likewise
	return memoryWithin(Memory(machine), Memory(min(limit, math.MaxInt64)), memoryHigh(os.DirFS("/")))
}

// memoryWithin is given limits that are 0 if there is none.
func memoryWithin(machine Memory, limits ...Memory) Memory {
	if limits = slices.DeleteFunc(limits, func(m Memory) bool { return m == 0 || m > machine }); len(limits) > 0 {
		return slices.Min(limits)
	}
	if machine < StandardMemory {
		return machine
	}
	return 0
}

// Scale turns a budget for StandardMemory into one for m.
func (m Memory) Scale(bytes int) int {
	if m == 0 {
		return bytes
	}
	return int(Memory(bytes) * (max(m, MinMemory) >> 20) / (StandardMemory >> 20))
}

// ScaleSpare is for a budget that a node of MinMemory cannot spare. One with spareMemory more has all of it.
func (m Memory) ScaleSpare(bytes int) int {
	if m == 0 {
		return bytes
	}
	return int(Memory(bytes) * min(max(m-MinMemory, 0), spareMemory) / spareMemory)
}

// MostReplicas is how many the node can host, or 0 if nothing limits it.
func (m Memory) MostReplicas() int {
	if m == 0 {
		return 0
	}
	return int(max(m, MinMemory)/bytesPerReplica) + 1
}

// LeftBy is the share of each budget that so many replicas leave, since what they take comes out of those.
func (m Memory) LeftBy(replicas int) float64 {
	if m == 0 {
		return 1
	}
	return 1 - min(float64(replicas)*replicaBytes/float64(max(m, MinMemory)/6*5), mostTaken)
}

// Set reads a flag's value, such as 2GiB, or 2Gi as Kubernetes writes it.
func (m *Memory) Set(text string) error {
	return setSize(m, text, MinMemory, maxMemory)
}

func setSize[Size ~int64](size *Size, text string, least, most Size) error {
	bytes, err := humanize.ParseBytes(text)
	// The library would take 1,5GiB for 15.
	if err != nil || strings.Contains(text, ",") || bytes < uint64(least) || bytes > uint64(most) {
		return fmt.Errorf("it must be a size from %v to %v, such as 8GiB or 1.5GiB", least, most)
	}
	*size = Size(bytes)
	return nil
}

func (m Memory) String() string {
	if m == 0 {
		return ""
	}
	return humanize.IBytes(uint64(m))
}

// Type is for a flag's help.
func (Memory) Type() string { return "size" }
