package codec

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStructThatMovesIntoAnotherTypeIsRefused(t *testing.T) {
	type Leg olderLeg
	type done struct {
		Leg
		Hour int
	}
	type truck struct {
		Current *Leg
		Done    []done
		Old     []olderLeg
		Notes   []any
	}
	const stored = `{"Current":{"Load":"acid","Hazard":1}}`
	for name, move := range map[string]func(*truck){
		"embedded":  func(t *truck) { t.Done = []done{{*t.Current, 9}} },
		"converted": func(t *truck) { t.Old = []olderLeg{olderLeg(*t.Current)} },
		"interface": func(t *truck) { t.Notes = []any{t.Current} },
	} {
		if kept, lost := rewrite(t, []byte(stored), func(t *truck) { move(t); t.Current = nil }); lost != "value.Current.Hazard" {
			t.Errorf("%s: got %s, and lost %q", name, kept, lost)
		}
	}
	if _, lost := rewrite(t, []byte(stored), func(t *truck) { t.Current = nil }); lost != "" {
		t.Errorf("a removal was refused for %s", lost)
	}
}

// tier refuses to read its zero, and strictTier also to write it.
type (
	tier       string
	strictTier struct{ tier }
)

func (t tier) MarshalText() ([]byte, error) { return []byte(t), nil }

func (t strictTier) MarshalText() ([]byte, error) {
	return []byte(t.tier), t.UnmarshalText([]byte(t.tier))
}

func (t *tier) UnmarshalText(text []byte) error {
	if *t = tier(text); *t != "gold" {
		return errors.New("no such tier")
	}
	return nil
}

func TestANewEnumCanBeSetButNotLeftUnreadable(t *testing.T) {
	checkNewEnum(t, tier("gold"))
	checkNewEnum(t, strictTier{"gold"})
}

func checkNewEnum[Tier any](t *testing.T, gold Tier) {
	type account struct{ Tier Tier }
	stored := []byte(`{"Debt":1}`)
	if kept, lost := rewrite(t, stored, func(a *account) { a.Tier = gold }); string(kept)+lost != `{"Tier":"gold","Debt":1}` {
		t.Errorf("%T: got %s, and lost %q", gold, kept, lost)
	}
	if got := DroppedPart(stored, account{}); got != "input.Debt" {
		t.Errorf("%T: an input drops %q", gold, got)
	}
	if refusalOf(account{}) == nil {
		t.Errorf("an unset %T was stored", gold)
	}
}

func TestAnUntouchedNumberInAnInterfaceKeepsItsDigits(t *testing.T) {
	const stored = `{"ether":12.345678901234567891,"rates":[0.10000000000000000001],"seen":1}`
	kept, lost := rewrite(t, []byte(stored), func(m *map[string]any) { (*m)["seen"] = 2 })
	if string(kept)+lost != strings.Replace(stored, ":1}", ":2}", 1) {
		t.Errorf("got %s, and lost %q", kept, lost)
	}
}

func TestTheZerosOfAnInputArePassedOnOrReported(t *testing.T) {
	type card struct{ Month int }
	type input struct {
		Card, Spare *card
		Old         []card
	}
	for next, want := range map[string]string{
		`{"Card":{"Month":2},"Spare":null,"Old":[{"Month":7}]}`: `{"Card":{"Month":2,"Cap":0},"Spare":null,"Old":[{"Month":7,"Cap":0}],"Note":null}`,
		`{"Card":null,"Spare":{"Month":1},"Old":[{"Month":7}]}`: "value.Card.Cap",
	} {
		kept, lost, err := PassOn[input]([]byte(`{"Card":{"Month":1,"Cap":0},"Old":[{"Month":7,"Cap":0}],"Note":null}`), []byte(next), nil)
		if err != nil || lost != want && string(kept)+lost != want {
			t.Errorf("%s became %s, and lost %q: %v", next, kept, lost, err)
		}
	}
}

func TestAnEditIsRefusedOnlyIfItMayLoseSomething(t *testing.T) {
	type value struct {
		L []any                         `json:",omitempty"`
		C map[string]struct{ N int }    `json:",omitempty"`
		O map[string]struct{ S string } `json:",omitempty"`
	}
	for _, c := range [][3]string{
		{`{"L":[2,0.10000000000000001]}`, `{"L":[0.1]}`, `{"L":[0.1]}`},
		{`{"L":[0.10000000000000000001,2]}`, `{"L":[2]}`, `{"L":[2]}`},
		{`{"L":[2,0.10000000000000000001]}`, `{"L":[0.1]}`, "value.L[]"},
		{`{"C":{"a":{"N":5,"X":1},"b":{"N":4,"X":1}}}`, `{"C":{"a":{"N":4},"b":{"N":3}}}`, `{"C":{"a":{"N":4,"X":1},"b":{"N":3,"X":1}}}`},
		{`{"C":{"a":{"N":5,"X":1},"b":{"N":4,"X":2}}}`, `{"C":{"a":{"N":4},"b":{"N":5}}}`, "value.C.a.X"},
		{`{"O":{"a":{"S":"open","X":1}}}`, `{"O":{"a":{"S":"paid"}}}`, `{"O":{"a":{"S":"paid","X":1}}}`},
		{`{"O":{"a":{"S":"acid","X":1},"b":{"S":"milk"}}}`, `{"O":{"a":{"S":"milk"},"b":{"S":"acid"}}}`, "value.O.a.X"},
	} {
		kept, lost, err := KeepUnknown[value]([]byte(c[0]), []byte(c[1]), FieldSet{}, nil)
		if err != nil || lost != c[2] && string(kept)+lost != c[2] {
			t.Errorf("%s became %s, and lost %q: %v", c[0], kept, lost, err)
		}
	}
}

// The yardstick is an edit of the same map in which no entry gains the count that another loses.
func TestTheEntriesOfALargeMapAreNotAllComparedWithEachOther(t *testing.T) {
	type seat struct {
		ID string
		N  int
	}
	seats := make([]string, 8000)
	for i := range seats {
		seats[i] = fmt.Sprintf(`"%d":{"ID":"%d","N":%d,"X":%d}`, i, i, i%2, i)
	}
	add := func(n int) time.Duration {
		began := time.Now()
		kept, lost := rewrite(t, []byte("{"+strings.Join(seats, ",")+"}"), func(m *map[string]*seat) {
			for _, s := range *m {
				s.N += n
			}
		})
		if count := strings.Count(string(kept), `"X"`); lost != "" || count != len(seats) {
			t.Fatalf("kept %d fields, and lost %q", count, lost)
		}
		return time.Since(began)
	}
	if apart, alike := add(2), add(1); alike > 20*apart+5*time.Second {
		t.Errorf("it took %v, against %v", alike, apart)
	}
}

func TestAnEmbeddedStructThatMovesIsRefused(t *testing.T) {
	type Haul olderHaul
	type truck struct {
		Haul
		Driver, Plate string
		Next          *Haul
		Log           []Haul
	}
	const loaded, empty = `"Load":"acid","Tons":2,"Hazard":1`, `"Hazard":1`
	for name, c := range map[string]struct {
		stored  string
		edit    func(*truck)
		refused bool
	}{
		"another comes":      {loaded, func(t *truck) { t.Haul, t.Next = *t.Next, nil }, true},
		"the first comes":    {empty, func(t *truck) { t.Haul, t.Next = *t.Next, nil }, true},
		"it goes":            {loaded, func(t *truck) { t.Haul, t.Log = Haul{}, []Haul{t.Haul} }, true},
		"a swap":             {loaded, func(t *truck) { t.Haul, *t.Next = *t.Next, t.Haul }, true},
		"all fields change":  {loaded, func(t *truck) { t.Load, t.Tons = "lye", 9 }, false},
		"a swap and an edit": {loaded, func(t *truck) { t.Haul, t.Next = *t.Next, new(t.Haul); t.Load = "acid" }, true},
		"a logged result":    {loaded, func(t *truck) { t.Load = "lye"; t.Log = []Haul{t.Haul} }, false},
		"a logged edit":      {loaded, func(t *truck) { t.Log, t.Load = []Haul{t.Haul}, "lye" }, true},
		"another is gone":    {loaded, func(t *truck) { t.Next = nil }, false},
	} {
		stored := `{` + c.stored + `,"Driver":"Ada","Plate":"AB","Next":{"Load":"milk","Tons":3}}`
		if kept, lost := rewrite(t, []byte(stored), c.edit); (lost != "") != c.refused || !strings.Contains(string(kept), "Hazard") {
			t.Errorf("%s: got %s, and lost %q", name, kept, lost)
		}
		if kept, lost := rewrite(t, []byte(`{"a":`+stored+`}`), func(m *map[string]*truck) { c.edit((*m)["a"]) }); (lost != "") != c.refused {
			t.Errorf("%s, in a map: got %s, and lost %q", name, kept, lost)
		}
	}
}

func TestAChangedStructIsKnownByItsPointerOrItsNameAndNeverByItsContent(t *testing.T) {
	type count struct{ N int }
	type truck struct {
		Haul   *olderHaul
		Bays   map[int]*olderHaul
		Counts map[string]count
	}
	const stored = `{"Haul":{"Load":"acid","Tons":2,"X":1},"Bays":{"1":{"Load":"lye","Tons":2,"X":2},"2":{"Load":"oil","Tons":3,"X":3}},` +
		`"Counts":{"a":{"N":5,"X":4},"b":{"N":4,"X":5}}}`
	for name, c := range map[string]struct {
		edit func(*truck)
		lost string
	}{
		"a replacement of the same weight": {func(t *truck) { t.Haul = &olderHaul{"milk", 2} }, "value.Haul.X"},
		"an edit with the same bytes":      {func(t *truck) { t.Haul.Load = "milk" }, ""},
		"edits through many pointers":      {func(t *truck) { t.Haul.Load = "milk"; t.Bays[1].Tons++; t.Bays[2].Tons-- }, ""},
		"a swap through pointers":          {func(t *truck) { *t.Bays[1], *t.Bays[2] = *t.Bays[2], *t.Bays[1] }, "value.Bays.1.X"},
		"one entry becomes like another":   {func(t *truck) { t.Counts["a"] = count{4} }, ""},
		"a swap that edits hide":           {func(t *truck) { t.Counts["a"], t.Counts["b"] = count{14}, count{15} }, "value.Counts.a.X"},
		"a move that an edit hides":        {func(t *truck) { t.Counts["b"] = count{6}; delete(t.Counts, "a") }, "value.Counts.a.X"},
	} {
		if kept, lost := rewrite(t, []byte(stored), c.edit); lost != c.lost || lost == "" && strings.Count(string(kept), "X") != 5 {
			t.Errorf("%s: got %s, and lost %q", name, kept, lost)
		}
	}
}

func TestACopyOfAnotherStructDoesNotGetTheOldOnesFields(t *testing.T) {
	type address struct{ City string }
	type order struct{ Ship, Bill *address }
	const stored = `{"Ship":{"City":"Oslo","Zip":"0150"},"Bill":{"City":"Rome","Zip":"00118"}}`
	if kept, lost := rewrite(t, []byte(stored), func(o *order) { *o.Ship = *o.Bill }); lost != "value.Ship.Zip" {
		t.Errorf("got %s, and lost %q", kept, lost)
	}
	if _, lost := rewrite(t, []byte(stored), func(o *order) { o.Ship.City = "OSLO" }); lost != "" {
		t.Errorf("an edit was refused for %s", lost)
	}
}

func TestAnEmbeddedStructAndAnotherCanBothChangeOnlyBehindAPointer(t *testing.T) {
	type Haul olderHaul
	type truck struct {
		Haul
		Next *Haul
	}
	const stored = `{"Load":"acid","Tons":2,"Hazard":1,"Next":{"Load":"milk","Tons":3}}`
	shift := func(t *truck) { t.Tons, t.Next.Tons = 3, 2 }
	_, atTop := rewrite(t, []byte(stored), shift)
	_, inMap := rewrite(t, []byte(`{"a":`+stored+`}`), func(m *map[string]*truck) { shift((*m)["a"]) })
	if atTop != "value.Hazard" || inMap != "" {
		t.Errorf("lost %q at the top, and %q in a map", atTop, inMap)
	}
}

func TestAStructMayBecomeLikeAnotherThatHasTheSameUnknownFields(t *testing.T) {
	type stage struct {
		Status string
		Clerk  struct{ ID int } `json:",omitzero"`
	}
	type order struct {
		Ship stage
		Pay  *stage  `json:",omitempty"`
		Past []stage `json:",omitempty"`
	}
	for stored, want := range map[string]string{
		`{"Ship":{"Status":"open","V":2},"Pay":{"Status":"done","V":2}}`:                                   "",
		`{"Ship":{"Status":"open","Note":""},"Past":[{"Status":"done","Note":""}]}`:                        "",
		`{"Ship":{"Status":"open","Clerk":{"ID":1,"V":2}},"Pay":{"Status":"done","Clerk":{"ID":1,"V":2}}}`: "",
		`{"Ship":{"Status":"open","Clerk":{"ID":1,"V":2}},"Pay":{"Status":"done","Clerk":{"ID":1,"V":3}}}`: "value.Ship.Clerk.V",
		`{"Ship":{"Status":"open","V":2},"Pay":{"Status":"done","V":2,"W":1}}`:                             "value.Ship.V",
		`{"Ship":{"Status":"open","V":2},"Pay":{"Status":"done","V":2},"Past":[{"Status":"done"}]}`:        "value.Ship.V",
	} {
		kept, lost := rewrite(t, []byte(stored), func(o *order) { o.Ship.Status = "done" })
		if lost != want || lost == "" && string(kept) != strings.Replace(stored, "open", "done", 1) {
			t.Errorf("%s became %s, and lost %q", stored, kept, lost)
		}
	}
}
