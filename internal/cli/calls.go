package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/trust"
)

// Verbs for operators call a node's services, and use no Driver: they must also work on a node that belongs to no cluster yet.

// leastShare lets a node wait 2 s for a silent one, and still answer.
const leastShare = 3 * time.Second

// headStart is for how long the first address is tried alone.
const headStart = 500 * time.Millisecond

// haltedDelay is the longest that a halted node is held back for the sake of others, which may be frozen.
const haltedDelay = 2 * time.Second

// newerThanNode ends every build's refusal of an operator's request that has a field which it does not know.
const newerThanNode = "on this node, so the client may be newer than the cluster"

// administer is callAny for the Cluster service.
func administer[Request, Response any](
	s *session, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callAny(s, apiconnect.NewClusterClient, call, request)
}

// makingTime is how long each node gets, by default, for a request that makes replicas.
const makingTime = time.Minute

// administerSlowly is administer for a request whose node makes replicas before it answers. That takes dozens
// of syncs in a row, for which the default time-out is too short on a slow disk.
func administerSlowly[Request, Response any](
	s *session, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if usual := s.timeout; !s.cmd.Flags().Changed("timeout") {
		s.timeout = makingTime * time.Duration(len(driver.ParseAddrs(s.addr)))
		defer func() { s.timeout = usual }()
	}
	return administer(s, call, request)
}

// startingTime is how long a founding waits for the first node to take connections.
const startingTime = 10 * time.Second

// awaitStart leaves it to the next call to say what is wrong.
func (s *session) awaitStart() {
	ctx, cancel := context.WithTimeout(s.ctx, min(startingTime, s.timeout))
	defer cancel()
	addrs := driver.ParseAddrs(s.addr)
	client, err := s.reach()
	if err != nil || len(addrs) == 0 || driver.CheckAddrs(addrs) != nil {
		return
	}
	for pause := (driver.Backoff{}); ; {
		if _, err := ping(ctx, client, addrs[0]); !failedToDial(err) || pause.Wait(ctx) != nil {
			return
		}
	}
}

// callAny makes a call on one node after the other, until one can answer or the time-out is over. Each gets
// only a share of the time, so that one which hangs cannot use it up. The one that answers is asked first from then on.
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
	var unable *api.Error // from the last node that was empty, cut off or without a good certificate, which the next may not be
	silence, mayHaveApplied := "--addr names no node", false
	whole, stop := context.WithTimeout(s.ctx, s.timeout)
	defer stop()
	share := max(s.timeout/time.Duration(len(addrs)), min(s.timeout/2, leastShare))
	change := strconv.FormatUint(rand.Uint64(), 10) // A node that does not answer may still get its copy, at any later time.
	for addr, err := range probe(whole, client, addrs) {
		called := err == nil
		if called {
			ctx, cancel := context.WithTimeout(whole, share)
			if changes(request) {
				var info connect.CallInfo
				ctx, info = connect.NewClientContext(ctx)
				info.RequestHeader().Set(api.ChangeHeader, change)
			}
			response, err = call(service(client.Connected(ctx, addr)), ctx, request)
			cancel()
		}
		switch refusal := driver.WireRefusal(err); {
		case err == nil:
			i := slices.Index(addrs, addr)
			s.addr = strings.Join(slices.Concat(addrs[i:], addrs[:i]), ",")
			s.wrote = s.wrote || changes(request)
			return response, nil
		case refusal == nil:
			silence = fmt.Sprintf("no answer from %s: %v", addr, errors.Unwrap(err))
			mayHaveApplied = mayHaveApplied || called && !failedToDial(err)
		case refusal.Code == api.Code_CODE_UNAVAILABLE && !refusal.OutcomeUnknown, errors.As(err, new(trust.Mismatch)):
			unable = refusal
		case refusal.Code == api.Code_CODE_INVALID && strings.HasSuffix(refusal.Message, newerThanNode): // Amid an upgrade, the next may know the request.
			unable = refusal
			unable.Message += ": name a node that has been upgraded in --addr, or use the `keelson` command of this node's build"
		case refusal.Code == api.Code_CODE_UNAVAILABLE && mayBeCopied(request) && !hasStages(request):
			unable, mayHaveApplied = refusal, true // The next node finds the change in the layout, or makes it.
		default:
			refusal.OutcomeUnknown = refusal.OutcomeUnknown || mayHaveApplied
			return response, refusal
		}
		if mayHaveApplied && !mayBeCopied(request) {
			unable = nil
			break
		}
	}
	if unable != nil {
		unable.OutcomeUnknown = mayHaveApplied
		return response, unable
	}
	return response, unreached(&api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: silence, OutcomeUnknown: mayHaveApplied})
}

// mayBeCopied is false of a request that works without the directory, where nothing would refuse a late copy.
func mayBeCopied(request any) bool {
	switch r := request.(type) {
	case *api.VouchAll:
		return false
	case *api.Recover:
		return !r.Confirm
	}
	return true
}

// hasStages is true of a request that is more than one change. If it breaks off, its node says how to go on.
func hasStages(request any) bool {
	switch request.(type) {
	case *api.Init, *api.Refuse:
		return true
	}
	return false
}

// changes tells whether an operator's request does more than ask.
func changes(request any) bool {
	switch r := request.(type) {
	case *api.Empty:
		return false
	case *api.Recover:
		return r.Confirm
	case *api.Configure:
		return r.SizeVT() > 0
	}
	return true
}

// probe yields each address with the outcome of a harmless request to it, as those come in. So frozen nodes cost
// no time, however many there are. The first address has a head start, and if it is the only one it is not asked.
// A halted node may speak for a history that was given up, so it is held back until the others have had their turn, or for haltedDelay.
func probe(ctx context.Context, client trust.Client, addrs []string) iter.Seq2[string, error] {
	type outcome struct {
		addr   string
		err    error
		halted bool
	}
	return func(yield func(string, error) bool) {
		if len(addrs) == 1 {
			yield(addrs[0], nil)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		lead, endLead := context.WithTimeout(ctx, headStart)
		defer endLead()
		outcomes := make(chan outcome, len(addrs))
		for i, addr := range addrs {
			go func() {
				if i > 0 {
					<-lead.Done()
				}
				halted, err := ping(ctx, client, addr)
				outcomes <- outcome{addr, err, halted}
			}()
		}
		patience, endPatience := context.WithTimeout(ctx, haltedDelay)
		defer endPatience()
		var held []outcome
		for left := len(addrs); left > 0; {
			var release <-chan struct{}
			if len(held) > 0 {
				release = patience.Done()
			}
			if len(held) == left {
				endPatience()
			}
			var next outcome
			select {
			case next = <-outcomes:
			case <-release:
				next, held = outcome{addr: held[0].addr}, held[1:]
			}
			if next.halted {
				held = append(held, next)
			} else if left--; !yield(next.addr, cmp.Or(next.err, endOf(ctx))) {
				return
			}
			endLead()
		}
	}
}

// endOf is nil while a context lasts.
func endOf(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("it was not asked: %w", ctx.Err())
}

func ping(ctx context.Context, client trust.Client, addr string) (halted bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, trust.URL(addr)+"/livez", nil)
	if err != nil {
		return false, err
	}
	response, err := client.HTTP(0).Do(request)
	if err != nil {
		return false, err
	}
	return response.Header.Get(api.HaltedHeader) != "", response.Body.Close()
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
