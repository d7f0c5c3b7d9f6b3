package workflow

import (
	"errors"
	"slices"

	"keelson.dev/keelson/api"
)

// A runObject's row is an encoded pb.Run, byte for byte as the generated code writes it. The numbers here are those of rows.proto.
// The generated code would look at a hundred fields to find the dozen that are set, and allocate each nested message.

// These are the most that the numbers, tags and lengths of a runObject, of its openStep and of a tape's chunks take in a row.
const (
	maxHeaderBytes = 240
	maxStepBytes   = 136
	maxChunksBytes = 34
	lateFlagBytes  = 3
)

// SizeVT is no less than the size of the row.
func (v *runObject) SizeVT() int {
	size := maxHeaderBytes + len(v.workflow) + len(v.fairnessKey) + len(v.incarnation) + len(v.inputDigest) + len(v.ticket) + len(v.result) +
		v.input.size() + v.history.size() + v.signalKeys.size() + len(v.rare)
	if v.has(hasPlainStep) {
		size += maxStepBytes + len(v.step.name) + len(v.step.signal) + len(v.step.lastError)
	}
	if v.has(holderOpensCalls) { // The size counts as work, so that of a row of format 9 must stay what it was.
		size += lateFlagBytes
	}
	return size
}

func (t *tape) size() int {
	if t.chunks != (chunkRange{}) {
		return maxChunksBytes + len(t.tail)
	}
	return len(t.tail)
}

func (v *runObject) MarshalToSizedBufferVT(data []byte) (int, error) {
	w := fieldWriter{data: data[:0], others: fieldReader{rest: v.rare}}
	w.others.next(&w.other)
	w.text(1, v.workflow)
	w.bytes(2, v.incarnation)
	w.number(3, uint64(v.createdAtMs))
	v.input.write(&w, 4)
	v.history.write(&w, 5)
	w.number(6, uint64(v.steps))
	w.number(7, uint64(v.next))
	if v.has(hasPlainStep) {
		v.writeStep(&w)
	}
	w.number(9, v.news)
	w.flag(10, v.has(isWanted))
	w.number(11, v.lease)
	w.number(12, v.epoch)
	w.bytes(13, v.ticket)
	w.number(14, uint64(v.scheduledMs))
	w.flag(15, v.has(hasBegun))
	v.signalKeys.write(&w, 16)
	w.text(23, v.fairnessKey)
	if v.has(hasPlainEnding) {
		ending := w.begin(30)
		w.number(1, uint64(v.status))
		w.bytes(2, v.result)
		w.end(ending)
	}
	w.number(31, uint64(v.endedAtMs))
	w.number(32, uint64(v.expiresAtMs))
	w.number(38, uint64(v.keptSinceMs))
	w.bytes(52, v.inputDigest)
	w.number(71, uint64(v.version))
	w.number(74, uint64(v.newestVersion))
	w.flag(90, v.has(isFromBacklog))
	w.number(110, v.lossSeen)
	w.number(143, uint64(v.holderVersion))
	w.flag(205, v.has(hasNamedOrigins))
	w.flag(440, v.has(holderOpensCalls))
	w.copyOthersBefore(noField)
	return len(w.data), nil
}

func (t *tape) write(w *fieldWriter, number uint64) {
	message := w.begin(number)
	w.bytes(1, t.tail)
	w.number(2, t.chunks.number)
	w.number(3, uint64(t.chunks.first))
	w.number(4, uint64(t.chunks.end))
	w.number(5, t.chunks.bytes)
	w.end(message)
}

func (v *runObject) writeStep(w *fieldWriter) {
	s := &v.step
	open := w.begin(8)
	step := w.begin(1)
	place := w.begin(1)
	w.number(2, uint64(s.number))
	w.end(place)
	w.text(2, s.name)
	w.number(3, uint64(s.kind))
	w.text(4, s.signal)
	w.number(6, uint64(s.wakeAtMs))
	w.number(7, uint64(s.attempts))
	w.text(8, s.lastError)
	w.flag(9, v.has(stepIsRemote))
	w.number(70, uint64(s.version))
	w.end(step)
	w.number(3, uint64(s.reservedBytes))
	w.number(6, uint64(s.site))
	w.number(11, s.request)
	w.number(13, s.stayEpoch)
	w.number(30, s.recovered)
	w.flag(50, v.has(stepIsRelative))
	w.number(172, s.beganInTerm)
	w.end(open)
}

var errBadRow = errors.New("workflow: a run's row cannot be decoded")

// maxSharedRowBytes bounds the row that an object's names may keep in memory, however small the run becomes.
const maxSharedRowBytes = 8 << 10

// UnmarshalVTUnsafe reads a row into a zero object.
func (v *runObject) UnmarshalVTUnsafe(row []byte) error {
	fields := fieldReader{rest: row}
	var f field
	var last uint64
	for fields.next(&f) {
		if len(row) > maxSharedRowBytes && len(f.data) < len(row)/2 {
			f.data = slices.Clip(slices.Clone(f.data))
		}
		onlyStep := f.number == 8 && last != 8 && (fields.done() || fields.rest[0] != f.whole[0])
		if taken := onlyStep && v.readStep(f.data) || v.readField(&f); !taken {
			v.rare = append(v.rare, f.whole...)
		}
		last = f.number
	}
	if !fields.done() {
		return errBadRow
	}
	return nil
}

// readField and those below it report false of what has no place in the object.
func (v *runObject) readField(f *field) bool {
	switch f.number {
	case 1:
		v.workflow = asText(f.data)
	case 2:
		v.incarnation = f.data
	case 4:
		return v.input.read(f.data)
	case 5:
		return v.history.read(f.data)
	case 13:
		v.ticket = f.data
	case 16:
		return v.signalKeys.read(f.data)
	case 23:
		v.fairnessKey = asText(f.data)
	case 30:
		return v.readEnding(f.data)
	case 52:
		v.inputDigest = f.data
	default:
		return v.readNumber(f.number, f.value)
	}
	return true
}

func (v *runObject) readNumber(number, n uint64) bool {
	switch number {
	case 3:
		v.createdAtMs = int64(n)
	case 6:
		v.steps = uint32(n)
	case 7:
		v.next = uint32(n)
	case 9:
		v.news = n
	case 10:
		v.flags |= isWanted.when(n != 0)
	case 11:
		v.lease = n
	case 12:
		v.epoch = n
	case 14:
		v.scheduledMs = int64(n)
	case 15:
		v.flags |= hasBegun.when(n != 0)
	case 31:
		v.endedAtMs = int64(n)
	case 32:
		v.expiresAtMs = int64(n)
	case 38:
		v.keptSinceMs = int64(n)
	case 71:
		v.version = uint32(n)
	case 74:
		v.newestVersion = uint32(n)
	case 90:
		v.flags |= isFromBacklog.when(n != 0)
	case 110:
		v.lossSeen = n
	case 143:
		v.holderVersion = uint32(n)
	case 205:
		v.flags |= hasNamedOrigins.when(n != 0)
	case 440:
		v.flags |= holderOpensCalls.when(n != 0)
	default:
		return false
	}
	return true
}

func (t *tape) read(data []byte) bool {
	f := fieldReader{rest: data}
	t.tail = f.bytesOf(1)
	t.chunks = chunkRange{number: f.numberOf(2), first: uint32(f.numberOf(3)), end: uint32(f.numberOf(4)), bytes: f.numberOf(5)}
	return f.done()
}

func (v *runObject) readEnding(data []byte) bool {
	f := fieldReader{rest: data}
	status, result := api.RunStatus(f.numberOf(1)), f.bytesOf(2)
	if f.done() {
		v.flags, v.status, v.result = v.flags|hasPlainEnding, status, result
	}
	return f.done()
}

func (v *runObject) readStep(data []byte) bool {
	open := fieldReader{rest: data}
	step := fieldReader{rest: open.bytesOf(1)}
	place := fieldReader{rest: step.bytesOf(1)}
	s := openStep{
		number: uint32(place.numberOf(2)), name: asText(step.bytesOf(2)), kind: api.StepKind(step.numberOf(3)),
		signal: asText(step.bytesOf(4)), wakeAtMs: int64(step.numberOf(6)),
		attempts: uint32(step.numberOf(7)), lastError: asText(step.bytesOf(8)),
	}
	flags := hasPlainStep | stepIsRemote.when(step.numberOf(9) != 0)
	s.version = uint32(step.numberOf(70))
	s.reservedBytes, s.site = uint32(open.numberOf(3)), uint32(open.numberOf(6))
	s.request, s.stayEpoch, s.recovered = open.numberOf(11), open.numberOf(13), open.numberOf(30)
	flags |= stepIsRelative.when(open.numberOf(50) != 0)
	s.beganInTerm = open.numberOf(172)
	if !open.done() || !step.done() || !place.done() {
		return false
	}
	v.step, v.flags = s, v.flags|flags
	return true
}
