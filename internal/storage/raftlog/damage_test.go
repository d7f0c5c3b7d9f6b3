package raftlog

import (
	"errors"
	"hash/crc32"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sample is a closed log that has recycled its segments, and whose manifest is
// several Writes behind.
type sample struct {
	fs           *vfs.MemFS
	layout       layout
	before, last model // without and with the last Write
}

func newSample(t testing.TB) (s sample) {
	s.fs = vfs.NewCrashableMem()
	l := open(t, s.fs, tiny)
	s.last.vote(l)
	for i := range uint64(61) {
		s.before = s.last
		s.last.append(l, i+1, 100)
		if i == 40 {
			s.last.truncate(l, 35)
		}
		must(t, flush(l))
		s.last.writes++
	}
	must(t, l.Close())
	s.layout = l.disk.layout
	return s
}

// edit returns a copy of the disk with one file changed, or removed if change returns nil.
func (s sample) edit(t testing.TB, name string, change func([]byte) []byte) vfs.FS {
	f := folder{s.fs.CrashClone(vfs.CrashCloneCfg{}), testDir}
	data, err := f.readFile(name, 0, toEnd)
	must(t, err)
	must(t, f.fs.Remove(f.path(name)))
	data = change(data)
	if data != nil {
		file, err := f.fs.Create(f.path(name), writeCategory)
		must(t, err)
		_, err = file.Write(data)
		must(t, syncAndClose(file, err))
	}
	return f.fs
}

func flip(offset int64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 1 << (offset % 8)
		return data
	}
}

func wantDamaged(t *testing.T, fs vfs.FS, what string) {
	t.Helper()
	// The second attempt shows that the first did not tidy the evidence away.
	for range 2 {
		if _, err := Open(fs, testDir, tiny); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with %s, Open gave %v", what, err)
		}
	}
}

func TestFlippedBitIsDamageUnlessInTheLastWrite(t *testing.T) {
	s := newSample(t)
	for _, sp := range s.layout.spans {
		for start := sp.Start; start < sp.End; start += blockSize {
			isLast := sp.File == s.layout.Head.File && start+blockSize == s.layout.End
			for offset := start; offset < start+int64(headerSize)+100; offset += 7 {
				fs := s.edit(t, segmentName(sp.File), flip(offset))
				if isLast {
					must(t, s.before.compare(open(t, fs, tiny)))
				} else {
					wantDamaged(t, fs, "a flipped bit in "+segmentName(sp.File))
				}
			}
		}
	}
	for offset := range int64(len(s.layout.encode())) {
		wantDamaged(t, s.edit(t, manifestName, flip(offset)), "a flipped bit in the manifest")
	}
}

func TestLostFileIsDamage(t *testing.T) {
	s := newSample(t)
	names := []string{manifestName}
	for file := range s.layout.needs() {
		names = append(names, segmentName(file))
	}
	for _, name := range names {
		wantDamaged(t, s.edit(t, name, func([]byte) []byte { return nil }), name+" removed")
		wantDamaged(t, s.edit(t, name, func(data []byte) []byte { return data[:0] }), name+" emptied")
		wantDamaged(t, s.edit(t, name, func(data []byte) []byte { return data[:len(data)-1] }), name+" cut")
		if name != segmentName(s.layout.Spare.File) {
			wantDamaged(t, s.edit(t, name, func(data []byte) []byte { return make([]byte, len(data)) }), name+" zeroed")
		}
	}
}

// A disk that drops a write leaves an intact record from the file's earlier life.
func TestStaleRecordInTheMiddleIsDamage(t *testing.T) {
	s := newSample(t)
	stale, err := folder{s.fs, testDir}.readFile(segmentName(s.layout.Spare.File), 0, blockSize)
	must(t, err)
	if _, _, ok := decodeRecord(stale, s.layout.Salt); !ok {
		t.Fatal("the spare segment is not a recycled one")
	}
	for offset := int64(0); offset < s.layout.End-blockSize; offset += blockSize {
		wantDamaged(t, s.edit(t, segmentName(s.layout.Head.File), func(data []byte) []byte {
			copy(data[offset:], stale)
			return data
		}), "a stale record")
	}
}

// Two attempts at one Write, each torn, must not add up to a whole one.
func TestHalvesOfTwoTornWritesDoNotJoin(t *testing.T) {
	s := newSample(t)
	head := segmentName(s.layout.Head.File)
	attempt := func(size int) []byte {
		m, fs := s.last, s.fs.CrashClone(vfs.CrashCloneCfg{})
		l := open(t, fs, tiny)
		for range 2 {
			m.vote(l) // a new term starts a new record
			m.append(l, m.last()+1, size)
		}
		must(t, flush(l))
		records, err := folder{fs, testDir}.readFile(head, s.layout.End, toEnd)
		must(t, err)
		return records
	}
	must(t, s.last.compare(open(t, s.edit(t, head, func(data []byte) []byte {
		copy(data[s.layout.End:], attempt(10))
		copy(data[s.layout.End:], attempt(20)[:blockSize])
		return data
	}), tiny)))
}

// Users choose the bytes in entries, and those outlive their record in a recycled file.
func TestHeaderWithoutTheSaltIsIgnored(t *testing.T) {
	s := newSample(t)
	forge := func(salt uint32) vfs.FS {
		return s.edit(t, segmentName(s.layout.Spare.File), func(data []byte) []byte {
			encodeRecord(data[blockSize:][:blockSize], salt, &header{Write: math.MaxUint64}, nil)
			return data
		})
	}
	must(t, s.last.compare(open(t, forge(s.layout.Salt+1), tiny)))
	wantDamaged(t, forge(s.layout.Salt), "a trace of a later write")
}

func TestDamageAfterOpenIsFoundByEntries(t *testing.T) {
	s := newSample(t)
	l, oldest := open(t, s.fs, tiny), s.layout.spans[0]
	data, err := s.fs.UnsafeGetFileDataBuffer(l.disk.path(segmentName(oldest.File)))
	must(t, err)
	flip(oldest.End - blockSize + int64(headerSize) + 50)(data)
	if err := s.last.compare(l); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading gave %v", err)
	}
}

// A replica would wipe a damaged log, and this one is merely newer.
func TestUnknownVersionIsNotDamage(t *testing.T) {
	_, err := Open(newSample(t).edit(t, manifestName, func(data []byte) []byte {
		byteOrder.PutUint32(data[sumSize:], 200)
		byteOrder.PutUint32(data, crc32.Checksum(data[sumSize:], castagnoli))
		return data
	}), testDir, tiny)
	if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 200") {
		t.Fatalf("Open gave %v", err)
	}
}

// Whatever is scribbled on one file, Open either reports damage or finds a true
// state. It loses a Write only if the scribble leaves no trace of a later one.
func FuzzOpen(f *testing.F) {
	s := newSample(f)
	names := []string{manifestName, segmentName(s.layout.Head.File), segmentName(s.layout.Spare.File), segmentName(s.layout.oldestFile())}
	for i := range names {
		f.Add(uint8(i), uint16(s.layout.End-blockSize), []byte("scribble"))
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, scribble []byte) {
		l, err := Open(s.edit(t, names[int(file)%len(names)], func(data []byte) []byte {
			copy(data[int(offset)%len(data):], scribble[:min(len(scribble), blockSize/2)])
			return data
		}), testDir, tiny)
		if errors.Is(err, ErrDamaged) {
			return
		}
		must(t, err)
		if s.last.compare(l) != nil {
			must(t, s.before.compare(l))
		}
	})
}

// The input gets right checksums, so that the fuzzer reaches what lies behind them.
func FuzzDecode(f *testing.F) {
	s := newSample(f)
	record, err := folder{s.fs, testDir}.readFile(segmentName(s.layout.Head.File), 0, 300)
	must(f, err)
	f.Add(record)
	f.Add(s.layout.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		buf := append(data[:len(data):len(data)], make([]byte, blockSize)...)
		if len(data) >= sumSize {
			byteOrder.PutUint32(buf, crc32.Checksum(data[sumSize:], castagnoli))
			if l, err := decodeLayout(buf[:len(data)]); err == nil && len(l.encode()) != len(data) {
				t.Fatal("a manifest changed its length on being read and written")
			}
		}
		byteOrder.PutUint32(buf, crc32.Checksum(buf[sumSize:headerSize], castagnoli))
		h, body, _ := decodeRecord(buf, 0)
		if entries, ok := decodeEntries(nil, h, body); ok && body != nil {
			again := make([]byte, h.size())
			encodeRecord(again, 0, &h, entries)
			if string(again[headerSize:][:h.BodySize]) != string(body) {
				t.Fatal("a body changed on being read and written")
			}
		}
	})
}
