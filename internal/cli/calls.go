package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/driver"
)

// Verbs for operators call a node's services, and use no Driver: they must also work on a node that belongs to no cluster yet.

// leastShare lets a node wait 2 s for a silent one, and still answer.
const leastShare = 3 * time.Second

// administer is callAny for the Cluster service.
func administer[Request, Response any](
	s *session, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callAny(s, apiconnect.NewClusterClient, call, request)
}

// callAny makes a call on one node after the other, until one can answer.
// Each gets an equal share of the time-out, so that a frozen one cannot use it up. The one that
// answers is asked first from then on.
func callAny[Service, Request, Response any](
	s *session, service func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	call func(Service, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	addrs := driver.ParseAddrs(s.addr)
	if err := driver.CheckAddrs(addrs); err != nil {
		return response, err
	}
	client, err := s.reach()
	if err != nil {
		return response, err
	}
	var unable *api.Error // from the last node that was empty or cut off, which the next may not be
	silence, mayHaveApplied := "--addr names no node", false
	for i, addr := range addrs {
		share := max(s.timeout/time.Duration(len(addrs)), min(s.timeout/2, leastShare))
		ctx, cancel := context.WithTimeout(s.ctx, share)
		response, err = call(service(client.At(addr)), ctx, request)
		cancel()
		switch refusal := driver.WireRefusal(err); {
		case err == nil:
			s.addr = strings.Join(slices.Concat(addrs[i:], addrs[:i]), ",")
			return response, nil
		case refusal == nil:
			silence = fmt.Sprintf("no answer from %s: %v", addr, errors.Unwrap(err))
			mayHaveApplied = mayHaveApplied || !failedToDial(err)
		case refusal.Code == api.Code_CODE_UNAVAILABLE && !refusal.OutcomeUnknown:
			unable = refusal
		default:
			refusal.OutcomeUnknown = refusal.OutcomeUnknown || mayHaveApplied
			return response, refusal
		}
	}
	if unable != nil {
		unable.OutcomeUnknown = mayHaveApplied
		return response, unable
	}
	return response, unreached(&api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: silence, OutcomeUnknown: mayHaveApplied})
}

func failedToDial(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

func (s *session) fetchLayout() (*api.Layout, error) {
	return administer(s, apiconnect.ClusterClient.GetLayout, &api.Empty{})
}

func (s *session) fetchStatus() (*api.ClusterStatus, error) {
	return administer(s, apiconnect.ClusterClient.Status, &api.Empty{})
}
