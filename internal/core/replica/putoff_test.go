package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/raftlog"
)

func TestTheFlushOfANewTableOrOnAFullDiskIsNotPutOff(t *testing.T) {
	log, err := raftlog.Open(vfs.NewMem(), "log", raftlog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	r := &Replica{log: log, members: &replicapb.Members{At: position{1, 5}.proto()}}
	r.rest.amongMany = true
	for flushed, want := range map[uint64]bool{4: false, 5: true} {
		if r.flusher.flushed = flushed; r.putsOffFlush() != want {
			t.Errorf("with a table at 5 and a flush at %d, putting the next off is %t", flushed, !want)
		}
	}
	if r.flusher.flushed, r.disk.Shortage = 5, 1; r.putsOffFlush() {
		t.Error("a flush is put off on a nearly full disk")
	}
}
