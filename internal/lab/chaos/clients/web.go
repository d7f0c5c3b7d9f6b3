package clients

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/wire/trust"
)

// webSessions is how many callers use the keys over plain HTTP.
const webSessions = 4

// webSession calls another node each time, and carries its position in a header.
type webSession struct {
	*actor
	header string
}

func (l *Load) newWebSession() *webSession { return &webSession{l.newActorAlone(), "new"} }

func (w *webSession) useKey(key string) {
	switch w.IntN(4) {
	case 0:
		w.try(history.Op{Kind: history.Get, Name: key}, w.send)
	case 1:
		w.try(history.Op{Kind: history.Put, Name: key, Value: w.token()}, w.send)
	}
	w.try(history.Op{Kind: history.StaleGet, Name: key}, w.send)
}

func (w *webSession) send(ctx context.Context, op *history.Op) (err error) {
	keys := apiconnect.NewKeysClient(w.web, trust.URL(w.pick(*w.gateways.Load())))
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(rpc.SessionHeader, w.header)
	if op.Kind == history.StaleGet {
		call.RequestHeader().Set(rpc.StaleHeader, "true")
	}
	if op.Kind == history.Put {
		var put *api.PutResult
		put, err = keys.Put(ctx, &api.Put{Key: registerPrefix + op.Name, Value: []byte(op.Value)})
		op.Number = put.GetVersion()
	} else {
		var entry *api.KeyValue
		entry, err = keys.Get(ctx, &api.Get{Key: registerPrefix + op.Name})
		op.Value, op.Number = string(entry.GetValue()), entry.GetVersion()
	}
	header := call.ResponseHeader()
	if failure := new(connect.Error); errors.As(err, &failure) {
		header = failure.Meta()
	}
	w.header = cmp.Or(header.Get(rpc.SessionHeader), w.header)
	if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	code := cmp.Or(header.Get(rpc.CodeHeader), "unavailable") // there is none if no answer came
	return &keelson.Error{Code: code, OutcomeUnknown: header.Get(rpc.OutcomeHeader) != "not-applied"}
}
