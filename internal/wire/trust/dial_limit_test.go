package trust_test

import (
	"context"
	"net"
	"testing"

	"keelson.dev/keelson/internal/wire/trust"
)

// net/http does not end a dial with its request.
func TestAPlainDialHasATimeLimitOfItsOwn(t *testing.T) {
	limited := false
	client := trust.Client{Network: func(ctx context.Context, _, _ string) (net.Conn, error) {
		_, limited = ctx.Deadline()
		return nil, net.ErrClosed
	}}
	if _, err := client.DialContext(t.Context(), "tcp", "node:7420"); err == nil || !limited {
		t.Errorf("whether it has a limit is %t, and its error is %v", limited, err)
	}
}
