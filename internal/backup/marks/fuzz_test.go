package marks

import (
	"crypto/sha256"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// The text is summed here, or the fuzzer would get no further than that.
func FuzzDecode(f *testing.F) {
	saved, err := os.ReadFile("testdata/mark.json")
	if err != nil {
		f.Fatal(err)
	}
	summed := func(text string) []byte { return fmt.Appendf(nil, "%x\n%s", sha256.Sum256([]byte(text)), text) }
	if m, err := decode("the saved mark", 7, summed(string(saved))); err != nil || m.Entries[0].Digest != 1<<64-1 {
		f.Fatal(m, err)
	}
	if _, err := decode("it", 7, summed(strings.Replace(string(saved), `"version": 1`, `"version": 2`, 1))); err == nil {
		f.Fatal("a later version is read")
	}
	f.Add(string(saved))
	f.Add("null")
	f.Fuzz(func(t *testing.T, text string) {
		m, err := decode("it", 7, summed(text))
		if err != nil {
			return
		}
		encoded, err := m.Encode()
		if err != nil {
			t.Fatal(err)
		}
		again, err := decode("it", 7, encoded)
		if err != nil || !proto.Equal(again.Manifest, m.Manifest) || !reflect.DeepEqual(again.Entries, m.Entries) || again.Since != m.Since {
			t.Fatalf("%s gives %+v and %v", encoded, again, err)
		}
		for _, pack := range m.Packs {
			if numberOf(pack.object(7)) != 7 || strings.Count(pack.object(7), "/") != 1 {
				t.Fatalf("a pack has the name %q", pack.object(7))
			}
		}
	})
}

func FuzzUnpack(f *testing.F) {
	var pack Pack
	pack.Add(3, &api.LogEntries{Entries: []*api.LogEntry{{Term: 2, Index: 9, Data: []byte("data")}, {Term: 3, Index: 10}}})
	pack.Add(0, &api.LogEntries{})
	if pieces, err := pack.pieces(); err != nil || len(pieces) != 2 || pieces[0].Partition != 3 || string(pieces[0].Entries[0].Data) != "data" {
		f.Fatal(pieces, err)
	}
	f.Add([]byte(pack))
	f.Add(encoder().EncodeAll(pack, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = unpack(data) // It must only not crash.
		pieces, err := unpack(encoder().EncodeAll(data, nil))
		if err != nil {
			return
		}
		var again Pack
		for _, piece := range pieces {
			again.Add(piece.Partition, &api.LogEntries{Entries: piece.Entries})
		}
		same, err := again.pieces()
		if err != nil || len(same) != len(pieces) {
			t.Fatal(same, err)
		}
		for i, piece := range pieces {
			if same[i].Partition != piece.Partition || !proto.Equal(&api.LogEntries{Entries: same[i].Entries}, &api.LogEntries{Entries: piece.Entries}) {
				t.Fatalf("%v has become %v", piece, same[i])
			}
		}
	})
}
