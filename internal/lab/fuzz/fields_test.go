package fuzz

import (
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// unsetFields has those of a run's row and of its mailbox that no trial has been seen to set. Trials may share it.
type unsetFields struct {
	mu     sync.Mutex
	fields []protoreflect.FieldDescriptor
}

// onlyInFormat12 is a field that later formats only clear.
const onlyInFormat12 = "awaits_room_back"

func runFields(wanted func(name string) bool) *unsetFields {
	unset := new(unsetFields)
	for _, message := range []proto.Message{new(pb.Run), new(pb.Mailbox)} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if wanted(string(fields.Get(i).Name())) {
				unset.fields = append(unset.fields, fields.Get(i))
			}
		}
	}
	return unset
}

func (u *unsetFields) note(r *pb.Run) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, message := range []protoreflect.Message{r.ProtoReflect(), r.Signals.ProtoReflect()} {
		u.fields = slices.DeleteFunc(u.fields, func(field protoreflect.FieldDescriptor) bool {
			return field.ContainingMessage() == message.Descriptor() && message.Has(field)
		})
	}
}

func (u *unsetFields) names() (names []string) {
	for _, field := range u.fields {
		names = append(names, string(field.Name()))
	}
	return names
}

// requireAllSet tries some more seeds first, since any change to the views may keep the usual ones from a rare field.
func requireAllSet(t *testing.T, unset *unsetFields) {
	const lastSeed = 60
	for seed := *first + *seeds; seed <= lastSeed && unset.names() != nil; seed++ {
		t.Logf("seed %d is tried for %v", seed, unset.names())
		w := newTrial(seed, openViews, openViews)
		w.judgesOrder, w.unset = true, unset
		if found := play(w); found != "" {
			t.Errorf("seed %d: %.3000s", seed, found)
		}
	}
	if names := unset.names(); names != nil {
		t.Errorf("no seed has set these fields of a run, so teach them to package generate: %v", names)
	}
}
