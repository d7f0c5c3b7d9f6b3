package api

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

// eachKind calls visit with a message like empty for each field of its oneof "kind".
func eachKind[M proto.Message](empty M, visit func(name string, m M)) {
	fields := empty.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range fields.Len() {
		m := proto.CloneOf(empty)
		m.ProtoReflect().Mutable(fields.Get(i))
		visit(string(fields.Get(i).Name()), m)
	}
}

func TestEveryEffectAndQuerySaysWhatItNeeds(t *testing.T) {
	eachKind(new(Effect), func(name string, e *Effect) {
		if e.Needs() < Right_RIGHT_WRITE {
			t.Errorf("Effect.Needs must name at least the right to write for %s", name)
		}
	})
	eachKind(new(Query), func(name string, q *Query) {
		if q.Needs() < Right_RIGHT_READ {
			t.Errorf("Query.Needs must name at least the right to read for %s", name)
		}
	})
}
