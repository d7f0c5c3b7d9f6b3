package load

import (
	"context"
	"time"

	"keelson.dev/keelson/verify/record"
)

// useAToken makes a token that may read, tries it within and beyond its rights, revokes it, and tries again.
func useAToken(a *actor) {
	name := a.unique()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	made, err := a.web.call(ctx, &record.Op{}, "Tokens/Create", object{"name": name, "right": "RIGHT_READ", "namespace": a.web.Namespace})
	if err != nil {
		return
	}
	for _, use := range []string{record.ToRead, record.ToRead, record.ToWrite, record.ToReadOther, record.Forged} {
		a.useToken(name, made.Secret, use)
	}
	a.try(record.Op{Kind: record.Revoke, Name: name}, 8*time.Second, func(ctx context.Context, op *record.Op) error {
		r, err := a.web.call(ctx, op, "Tokens/Revoke", object{"name": name})
		op.Number = int64(len(r.Unconfirmed))
		return err
	})
	for range 6 {
		a.useToken(name, made.Secret, record.ToRead)
	}
}

func (a *actor) useToken(name, secret, use string) {
	holder := *a.web
	holder.Token, holder.session = secret, ""
	request := record.Op{Kind: record.StaleGet, Name: record.Heartbeat}
	switch use {
	case record.ToWrite:
		request = record.Op{Kind: record.Put, Name: "forbidden"}
	case record.ToReadOther:
		holder.Namespace += "-other"
	case record.Forged:
		changed, at := []byte(secret), len(secret)-5
		if changed[at] = 'a'; secret[at] == 'a' {
			changed[at] = 'b'
		}
		holder.Token = string(changed)
	}
	a.try(record.Op{Kind: record.UseToken, Name: name, Value: use}, 300*time.Millisecond, func(ctx context.Context, op *record.Op) error {
		err := holder.send(ctx, &request)
		op.Node = request.Node
		return err
	})
}
