package api

import (
	"hash/crc32"
	"testing"
)

func TestASlotIsTheStandardChecksumAtEveryLength(t *testing.T) {
	const text = "tidewell/\xff\x80€ truck-0123456789"
	for split := range len(text) {
		for end := split; end <= len(text); end++ {
			if got, want := RouteSlot(text[:split], text[split:end]), crc32.ChecksumIEEE([]byte(text[:end]))%Slots; got != want {
				t.Errorf("%q in %q has slot %d, not %d", text[split:end], text[:split], got, want)
			}
		}
	}
}
