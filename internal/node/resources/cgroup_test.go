package resources

import (
	"testing"
	"testing/fstest"
	"time"
)

const (
	mountsV2 = "24 1 0:22 / /proc rw - proc proc rw\n30 24 0:26 / /sys/fs/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw\n"
	mountsV1 = "31 24 0:27 /docker/abc /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n32 24 0:28 / /sys/fs/cgroup/cpuset ro - cgroup cgroup rw,cpuset\n"
)

// system takes the names of files below /sys/fs/cgroup, each followed by its text.
func system(groups, mounts string, files ...string) fstest.MapFS {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(groups)}, "proc/self/mountinfo": {Data: []byte(mounts)}}
	for i := 0; i < len(files); i += 2 {
		root["sys/fs/cgroup/"+files[i]] = &fstest.MapFile{Data: []byte(files[i+1] + "\n")}
	}
	return root
}

func TestTheLimitsOfControlGroups(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		root  fstest.MapFS
		cores float64
		high  Memory
	}{
		"no groups":     {fstest.MapFS{}, 8, 0},
		"no limits":     {system("0::/\n", mountsV2, "cpu.max", "max 100000", "memory.high", "max"), 8, 0},
		"a container":   {system("0::/\n", mountsV2, "cpu.max", "50000 100000", "memory.high", "1073741824"), 0.5, 1 << 30},
		"a large quota": {system("0::/\n", mountsV2, "cpu.max", "1600000 100000"), 8, 0},
		"a slice above a service": {system("0::/a.slice/k.service\n", mountsV2,
			"a.slice/k.service/cpu.max", "300000 100000", "a.slice/cpu.max", "150000 100000", "b.slice/cpu.max", "1000 100000",
			"a.slice/k.service/memory.high", "600", "a.slice/memory.high", "700"), 1.5, 600},
		"version 1": {system("4:cpuset:/\n3:cpu,cpuacct:/docker/abc\n", mountsV1,
			"cpu,cpuacct/cpu.cfs_quota_us", "100000", "cpu,cpuacct/cpu.cfs_period_us", "100000"), 1, 0},
		"version 1 without a quota": {system("3:cpu,cpuacct:/docker/abc\n", mountsV1,
			"cpu,cpuacct/cpu.cfs_quota_us", "-1", "cpu,cpuacct/cpu.cfs_period_us", "100000"), 8, 0},
		"another's mount": {system("3:cpu,cpuacct:/docker/abcd\n", mountsV1,
			"cpu,cpuacct/cpu.cfs_quota_us", "100000", "cpu,cpuacct/cpu.cfs_period_us", "100000"), 8, 0},
	} {
		if cores, high := (&Cores{Root: c.root}).With(8), memoryHigh(c.root); cores != c.cores || high != c.high {
			t.Errorf("%s: %v cores and %d bytes, want %v and %d", name, cores, high, c.cores, c.high)
		}
	}
}

func TestAProcessThatUsesItsQuotaIsFull(t *testing.T) {
	t.Parallel()
	cores := Cores{Root: system("0::/\n", mountsV2, "cpu.max", "100000 100000")}
	before := CoreTimes{at: time.Now()}
	if share := (CoreTimes{at: before.at.Add(time.Second), own: time.Second}).InUseSince(before, cores.With(2)); share != 1 {
		t.Errorf("%v of it is in use", share)
	}
}

func TestTheLeastLimitIsTheMemory(t *testing.T) {
	t.Parallel()
	const gib = 1 << 30
	for _, c := range [][4]Memory{ // the machine, two limits, and the result
		{64 * gib, 0, 0, 0}, {gib, 0, 0, gib}, {64 * gib, 8 * gib, 6 * gib, 6 * gib}, {64 * gib, 0, 6 * gib, 6 * gib}, {2 * gib, 8 * gib, 0, 2 * gib},
	} {
		if got := memoryWithin(c[0], c[1], c[2]); got != c[3] {
			t.Errorf("%d gives %d", c, got)
		}
	}
}

func FuzzControlGroups(f *testing.F) {
	f.Add("0::/a/../..\n", mountsV2, "1 2")
	f.Add("3:cpu:/docker/abc//x\n", mountsV1, "max")
	f.Fuzz(func(t *testing.T, groups, mounts, limit string) {
		root := system(groups, mounts, "cpu.max", limit, "memory.high", limit)
		if cores := (&Cores{Root: root}).With(8); cores <= 0 || cores > 8 || memoryHigh(root) < 0 {
			t.Errorf("%v cores and %d bytes", cores, memoryHigh(root))
		}
	})
}
