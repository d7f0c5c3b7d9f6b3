package lobby

import "context"

// Begin waits for the memory for one request on a connection that a handler has taken over, and for a body of this size.
// RequestOf finds the request in the context that it gives. Unless it fails, end must be called once the response is written.
func (g *Guest) Begin(ctx context.Context, body int) (_ context.Context, end func(), _ error) {
	r := &Request{guest: g}
	if bytes := requestBytes + bodyCopies*body; g.TryReserve(bytes) {
		r.held = bytes
	} else if err := r.reserve(ctx, bytes, &r.held); err != nil {
		return nil, nil, err
	}
	return context.WithValue(ctx, requestKey{}, r), r.end, nil
}

// Grow waits for more memory, which is kept until the request ends.
func (r *Request) Grow(ctx context.Context, bytes int) error { return r.reserve(ctx, bytes, &r.held) }
