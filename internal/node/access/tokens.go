package access

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// A secret is this, the token's id, an underscore, and at least 128 random bits. Nobody can search
// through that many, so the hash needs no salt and need not be slow.
const secretPrefix = "keelson_"

func hash(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

func idOf(secret string) (id uint64, ok bool) {
	rest, ok := strings.CutPrefix(secret, secretPrefix)
	digits, _, _ := strings.Cut(rest, "_")
	id, err := strconv.ParseUint(digits, 10, 64)
	return id, ok && err == nil
}

// Create adds a token to a layout that is about to become the next version.
func Create(layout *api.Layout, wish *api.CreateToken, maker Caller, now time.Time) (*api.NewToken, *api.Error) {
	if refusal := wish.Check(); refusal != nil {
		return nil, refusal
	}
	// It takes the place of the one with its name, or of any if there is no room, unless that is still good.
	isOver := func(t *api.Token) bool { return ended(t, now) != nil }
	old := named(layout, wish.Name)
	if old >= 0 && !isOver(layout.Tokens[old]) {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "there is a token named %q: revoke it, or choose another name", wish.Name)
	}
	if old < 0 && len(layout.Tokens) >= api.MaxTokens {
		if old = slices.IndexFunc(layout.Tokens, isOver); old < 0 {
			return nil, api.Errorf(api.Code_CODE_TOO_LARGE, "the cluster has %d tokens, which is the limit: revoke one", api.MaxTokens)
		}
	}
	token := &api.Token{Id: layout.Version + 1, Name: wish.Name, Right: wish.Right, Namespace: wish.Namespace, CreatedAtMs: now.UnixMilli()}
	if old >= 0 {
		if was := layout.Tokens[old]; was.Name == wish.Name && layout.Format >= 14 {
			token.FirstAdminId = makerSince(was)
		}
		layout.Tokens = slices.Delete(layout.Tokens, old, old+1)
	}
	if wish.TtlMs > 0 {
		token.ExpiresAtMs = token.CreatedAtMs + wish.TtlMs
	}
	if layout.Format >= 14 {
		token.Makers = maker.lineage()
	}
	secret := fmt.Sprintf("%s%d_%s", secretPrefix, token.Id, rand.Text())
	token.Hash = hash(secret)
	layout.Tokens = append(layout.Tokens, token)
	return &api.NewToken{Token: Public(token), Secret: secret}, nil
}

// Reinstate ends the suspension of tokens in a layout that is about to become the next version. A revoked one stays revoked.
func Reinstate(layout *api.Layout, wish *api.ReinstateTokens) (*api.TokenList, *api.Error) {
	if wish.All == (len(wish.Names) > 0) {
		return nil, api.Errorf(api.Code_CODE_INVALID, "either name the tokens to reinstate, or ask for all")
	}
	for _, name := range wish.Names {
		if i := named(layout, name); i < 0 {
			return nil, errNoSuchName
		} else if layout.Tokens[i].RevokedAtMs != 0 {
			return nil, api.Errorf(api.Code_CODE_CONFLICT, "the token %q has been revoked, which is for good: make another", name)
		}
	}
	list := new(api.TokenList)
	for _, token := range layout.Tokens {
		if token.RevokedAtMs == 0 && (wish.All || slices.Contains(wish.Names, token.Name)) {
			token.Suspended = false
			list.Tokens = append(list.Tokens, Public(token))
		}
	}
	return list, nil
}

// Public is a token without its hash.
func Public(token *api.Token) *api.Token {
	token = proto.CloneOf(token)
	token.Hash = nil
	return token
}

func named(layout *api.Layout, name string) int {
	return slices.IndexFunc(layout.Tokens, func(t *api.Token) bool { return t.Name == name })
}

// EndedIn says why the caller's token or certificate is no longer good in a layout, if it is not. A layout from before the token knows nothing against it.
func (c Caller) EndedIn(layout *api.Layout, now time.Time) *api.Error {
	if slices.Contains(layout.RevokedOperators, c.Operator) {
		return errOperatorRevoked
	}
	if c.Token == nil || c.Token.Id > layout.Version {
		return nil
	}
	i := slices.IndexFunc(layout.Tokens, func(t *api.Token) bool { return t.Id == c.Token.Id })
	if i < 0 {
		return errRevoked
	}
	return barred(layout.Tokens[i], now)
}

// barred says why a token gives no rights at present, if it does not.
func barred(t *api.Token, now time.Time) *api.Error {
	if refusal := ended(t, now); refusal != nil || !t.Suspended {
		return refusal
	}
	return errSuspended
}

// ended says why a token is no longer good, if it is not.
func ended(t *api.Token, now time.Time) *api.Error {
	switch {
	case t == nil || t.RevokedAtMs != 0:
		return errRevoked
	case t.ExpiresAtMs != 0 && t.ExpiresAtMs <= now.UnixMilli():
		return errExpired
	}
	return nil
}

// No error repeats what the caller sent.
var (
	errUnknown         = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "this cluster has no such token")
	errRevoked         = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "the token has been revoked")
	errExpired         = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "the token has expired")
	errSuspended       = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "the token comes from a backup or a recovery, and may have been revoked since: an operator must run `keelson token reinstate`")
	errMaybeReinstated = api.Errorf(api.Code_CODE_UNAVAILABLE, "a restore or a recovery has suspended the token, and the directory, which knows whether it has been reinstated, does not answer")
	errNoSuchName      = api.Errorf(api.Code_CODE_NOT_FOUND, "no token has that name: see `keelson token ls`")
	errUnheard         = api.Errorf(api.Code_CODE_UNAVAILABLE, "the token may be newer than all that this node has heard, and the directory does not answer")
)
