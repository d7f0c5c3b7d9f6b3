package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALogIsRefusedIfTheHeaderOfItsLastWriteHasRotted(t *testing.T) {
	n, mem := busyNode(t)
	n.groups[0].log.Seal(true)
	beats(t, 1, n.groups[:2]...)
	spans := n.shared.disk.layout.spans
	last := spans[len(spans)-1]
	fs := crash(mem)
	spoil(t, n.shared, fs, last.File, lastRecord(t, n.shared.disk, last)+10)
	n.wantRefused(t, fs, 0, 1)

	at, fs := n.shared.disk.layout.summary, crash(mem)
	spoil(t, n.shared, fs, at.Head.File, at.End-blockSize+10)
	n.wantRefused(t, fs) // A seal has nothing to lose.
}

// lastRecord is the offset of a span's last that has entries.
func lastRecord(t *testing.T, d *disk, s span) (offset int64) {
	buf, err := d.readFile(segmentName(s.File), s.Start, s.End)
	must(t, err)
	for at := 0; at < len(buf); at += blockSize {
		if h, ok := decodeHeader(buf[at:], d.layout.Salt); ok && h.Count > 0 {
			offset = s.Start + int64(at)
		}
	}
	return offset
}

func TestASealedLogNeverDropsARottedWriteSilently(t *testing.T) {
	for writes := 1; writes < 20; writes++ {
		for _, within := range []int64{10, int64(headerSize) + 10} {
			mem := vfs.NewCrashableMem()
			n := newNode(t, mem, 1)
			g := n.groups[0]
			g.log.Seal(true)
			beats(t, writes, g)
			d, fs := g.log.disk, crash(mem)
			last := d.layout.spans[len(d.layout.spans)-1]
			flipIn(t, fs, d.path(segmentName(last.File)), lastRecord(t, d, last)+within)
			if _, err := Open(fs, g.dir(), tiny); !errors.Is(err, ErrDamaged) {
				t.Fatalf("after %d writes, a flip at byte %d of the last gave %v", writes, within, err)
			}
			n.restart(t, crash(mem))
		}
	}
}

func TestSealsDoNotBreakUpSpans(t *testing.T) {
	l, err := Open(vfs.NewMem(), "log", Options{})
	must(t, err)
	l.Seal(true)
	var m model
	for range 200 {
		appendOne(&m, l)
		must(t, flush(l))
	}
	if spans, bytes := len(l.disk.layout.spans), l.disk.bytesAfter(0); spans > 20 || bytes < 380*blockSize {
		t.Fatalf("200 writes and their seals count as %d bytes in %d spans", bytes, spans)
	}
	m.writes = 400
	l.Shed(200, 0)
	must(t, m.compare(l))
}

// Nobody has told such a Log yet whether it is a lone voter's.
func TestWhatASalvageOrACloseFilesIsSealed(t *testing.T) {
	for name, file := range map[string]func() (*group, *vfs.MemFS){
		"a salvage": func() (*group, *vfs.MemFS) {
			n, fs := crashWithOldDamage(t, 10)
			n = n.on(fs)
			must(t, n.open(n.groups[0]))
			return n.groups[0], fs
		},
		"a close before the first write": func() (*group, *vfs.MemFS) {
			n, mem := busyNode(t)
			fs := crash(mem)
			g := n.groups[0]
			var err error
			g.log, err = n.on(fs).shared.Open(fs, g.dir(), g.name, tiny)
			must(t, err)
			must(t, g.log.leave())
			return g, fs
		},
	} {
		g, mem := file()
		d, fs := g.log.disk, crash(mem)
		last := d.layout.spans[len(d.layout.spans)-1]
		flipIn(t, fs, d.path(segmentName(last.File)), lastRecord(t, d, last)+10)
		if _, err := openOwn(fs, g.dir(), tiny); !errors.Is(err, ErrDamaged) {
			t.Errorf("after %s, a flip in the last entries gave %v", name, err)
		}
	}
}
