package raftlog

// windowBytes is how much of a segment is held while it is searched, unless one Write is larger. All of a node's logs open at once.
const windowBytes = 256 << 10

// window reads segments piece by piece, into the same memory.
type window struct {
	folder
	buf []byte
}

// read gives up to size bytes, which are good until the next call.
func (w *window) read(file uint64, offset, size int64) (_ []byte, err error) {
	w.buf, err = w.readInto(w.buf, segmentName(file), offset, offset+size)
	return w.buf, err
}

// applyHead applies the Writes that follow l's end in its head segment. It returns the bytes of the last.
func (w *window) applyHead(l *layout) (last []byte, _ error) {
	for size := int64(windowBytes); l.Head.File != 0; {
		buf, err := w.read(l.Head.File, l.End, size)
		if err != nil {
			return nil, err
		}
		write, rest := l.applyWrites(buf)
		if write != nil {
			last = append(last[:0], write...)
		}
		wanted := l.leastSize(rest)
		if int64(len(buf)) < size || wanted <= int64(len(rest)) {
			break
		}
		if size = windowBytes; wanted > size {
			size = 2 * wanted // so that a long Write is not read anew for each of its records
		}
	}
	return last, nil
}

// leastSize is how many bytes it takes, as far as the headers in buf tell, to see whether the next Write is whole.
func (l *layout) leastSize(buf []byte) (size int64) {
	for size < int64(len(buf)) {
		h, ok := decodeHeader(buf[size:], l.Salt)
		if !ok || h.Write != l.Writes+1 {
			return size
		}
		if size += h.size(); h.Final {
			return size
		}
	}
	return size + blockSize
}

// applyNext moves l on to a segment and applies its Writes, if that begins with the next. It returns the bytes of the last.
func (w *window) applyNext(l *layout, next segment) (last []byte, err error) {
	before := l.summary
	l.Spare = next
	l.roll()
	if last, err = w.applyHead(l); l.Writes == before.Writes {
		l.summary = before
	}
	return last, err
}

// newestWrite returns the highest number in any intact header of a segment from an offset on. File 0 has none.
func (w *window) newestWrite(file uint64, offset int64, salt uint32) (newest uint64, _ error) {
	for more := file != 0; more; offset += windowBytes {
		buf, err := w.read(file, offset, windowBytes)
		if err != nil {
			return 0, err
		}
		newest, more = max(newest, newestWrite(buf, salt)), len(buf) == windowBytes
	}
	return newest, nil
}
