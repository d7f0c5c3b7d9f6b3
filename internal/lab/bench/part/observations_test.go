package part

import (
	"bytes"
	"encoding/gob"
	"math"
	"reflect"
	"slices"
	"testing"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

func TestAReportKeepsEveryFieldOfItsObservations(t *testing.T) {
	if fields := reflect.TypeFor[timeline.Observation]().NumField(); fields != 7 {
		t.Fatalf("an observation has %d fields, and its encoding knows of 7", fields)
	}
	var wire bytes.Buffer
	var got Report
	out, in := gob.NewEncoder(&wire), gob.NewDecoder(&wire)
	for _, want := range []Observations{
		{{Kind: timeline.Acked, Step: timeline.Charge, Failed: true, Number: math.MaxUint32, Micros: 1<<62 + 5, Checksum: 0x01020304}, {Micros: -1}},
		nil,
		{{Number: 7}},
	} {
		if err := out.Encode(&Report{Observations: want}); err != nil {
			t.Fatal(err)
		}
		got.Observations = got.Observations[:0]
		if err := in.Decode(&got); err != nil || !slices.Equal(got.Observations, want) {
			t.Errorf("%v came as %v: %v", want, got.Observations, err)
		}
	}
	if got.Observations.GobDecode(make([]byte, observationBytes+1)) == nil {
		t.Error("a part of an observation was accepted")
	}
}
