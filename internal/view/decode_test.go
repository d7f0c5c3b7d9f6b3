package view_test

import (
	"reflect"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/state/statetest"
	"keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// FuzzDecodeBorrowed holds the decoder to the generated code. A leader judges a command's rights and limits on
// what that gives, so a difference between the two would be a way round both.
func FuzzDecodeBorrowed(f *testing.F) {
	p, seeds := lived(f)
	for i, seed := range seeds {
		data := api.Encode(seed)
		f.Add(data)
		f.Add(data[:len(data)-1])
		f.Add(append(api.Encode(seeds[(i+1)%len(seeds)]), data...)) // Two messages in a row are merged.
		f.Add(api.Encode(&workflowpb.Message{Kind: &workflowpb.Message_Request{
			Request: &workflowpb.Request{Step: seed.Step, Conditions: seed.Conditions, Effects: seed.Effects},
		}}))
	}
	for _, row := range p.rows() {
		f.Add([]byte(row))
	}
	tx := statetest.New(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]state.Row{
			{new(api.Command), new(api.Command)},
			{new(workflowpb.Message), new(workflowpb.Message)},
			{new(workflowpb.Run), new(workflowpb.Run)},
		} {
			tx.Enter("")
			got, want := pair[0], pair[1]
			gotErr, wantErr := tx.DecodeBorrowed(data, got), want.UnmarshalVTUnsafe(data)
			if !reflect.DeepEqual(gotErr, wantErr) || wantErr == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("decoded %v with error %v, want %v with error %v", got, gotErr, want, wantErr)
			}
		}
	})
}
