package cli

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestTokens(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	down := cluster.AddNode()
	cluster.Stop(down)
	testscript.Run(t, testscript.Params{
		Dir:  "testdata/token",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"capture": capture},
		Setup: func(env *testscript.Env) error {
			env.Setenv("KEELSON_ADDR", cluster.Addrs[0])
			env.Setenv("KEELSON_CA", filepath.Join(cluster.CertsDir, trust.CAFile))
			env.Setenv("OPERATOR", filepath.Join(cluster.CertsDir, "operator"))
			env.Setenv("DOWN", cluster.Addrs[down])
			return nil
		},
	})
}
