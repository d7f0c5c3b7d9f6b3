package check

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/verify/record"
)

// A forgery is a sound record, and a lie that makes it break one check.
type forgery struct {
	lie   string
	check func(*history, *finding)
	// story makes the record, with the lie or without.
	story func(s *story)
}

// story writes a record in which each operation takes 10 ms, and begins 10 ms after the last.
type story struct {
	lying    bool
	now      time.Duration
	ops      []*record.Op
	restored *story
}

func either[T any](s *story, truth, lie T) T {
	if s.lying {
		return lie
	}
	return truth
}

func (s *story) then(op record.Op) *record.Op {
	if op.Outcome == "" {
		op.Outcome = record.OK
	}
	op.Start, op.End = s.now, s.now+10*time.Millisecond
	s.now += 20 * time.Millisecond
	s.ops = append(s.ops, &op)
	return &op
}

func (s *story) audit(kind record.Kind, name string, values ...string) {
	s.then(record.Op{Kind: kind, Client: record.Auditor, Name: name, Items: items(values...)})
}

func items(values ...string) (all []record.Item) {
	for i, v := range values {
		all = append(all, record.Item{Name: record.Entries + v, Value: v, Number: int64(i)})
	}
	return all
}

func (s *story) history() *history {
	h := newHistory(append(s.ops, &record.Op{Kind: record.Begin}))
	if s.restored != nil {
		h.restored = s.restored.history()
	}
	return h
}

func forgeries() []forgery {
	return slices.Concat(writeForgeries, keyForgeries, streamForgeries, queueForgeries, runForgeries, clusterForgeries,
		signalForgeries, idForgeries, deployForgeries, popForgeries, extraForgeries, familyForgeries, updateForgeries, searchForgeries)
}

func TestEachLieBreaksItsCheckAndTheTruthDoesNot(t *testing.T) {
	for _, forged := range forgeries() {
		for _, lying := range []bool{false, true} {
			s, f := &story{lying: lying}, &finding{}
			forged.story(s)
			forged.check(s.history(), f)
			if want := either(s, "held", "BROKEN"); f.verdict() != want {
				t.Errorf("%s: got %s, want %s: %v", forged.lie, f.verdict(), want, f.breaches)
			}
		}
	}
}

func TestEveryCheckHasAForgery(t *testing.T) {
	for _, p := range promises {
		for _, check := range p.checks {
			if !slices.ContainsFunc(forgeries(), func(f forgery) bool { return reflect.ValueOf(f.check).Pointer() == reflect.ValueOf(check).Pointer() }) {
				t.Errorf("nothing shows that a check of %s can fail", p.id)
			}
		}
	}
}

func TestAReportClaimsOnlyWhatWasPutToTheTest(t *testing.T) {
	dir := t.TempDir()
	log, err := record.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	s := &story{lying: true}
	s.then(record.Op{Kind: record.Begin})
	s.then(record.Op{Kind: record.Fault, Name: record.Split})
	s.then(record.Op{Kind: record.Fault, Name: record.Move, Outcome: record.Unknown})
	writeForgeries[0].story(s)
	for _, op := range s.ops {
		log.Add(*op)
	}
	report := NewReport(nil)
	if err := report.Add(dir); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	report.Print(&text)
	for _, want := range []string{"| 1a  | BROKEN", "| 1b  | not checked", "| 1d  | held", "| 2a  | not checked", "| 7a  | BROKEN", "| 7b  | not checked", "is lost"} {
		if !strings.Contains(text.String(), want) || !report.Broken() {
			t.Errorf("the report lacks %q:\n%s", want, &text)
		}
	}
}
