// Package deploy checks the files in this folder.
package deploy

import (
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestKubernetes(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{Dir: "testdata", Setup: func(env *testscript.Env) error {
		dir, err := os.Getwd()
		env.Setenv("DEPLOY", dir)
		return err
	}})
}
