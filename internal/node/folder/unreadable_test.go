package folder

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/node/nodepb"
)

func TestAnIdentityThatCannotBeReadIsDamaged(t *testing.T) {
	f := Folder{Dir: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))}
	if err := f.SaveIdentity(&nodepb.Identity{Node: 1}); err != nil {
		t.Fatal(err)
	}
	if _, err := f.LoadIdentity(); !errors.Is(err, ErrDamagedIdentity) {
		t.Errorf("loading it gave %v", err)
	}
}
