package api

import (
	"encoding/binary"
	"time"
	"unicode/utf8"
)

// checker keeps the first fault that it finds.
type checker struct{ err *Error }

func (k *checker) fail(code Code, format string, args ...any) {
	if k.err == nil {
		k.err = Errorf(code, format, args...)
	}
}

func (k *checker) require(ok bool, message string) {
	if !ok {
		k.fail(Code_CODE_INVALID, "%s", message)
	}
}

func (k *checker) atMost(what string, n, limit int) {
	if n > limit {
		k.fail(Code_CODE_TOO_LARGE, "too many %s: %d, and the limit is %d", what, n, limit)
	}
}

func (k *checker) size(what string, n, limit int) {
	if n > limit {
		k.fail(Code_CODE_TOO_LARGE, "the %s has %d bytes, and the limit is %d", what, n, limit)
	}
}

func (k *checker) value(what string, value []byte) {
	k.size(what, len(value), MaxValueBytes)
}

func (k *checker) text(what, text string) {
	k.size(what, len(text), MaxTextBytes)
	if !utf8.ValidString(text) {
		k.fail(Code_CODE_INVALID, "the %s is not UTF-8", what)
	}
}

func (k *checker) namespace(namespace string) {
	k.size("namespace", len(namespace), MaxNamespaceBytes)
	k.name("namespace", namespace)
}

func (k *checker) name(what, name string) {
	if name == "" {
		k.fail(Code_CODE_INVALID, "the %s is empty", what)
	}
	k.optionalName(what, name)
}

// optionalName keeps out control characters, since stored keys end each name with a zero byte.
func (k *checker) optionalName(what, name string) {
	k.size(what, len(name), MaxNameBytes)
	if !printable(name) {
		k.fail(Code_CODE_INVALID, "the %s %.80q must be UTF-8 without control characters", what, name)
	}
}

// names checks where a list by name begins.
func (k *checker) names(prefix, after string) {
	k.optionalName("prefix", prefix)
	k.optionalName("after", after)
}

func printable(name string) bool {
	// Most names are ASCII, and are passed over eight bytes at a time. Any byte outside ' ' to '~' leaves a high bit in one of the two sums.
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(name) >= 8; name = name[8:] {
		if word := binary.LittleEndian.Uint64([]byte(name[:8])); ((word+ones)|(word-' '*ones))&highBits != 0 {
			break
		}
	}
	var bits byte
	for _, b := range []byte(name) {
		bits |= b
		if b < ' ' || b == 0x7f {
			return false
		}
	}
	return bits < utf8.RuneSelf || utf8.ValidString(name)
}

func (k *checker) duration(what string, ms int64) {
	if ms < 0 || ms > MaxDuration.Milliseconds() {
		k.fail(Code_CODE_INVALID, "the %s is %d ms, and must be between 0 and 100 years", what, ms)
	}
}

func (k *checker) leaseTime(ms int64, limit time.Duration) {
	if ms < 0 || ms > limit.Milliseconds() {
		k.fail(Code_CODE_INVALID, "the lease is %d ms, and must be between 0 and %v: take a shorter one, and extend it", ms, limit)
	}
}

func (k *checker) time(what string, ms int64) {
	if ms < 0 || ms > MaxTimeMs {
		k.fail(Code_CODE_INVALID, "%s is %d ms since 1970, and must lie in the years 1970 to 9999", what, ms)
	}
}

// maxNumberBytes is the longest number in a lease or a job's id, with its separator. A parser would take any number of leading zeros.
const maxNumberBytes = len("18446744073709551615@")

func (k *checker) lease(lease string) {
	_, _, route, ok := ParseLease(lease)
	if !ok || len(lease)-len(route) > 2*maxNumberBytes {
		k.fail(Code_CODE_INVALID, "%.80q is not a lease: pass on the one that pop gave", lease)
	}
	k.optionalName("lease's route", route)
}

func (k *checker) provenance(text string) {
	if _, ok := ParseProvenance(text); !ok {
		k.fail(Code_CODE_INVALID, "%.80q is not a provenance: pass on the one that came with the offset", text)
	}
}

func (k *checker) optionalJobID(id string) {
	_, route, ok := ParseJobID(id)
	if !ok && id != "" || len(id)-len(route) > maxNumberBytes {
		k.fail(Code_CODE_INVALID, "%.80q is not a job id", id)
	}
	k.optionalName("job's route", route)
}
