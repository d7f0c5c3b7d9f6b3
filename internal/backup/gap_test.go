package backup

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/base/format"
)

func TestAVouchIsAGapAndAnElectionIsNot(t *testing.T) {
	at := func(term, index uint64) *marks.Mark {
		return &marks.Mark{Manifest: &api.Manifest{Layout: new(api.Layout)}, Entries: []marks.Entry{{Partition: 1, Term: term, Index: index}}}
	}
	for to, isGap := range map[*marks.Mark]bool{
		at(3, 11): false, at(9, 11): false, at(4, 10): true, at(1<<format.EraBits, 11): true, at(3+format.LoneVouchTerms, 11): true,
	} {
		if err := gapBetween(at(3, 10), to); (err != nil) != isGap {
			t.Errorf("%v gives %v", to.Entries, err)
		}
	}
}
