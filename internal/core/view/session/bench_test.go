package session_test

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/session"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// BenchmarkOnce is what duplicate detection adds to a command that does nothing. Clients send in
// rounds, and each round finishes with the one before.
func BenchmarkOnce(b *testing.B) {
	for _, c := range []struct {
		sessions, round uint64
		keyed           bool
	}{{1, 64, false}, {1, 1, false}, {1000, 1, false}, {1, 64, true}} {
		b.Run(fmt.Sprintf("sessions=%d/round=%d/keyed=%v", c.sessions, c.round, c.keyed), func(b *testing.B) {
			s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			tx, reply := state.Open(s), make([]byte, 16)
			tx.Configure(&viewpb.Config{LayoutVersion: 1, Settings: api.DefaultSettings()})
			cmd, ledger := request(0, 0, 0), session.Open(tx)
			b.ReportAllocs()
			for i := uint64(0); b.Loop(); i++ {
				n := i / c.sessions
				binary.BigEndian.PutUint64(cmd.Id.Session, i%c.sessions)
				cmd.Id.Number, cmd.Id.DoneBelow = n+1, n+1-n%c.round
				if c.keyed {
					cmd.IdempotencyKey = strconv.FormatUint(i*0x9E3779B97F4A7C15, 36)
				}
				tx.Enter(api.DefaultNamespace)
				ledger.Once(tx, cmd, func() []byte { return reply })
				if (i+1)%c.round == 0 {
					ledger.Settle()
				}
				if i%100_000 == 99_999 {
					b.StopTimer() // A replica flushes in the background.
					flush := s.Freeze()
					if err := flush.Write(); err != nil {
						b.Fatal(err)
					}
					s.Finish(flush)
					b.StartTimer()
				}
			}
		})
	}
}
