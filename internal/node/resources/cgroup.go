package resources

import (
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// cgroupDirs gives the folders of the process's control group for a controller, and of those above it, in the root of a file system.
// automemlimit and Go's runtime both look for them, but tell neither memory.high nor a quota as it is.
func cgroupDirs(root fs.FS, controller string) (dirs []string) {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	mounts, _ := fs.ReadFile(root, "proc/self/mountinfo")
	has := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	for group := range strings.Lines(string(groups)) {
		parts := strings.SplitN(strings.TrimSpace(group), ":", 3) // a number, the controllers of version 1, and the path
		if len(parts) < 3 || parts[1] != "" && !has(parts[1]) {
			continue
		}
		for mount := range strings.Lines(string(mounts)) {
			before, after, _ := strings.Cut(mount, " - ")
			place, kind := strings.Fields(before), strings.Fields(after)
			if len(place) < 5 || len(kind) < 3 || parts[1] == "" && kind[0] != "cgroup2" || parts[1] != "" && (kind[0] != "cgroup" || !has(kind[2])) {
				continue
			}
			below, isBelow := strings.CutPrefix(strings.TrimSuffix(parts[2], "/")+"/", strings.TrimSuffix(place[3], "/")+"/")
			for below = path.Clean(below); isBelow && fs.ValidPath(below); below = path.Dir(below) {
				dirs, isBelow = append(dirs, path.Join(strings.TrimPrefix(place[4], "/"), below)), below != "."
			}
		}
	}
	return dirs
}

// numbersIn gives those that begin a file, as far as they are positive. So "max" and -1 give none.
func numbersIn(root fs.FS, dir, name string) (numbers []int64) {
	text, _ := fs.ReadFile(root, path.Join(dir, name))
	for field := range strings.FieldsSeq(string(text)) {
		n, err := strconv.ParseInt(field, 10, 64)
		if err != nil || n <= 0 {
			break
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// memoryHigh is the least memory from which the kernel throttles the process, or 0.
func memoryHigh(root fs.FS) (least Memory) {
	for _, dir := range cgroupDirs(root, "memory") {
		if high := numbersIn(root, dir, "memory.high"); len(high) == 1 && (least == 0 || Memory(high[0]) < least) {
			least = Memory(high[0])
		}
	}
	return least
}

// coreQuota is the least number of cores that the process's control groups allow, or 0.
func coreQuota(root fs.FS) (least float64) {
	for _, dir := range cgroupDirs(root, "cpu") {
		times := numbersIn(root, dir, "cpu.max")
		if times == nil {
			times = append(numbersIn(root, dir, "cpu.cfs_quota_us"), numbersIn(root, dir, "cpu.cfs_period_us")...)
		}
		if len(times) == 2 {
			if cores := float64(times[0]) / float64(times[1]); least == 0 || cores < least {
				least = cores
			}
		}
	}
	return least
}
