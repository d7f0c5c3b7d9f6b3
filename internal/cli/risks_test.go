package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// None of these gets as far as changing anything.
func TestACommandThatLeapsNamesItsRisksBeforeItActs(t *testing.T) {
	s := newShell(t)
	const clocks, refused, acknowledged = "If all clocks were fast", "two attempts", "can lose an acknowledged one"
	for line, risks := range map[string][]string{
		"cluster recover --force":                    {clocks, refused, acknowledged},
		"cluster recover --drop-unconfirmed --force": {clocks, acknowledged, "They are dropped"},
		"cluster vouch --partition 9 --force":        {clocks, refused},
		"cluster vouch --all --force":                {clocks, refused},
		"restore " + t.TempDir():                     {clocks},
	} {
		said, err := s.run(io.Discard, line)
		for _, risk := range risks {
			if err == nil || !strings.Contains(said, risk) {
				t.Errorf("%s gives %v, and %q is not in %q", line, err, risk, said)
			}
		}
	}
}

// withSilentHome lets partition 1 go on, and leaves out partition 2.
type withSilentHome struct{ cutInASplit }

func (c *withSilentHome) VouchAll(ctx context.Context, wish *api.VouchAll) (*api.Standstill, error) {
	vouched, err := c.cutInASplit.VouchAll(ctx, wish)
	vouched.Groups = append(vouched.Groups, &api.WaitingGroup{Partition: 2, SilentHomes: []uint32{7}})
	return vouched, err
}

func TestAVouchForAllFailsAndSaysWhyIfItLeavesAGroupOut(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewClusterHandler(new(withSilentHome)))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var out bytes.Buffer
	_, err := shell{t, server.Listener.Addr().String()}.run(&out, "cluster vouch --all --without 3 --force")
	if !strings.Contains(out.String(), "1 group went on") || err == nil || !strings.Contains(err.Error(), "partitions [7]") {
		t.Errorf("it printed %q, and gave %v", out.String(), err)
	}
}
