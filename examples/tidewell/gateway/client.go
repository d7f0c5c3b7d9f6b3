package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"keelson.dev/keelson"
)

const (
	// maxConnections bounds one Client's charges under way. Further ones wait for their turn.
	maxConnections = 4000
	// idleTime ends the connections that a burst has left behind. The gateway counts idle ones too.
	idleTime = 2 * time.Second
	// chargeTimeout bounds one attempt, with that wait.
	chargeTimeout = 30 * time.Second
	// maxReasonBytes bounds what an error quotes of the gateway's answer.
	maxReasonBytes = 1024
)

// ErrDeclined is final. After any other error, charge again with the same key.
var ErrDeclined = keelson.NewError("declined", "the charge was declined")

// Client is safe for concurrent use.
type Client struct {
	url  string
	http *http.Client
}

// NewClient talks to the gateway at host:port.
func NewClient(addr string) *Client { return NewClientAmong(addr, 1) }

// NewClientAmong is for one of so many processes, which each keep to their share of the connections that the gateway serves.
// Beyond those they would be refused, and on one machine spend their time in the kernel's search for a free port.
func NewClientAmong(addr string, clients int) *Client {
	share := min(maxConnections, max(1, maxServed/clients))
	// By default net/http keeps two idle connections to a host, and would open a new one for nearly every charge.
	pool := &http.Transport{MaxConnsPerHost: share, MaxIdleConnsPerHost: share, IdleConnTimeout: idleTime}
	return &Client{url: "http://" + addr, http: &http.Client{Transport: pool, Timeout: chargeTimeout}}
}

// Charge pays for something, at most once for each key.
func (c *Client) Charge(ctx context.Context, key, reference string) error {
	return c.post(ctx, "charge", "/charges", key, reference)
}

// Refund gives back what has been charged for something, if anything, and has later charges for it declined.
func (c *Client) Refund(ctx context.Context, key, reference string) error {
	return c.post(ctx, "refund", "/refunds", key, reference)
}

func (c *Client) post(ctx context.Context, what, path, key, reference string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, strings.NewReader(reference))
	if err != nil {
		return err
	}
	request.Header.Set(keyHeader, key)
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusPaymentRequired:
		return ErrDeclined
	default:
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes)) // the status says enough without it
		return fmt.Errorf("%s: %s %s", what, response.Status, reason)
	}
}

// Ledger visits every request that the gateway has handled, oldest first.
func (c *Client) Ledger(ctx context.Context, visit func(Entry)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+"/ledger", nil)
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
