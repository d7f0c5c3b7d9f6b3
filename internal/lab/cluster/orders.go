package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/fault"
)

// orderTimeout bounds an order to a faulty node, which for a power loss has to wait for the disk.
const orderTimeout = 30 * time.Second

// order has a faulty node do something: see fault.Handler.
func (n *Node) order(ctx context.Context, path string, order, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	body, err := n.post(ctx, path, order)
	if err != nil {
		return err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(answer)
	if n.excused(path) {
		return nil
	}
	return err
}

// excused tells whether an order need not reach the node. One that another fault has just stopped
// is given its conditions when it starts.
func (n *Node) excused(path string) bool { return n.Outside() || path == fault.SetPath && !n.Up() }

// post gives an empty answer for a node that is excused.
func (n *Node) post(ctx context.Context, path string, order any) (io.ReadCloser, error) {
	if n.control == nil {
		return nil, fmt.Errorf("%s takes no orders: start the cluster with Options.Faulty", n.Name)
	}
	body, _ := json.Marshal(order) // it has nothing that JSON cannot hold
	var response *http.Response
	// The node may be just starting.
	err := n.cluster.await(ctx, func() error {
		if n.excused(path) {
			response = &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
			return nil
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.control.Addr+path, bytes.NewReader(body))
		if err == nil {
			response, err = n.cluster.orders.Do(request) //nolint:bodyclose // the caller does
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("order %s to %s: %w", path, n.Name, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("order %s to %s: %s", path, n.Name, reason)
	}
	return response.Body, nil
}
