package trust

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
)

// Connected is At, but it connects before it returns. So a request that has the time in it is not made stale by a
// slow look-up or handshake. If connecting has failed, the first request says so. The connection ends with ctx.
func (c Client) Connected(ctx context.Context, addr string) (*http.Client, string) {
	first, err := c.DialContext(ctx, "tcp", addr)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = first.Close() }) // Its request has usually done so.
	}
	var used atomic.Bool
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if used.Swap(true) {
			return c.DialContext(ctx, network, addr)
		}
		return first, err
	}
	return &http.Client{Transport: signer{&http.Transport{DialContext: dial, DisableKeepAlives: true}, c}}, URL(addr)
}
