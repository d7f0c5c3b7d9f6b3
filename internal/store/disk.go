package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const (
	format = pebble.FormatValueSeparation

	// maxOverlap is how deep flushed files may pile up before a flush waits for compactions.
	// Each one slows down every read from disk.
	maxOverlap = 24

	flushMarker  = "flushes"
	stagedPrefix = "staged-"
)

// stampKey's row is written by every flush: the number of flushes so far, and the digest.
var stampKey = []byte{ownTable, 's', 0xFF, 0xFF}

// disk is the Pebble database under a Store.
type disk struct {
	fs      vfs.FS
	dir     string
	opts    *pebble.Options
	guard   *guard
	db      *pebble.DB
	flushes uint64
}

func env(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return def
}

func pebbleOptions(fs vfs.FS, g *guard, cache *pebble.Cache) *pebble.Options {
	o := &pebble.Options{
		FS:                        fs,
		FormatMajorVersion:        format,
		DisableWAL:                true,
		MemTableSize:              32 << 10,
		Cache:                     cache,
		CacheSize:                 defaultBlockCacheBytes,
		L0CompactionThreshold:     env("L0", 8),
		L0CompactionFileThreshold: env("L0F", 500),
		L0StopWritesThreshold:     1000,
		LBaseMaxBytes:             int64(env("LBASE", 64)) << 20,
		Logger:                    g,
		EventListener: &pebble.EventListener{
			BackgroundError: g.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { g.fail(info.Details) },
		},
	}
	o.TargetFileSizes[0] = int64(env("TFS", 4)) << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(env("BLOOM", 10))
	o.Levels[0].BlockSize = env("BLOCK", 4096)
	o.Levels[0].IndexBlockSize = env("INDEX", 256<<10)
	o.Levels[0].Compression = func() *sstable.CompressionProfile {
		return []*sstable.CompressionProfile{sstable.NoCompression, sstable.SnappyCompression, sstable.MinLZCompression}[env("COMP", 2)]
	}
	o.Experimental.CompactionScheduler = g
	o.FlushSplitBytes = int64(env("SPLIT", 8)) << 20
	o.Experimental.LevelMultiplier = env("MULT", 10)
	o.Experimental.FileCacheShards = 1
	o.Experimental.ReadSamplingMultiplier = -1
	if env("SPAN", 1) == 1 {
		o.Experimental.SpanPolicyFunc = func(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
			if key[0] != ownTable {
				end = tableStart(int(key[0]) + 1)
			}
			return pebble.SpanPolicy{}, end, nil
		}
	}
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: env("SEP", 2048) > 0, MinimumSize: max(1, env("SEP", 2048)), MaxBlobReferenceDepth: env("DEPTH", 100), RewriteMinimumAge: 5 * 60e9, TargetGarbageRatio: 0.3}
	}
	o.EnsureDefaults()
	return o
}

func openDisk(fs vfs.FS, dir string, opts Options) (_ *disk, digest uint64, err error) {
	g := newGuard(cmp.Or(opts.Logger, slog.New(slog.DiscardHandler)))
	d := &disk{fs: g.fence(fs), dir: dir, guard: g}
	d.opts = pebbleOptions(d.fs, g, opts.BlockCache)
	if d.db, err = pebble.Open(dir, d.opts); err != nil {
		return nil, 0, err
	}
	if digest, err = d.readStamp(); err != nil {
		return nil, 0, errors.Join(err, d.close())
	}
	return d, digest, nil
}

func (d *disk) readStamp() (digest uint64, err error) {
	stamp, closer, err := d.db.Get(stampKey)
	if err == nil {
		d.flushes, digest = binary.BigEndian.Uint64(stamp), binary.BigEndian.Uint64(stamp[8:])
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return 0, err
	}
	marked, err := atomicfs.ReadMarker(d.fs, d.dir, flushMarker)
	if n, _ := strconv.ParseUint(marked, 10, 64); n > d.flushes {
		return 0, fmt.Errorf("%w: it holds %d flushes of %d", errDamaged, d.flushes, n)
	}
	return digest, err
}

func (d *disk) mark(dir string) error {
	marker, _, err := atomicfs.LocateMarker(d.fs, dir, flushMarker)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(strconv.FormatUint(d.flushes, 10)), marker.Close())
}

type batchWriter struct{ *pebble.Batch }

func (b batchWriter) Set(k, v []byte) error { return b.Batch.Set(k, v, nil) }
func (b batchWriter) Delete(k []byte) error { return b.Batch.Delete(k, nil) }

func (d *disk) write(layers []*layer, digest uint64) error {
	for d.db.Metrics().Levels[0].Sublevels > 1000 && d.guard.awaitCompaction() {
	}
	d.flushes++
	stamp := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.flushes), digest)
	if env("BATCH", 0) == 1 {
		size := 0
		for _, l := range layers {
			l.rows.Scan(func(k string, c change) bool { size += len(k) + len(c.value) + 8; return true })
			size += len(l.dead) * 64
		}
		b := batchWriter{d.db.NewBatchWithSize(size + 1024)}
		for _, l := range layers {
			if err := l.writeTo(b); err != nil {
				return err
			}
		}
		return errors.Join(b.Set(stampKey, stamp), b.Commit(pebble.NoSync), d.db.Flush(), b.Close(), d.mark(d.dir))
	}
	fills := []func(rowWriter) error{func(w rowWriter) error { return w.Set(stampKey, stamp) }}
	for _, l := range layers {
		fills = append(fills, l.writeTo)
	}
	paths := make([]string, len(fills))
	for i, fill := range fills {
		paths[i] = d.fs.PathJoin(d.dir, stagedPrefix+strconv.Itoa(i))
		if err := d.stage(paths[i], fill); err != nil {
			return err
		}
	}
	if err := d.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	return d.mark(d.dir)
}

func (d *disk) stage(path string, fill func(rowWriter) error) error {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: d.opts.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.opts.MakeWriterOptions(0, d.db.TableFormat()))
	return errors.Join(fill(w), w.Close())
}

func (d *disk) checkpoint(dir string) error {
	if err := d.db.Checkpoint(dir); err != nil {
		return err
	}
	return d.mark(dir)
}

func (d *disk) close() error { return d.db.Close() }
