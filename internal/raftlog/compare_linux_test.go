package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	rivalLogs      = 15
	rivalEntrySize = 5000
	rivalPeriod    = 2 * time.Millisecond
	rivalRetained  = 500 // entries
)

// rival prepares a log in dir, and returns its durable append.
type rival func(b *testing.B, dir string) func(index uint64, data []byte) error

func plainFile(recycled bool, flags int) rival {
	return func(b *testing.B, dir string) func(uint64, []byte) error {
		const size = 16 << 20
		file, err := os.OpenFile(dir+"/file", os.O_RDWR|os.O_CREATE|flags, 0o600)
		must(b, err)
		b.Cleanup(func() { file.Close() })
		for offset := 0; recycled && offset < size; offset += fillBytes {
			_, err := file.Write(zeros)
			must(b, err)
		}
		must(b, file.Sync())
		buf := alignedBuffer(wholeBlocks(rivalEntrySize))
		return func(index uint64, data []byte) error {
			offset := int64(index) * int64(len(buf))
			if recycled {
				offset %= size
			}
			copy(buf, data)
			if _, err := file.WriteAt(buf, offset); err != nil || flags&syscall.O_DSYNC != 0 {
				return err
			}
			return syscall.Fdatasync(int(file.Fd()))
		}
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func pebbleLog(b *testing.B, dir string) func(uint64, []byte) error {
	db, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatNewest, Logger: quiet{pebble.DefaultLogger}})
	must(b, err)
	b.Cleanup(func() { db.Close() })
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
	return func(index uint64, data []byte) error {
		batch := db.NewBatch()
		defer batch.Close()
		_ = batch.Set(key(index), data, nil)
		if index%rivalRetained == 0 {
			_ = batch.DeleteRange(key(0), key(index-rivalRetained+1), nil)
		}
		return batch.Commit(pebble.Sync)
	}
}

func thisLog(b *testing.B, dir string) func(uint64, []byte) error {
	l, err := Open(vfs.Default, dir, Options{})
	must(b, err)
	b.Cleanup(func() { l.Close() })
	return func(index uint64, data []byte) error {
		l.Stage(nil, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}})
		if index%rivalRetained == 0 {
			l.Truncate(index - rivalRetained)
		}
		return flush(l)
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkRivals paces many logs on one disk. Run it with -benchtime=2000x.
func BenchmarkRivals(b *testing.B) {
	for _, r := range []struct {
		name string
		open rival
	}{
		{"pacing-only", func(*testing.B, string) func(uint64, []byte) error { return func(uint64, []byte) error { return nil } }},
		{"pebble", pebbleLog},
		{"growing", plainFile(false, 0)},
		{"recycled", plainFile(true, 0)},
		{"direct", plainFile(true, syscall.O_DIRECT)},
		{"direct-dsync", plainFile(true, syscall.O_DIRECT|syscall.O_DSYNC)},
		{"raftlog", thisLog},
	} {
		b.Run(r.name, func(b *testing.B) { race(b, r.open) })
	}
}

func race(b *testing.B, open rival) {
	data := make([]byte, rivalEntrySize)
	_, _ = rand.Read(data)
	var logs []func(uint64, []byte) error
	for n := range rivalLogs {
		// Each log gets a different head start, so that they do not all change files at once.
		write, lead := open(b, b.TempDir()), uint64(n*37)
		for i := range lead {
			must(b, write(i+1, data))
		}
		logs = append(logs, func(index uint64, data []byte) error { return write(lead+index, data) })
	}
	took := make([]time.Duration, rivalLogs*b.N)
	b.ResetTimer()
	cpu, start := cpuTime(), time.Now()
	var wg sync.WaitGroup
	for n, write := range logs {
		wg.Go(func() {
			for i := range b.N {
				time.Sleep(time.Until(start.Add(time.Duration(i*rivalLogs+n) * rivalPeriod / rivalLogs)))
				began := time.Now()
				if err := write(uint64(i+1), data); err != nil {
					b.Error(err)
					return
				}
				took[i*rivalLogs+n] = time.Since(began)
			}
		})
	}
	wg.Wait()
	b.StopTimer()
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(len(took)), "cpu-µs")
	early, late := slices.Sorted(slices.Values(took[:len(took)/2])), slices.Sorted(slices.Values(took[len(took)/2:]))
	b.ReportMetric(float64(early[len(early)*99/100].Microseconds()), "early-p99-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "late-p99-µs")
	slices.Sort(took)
	for name, rank := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p999-µs": 999} {
		b.ReportMetric(float64(took[len(took)*rank/1000].Microseconds()), name)
	}
}
