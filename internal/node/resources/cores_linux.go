package resources

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// ReadCoreTimes reads a file of /proc.
func ReadCoreTimes() CoreTimes {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // It fails only for wrong arguments.
	times := CoreTimes{at: time.Now(), own: time.Duration(used.Utime.Nano() + used.Stime.Nano())}
	var allowed unix.CPUSet
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return times
	}
	defer stat.Close()
	if unix.SchedGetaffinity(0, &allowed) == nil {
		times.idle, times.all = sumTicks(stat, &allowed)
	}
	return times
}

// These are columns of a core's line in /proc/stat, which begins with its name. Those after steal are parts of others.
const idleColumn, iowaitColumn, stealColumn = 4, 5, 8

// sumTicks reads only the lines of the cores, which come first. A busy node does it five times a second, and
// package procfs takes five times as long for the whole file. A malformed line gives zeros.
func sumTicks(stat io.Reader, allowed *unix.CPUSet) (idle, all float64) {
	lines := bufio.NewScanner(stat)
	for lines.Scan() {
		line, isCore := bytes.CutPrefix(lines.Bytes(), []byte("cpu"))
		if !isCore {
			break
		}
		if bytes.HasPrefix(line, []byte(" ")) { // It has the sums of all cores.
			continue
		}
		column := 0
		for field := range bytes.FieldsSeq(line) {
			n, err := strconv.ParseUint(string(field), 10, 63)
			if err != nil {
				return 0, 0
			}
			if column == 0 && !allowed.IsSet(int(n)) || column > stealColumn {
				break
			}
			if column > 0 {
				all += float64(n)
			}
			if column == idleColumn || column == iowaitColumn {
				idle += float64(n)
			}
			column++
		}
	}
	return idle, all
}
