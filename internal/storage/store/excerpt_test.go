package store

import (
	"testing"

	"pgregory.net/rapid"
)

func finishFetches(s *Store) {
	for s.Wants() {
		f := s.StartFetch()
		f.Read()
		f.Finish()
	}
}

func TestExcerptsAmidWritesAndFlushesChangeNoAnswer(t *testing.T) {
	checkAgainstMap(t, func(m *model, actions map[string]func(*rapid.T)) {
		var stages []func()
		want := func(t *rapid.T) {
			from := m.keys.Draw(t, "from")
			m.store.cache.budget = rapid.SampledFrom([]int{4 << 10, 64 << 10, 1 << 20}).Draw(t, "budget")
			m.store.WantExcerpts(from[:rapid.IntRange(1, len(from)).Draw(t, "prefix")], from, from, 1000)
		}
		actions["WantExcerpts"] = want
		actions["PassExcerpts"] = func(t *rapid.T) {
			key := m.keys.Draw(t, "key")
			m.store.PassExcerpts(key[:1], key)
		}
		actions["AdvanceFetch"] = func(*rapid.T) {
			if len(stages) > 0 {
				stages[0]()
				stages = stages[1:]
			} else if m.store.Wants() {
				f := m.store.StartFetch()
				stages = []func(){f.Read, f.Finish}
			}
		}
		actions["FetchExcerpts"] = func(t *rapid.T) {
			for range 4 {
				want(t)
				finishFetches(m.store)
			}
		}
	})
}

func TestAReaderWithExcerptsCostsTheLoopNoRead(t *testing.T) {
	const rows, ahead = 5000, 50
	s := memory(t)
	for i := range rows {
		s.Put(numbered(2*i), []byte("old"))
	}
	mustFlush(t, s)
	prefix, before := numbered(0)[:1], s.ReadTime()
	for i := 0; i < rows-ahead; i++ {
		from := numbered(2 * i)
		s.PassExcerpts(prefix, from)
		for range 3 {
			s.WantExcerpts(prefix, from, from, ahead)
			finishFetches(s)
		}
		s.Put(numbered(2*(i+10)), []byte("new"))
		if i%500 == 499 {
			mustFlush(t, s)
		}
		found := ""
		s.ScanUnder(from, numbered(2*i+2), func(_, value []byte) bool {
			found += string(value)
			return true
		})
		if want := map[bool]string{true: "old", false: "new"}[i < 10]; found != want {
			t.Fatalf("row %d is %q", i, found)
		}
		if s.Delete(from); s.excerptBytes > s.excerptBudget()/2 {
			t.Fatalf("the excerpts take %d bytes of %d", s.excerptBytes, s.excerptBudget())
		}
	}
	if s.ReadTime() != before {
		t.Error("the loop has read the files")
	}
	for range 2 {
		s.Put(numbered(0), nil)
		mustFlush(t, s)
	}
	if s.excerptBytes != 0 {
		t.Errorf("excerpts of %d bytes have outlived their reader", s.excerptBytes)
	}
}
