package partition

import (
	"os"
	"reflect"
	"runtime/debug"
	"syscall"
	"testing"
	"unsafe"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/storage/witness"
)

// The description lies on a page of its own, so that the first write to it can stand for a death.
func TestADeathBetweenTwoItemsLeavesNoDescriptionOfTheWrongOne(t *testing.T) {
	page := os.Getpagesize()
	memory, err := syscall.Mmap(-1, 0, 2*page, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Munmap(memory) }()
	field, _ := reflect.TypeFor[witness.Progress]().FieldByName("description")
	s := &supervisor{progress: (*witness.Progress)(unsafe.Pointer(&memory[page-int(field.Offset)]))}
	s.begin(1, 7)
	s.progress.CountDeath() // Only a suspect entry is described.
	s.begin(1, 7)

	if err := syscall.Mprotect(memory[page:], syscall.PROT_READ); err != nil {
		t.Fatal(err)
	}
	items := []view.Item{{}, {Kind: api.EntryItem_KIND_COMMAND, Number: 1, Position: 1}}
	func() {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if _, isFault := recover().(interface{ Addr() uintptr }); !isFault {
				t.Error("the description was not written")
			}
		}()
		s.Enter(items[1])
	}()
	if err := syscall.Mprotect(memory[page:], syscall.PROT_READ|syscall.PROT_WRITE); err != nil {
		t.Fatal(err)
	}

	if at, description, _ := s.progress.CountDeath(); description != "" && description != items[at.Number].String() {
		t.Errorf("item %d is described as %q", at.Number, description)
	}
}
