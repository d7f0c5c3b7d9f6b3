//go:build open

package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAnIdleStoreFreesTheRoomOfValuesThatWereDeleted(t *testing.T) {
	const values, size = 1024, 16 << 10
	s, random := memory(t), rand.NewChaCha8([32]byte{})
	for i := range values {
		value := make([]byte, size)
		_, _ = random.Read(value) // never fails
		s.Put(numbered(i), value)
	}
	mustFlush(t, s)
	for i := range values {
		s.Delete(numbered(i))
	}
	mustFlush(t, s)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		kept := s.disk.db.Metrics().BlobFiles.LiveSize
		if kept < values*size/2 {
			return
		}
		if time.Since(began) > 10*time.Second {
			t.Fatalf("every value is deleted, and blob files still have %d bytes", kept)
		}
	}
}
