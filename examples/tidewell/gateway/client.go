package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"keelson.dev/keelson"
)

const (
	// maxConnections bounds one Client's charges under way. Further ones wait for their turn.
	maxConnections = 4000
	// chargeTimeout applies where the context has no deadline.
	chargeTimeout = 30 * time.Second
)

// ErrDeclined is final. After any other error, charge again with the same key.
var ErrDeclined = keelson.NewError("declined", "the charge was declined")

// Client is safe for concurrent use.
type Client struct{ http fasthttp.HostClient }

// NewClient talks to the gateway at host:port.
func NewClient(addr string) *Client {
	return &Client{fasthttp.HostClient{
		Addr:                      addr,
		MaxConns:                  maxConnections,
		MaxConnWaitTimeout:        chargeTimeout,
		MaxIdemponentCallAttempts: 1, // retrying is the workflow's job
		ConnPoolStrategy:          fasthttp.LIFO,
		NoDefaultUserAgentHeader:  true,
		ReadBufferSize:            1024,
		WriteBufferSize:           1024,
	}}
}

// Charge pays for something, at most once for each key.
func (c *Client) Charge(ctx context.Context, key, reference string) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetHost(c.http.Addr)
	request.Header.SetRequestURI("/charges")
	request.Header.Set(keyHeader, key)
	request.SetBodyString(reference)

	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(chargeTimeout)
	}
	if err := c.http.DoDeadline(request, response, deadline); err != nil {
		return fmt.Errorf("charge: %w", err)
	}
	switch status := response.StatusCode(); status {
	case http.StatusOK:
		return nil
	case http.StatusPaymentRequired:
		return ErrDeclined
	default:
		return fmt.Errorf("charge: %d %s %s", status, http.StatusText(status), response.Body())
	}
}

// Ledger visits every request that the gateway has handled, oldest first.
func (c *Client) Ledger(ctx context.Context, visit func(Entry)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.http.Addr+"/ledger", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("read the ledger: %s", response.Status)
	}
	return readLedger(response.Body, visit)
}
