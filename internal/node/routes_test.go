package node

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryMethodSaysWhatItNeeds(t *testing.T) {
	needs := new(Node).routes().Needs()
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			for methods, j := file.Services().Get(i).Methods(), 0; j < methods.Len(); j++ {
				if path := pathOf(methods.Get(j)); strings.HasPrefix(path, "/keelson.") && needs[path] == 0 {
					t.Errorf("%s is mounted without a need, so nobody can call it", path)
				}
			}
		}
	}
}

func pathOf(method protoreflect.MethodDescriptor) string {
	return fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
}
