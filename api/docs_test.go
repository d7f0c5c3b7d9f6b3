package api

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func readDoc(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("../docs/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryCodeIsDocumented(t *testing.T) {
	doc := readDoc(t, "errors.md")
	for number := range Code_name {
		if name := Code(number).Name(); number != 0 && !strings.Contains(doc, "\n| `"+name+"` |") {
			t.Errorf("docs/errors.md has no row for %s", name)
		}
	}
}

func TestEveryLimitIsDocumentedWithItsValue(t *testing.T) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "limits.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	build.Default.GOROOT = strings.TrimSpace(string(goroot)) // A program that was built with -trimpath does not know it.
	// The rest of the package is left out, which costs the constants nothing.
	config := types.Config{Importer: importer.ForCompiler(files, "source", nil), Error: func(error) {}}
	pkg, _ := config.Check("api", files, []*ast.File{file}, nil)
	doc, limits := readDoc(t, "limits.md"), 0
	for _, name := range pkg.Scope().Names() {
		if limit, ok := pkg.Scope().Lookup(name).(*types.Const); ok {
			limits++
			if row := fmt.Sprintf("\n| `%s` | %s |", name, spell(limit)); !strings.Contains(doc, row) {
				t.Errorf("docs/limits.md lacks the row %q", row)
			}
		}
	}
	if rows := strings.Count(doc, "\n| `") - strings.Count(doc, "\n| `--"); rows != limits {
		t.Errorf("docs/limits.md has %d rows for %d limits", rows, limits)
	}
}

// spell gives a limit in the largest unit that divides it.
func spell(limit *types.Const) string {
	type unit struct {
		size int64
		name string
	}
	var units []unit
	if limit.Type().String() == "time.Duration" {
		units = []unit{{int64(365 * 24 * time.Hour), "years"}, {int64(time.Hour), "h"}, {int64(time.Minute), "min"}, {int64(time.Second), "s"}}
	} else if strings.HasSuffix(limit.Name(), "Bytes") {
		units = []unit{{1 << 20, "MiB"}, {1 << 10, "KiB"}}
	}
	value, _ := constant.Int64Val(limit.Val())
	for _, u := range units {
		if value%u.size == 0 {
			return fmt.Sprint(value/u.size, " ", u.name)
		}
	}
	return fmt.Sprint(value)
}

func TestTheOpenAPIFileHasEveryMethodAndField(t *testing.T) {
	var doc struct {
		Paths      map[string]any
		Components struct {
			Schemas map[protoreflect.FullName]struct{ Properties map[string]any }
		}
	}
	if err := json.Unmarshal([]byte(readDoc(t, "openapi.json")), &doc); err != nil {
		t.Fatal(err)
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("keelson.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				if path := fmt.Sprintf("/%s/%s", service.FullName(), method.Name()); doc.Paths[path] == nil && !method.IsStreamingServer() && !method.IsStreamingClient() {
					t.Errorf("docs/openapi.json lacks %s: run `make generate`", path)
				}
			}
		}
		return true
	})
	for name, schema := range doc.Components.Schemas {
		if message, err := protoregistry.GlobalTypes.FindMessageByName(name); err == nil && message.Descriptor().Fields().Len() != len(schema.Properties) {
			t.Errorf("docs/openapi.json has other fields in %s: run `make generate`", name)
		}
	}
}
