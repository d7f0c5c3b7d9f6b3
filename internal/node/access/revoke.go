package access

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"keelson.dev/keelson/api"
)

const (
	maxMakers           = 6
	maxRevokedOperators = 1024
	// maxNamesInError bounds the tokens that a refusal lists.
	maxNamesInError = 20
)

// A maker goes by its name, which stays when its entry has made room for another token.
func tokenMaker(name string) string    { return "token " + name }
func operatorMaker(name string) string { return "operator " + name }

// lineage is the Makers of a token that the caller makes.
func (c Caller) lineage() []string {
	switch {
	case c.Operator != "":
		return []string{operatorMaker(c.Operator)}
	case c.Token == nil:
		return []string{"node"}
	}
	own := tokenMaker(c.Token.Name)
	makers := slices.DeleteFunc(slices.Clone(c.Token.Makers), func(maker string) bool { return maker == own })
	if len(makers) == 0 || len(makers) >= maxMakers {
		makers = []string{unknownMakers}
	}
	return append(makers, own)
}

// unknownMakers begins a lineage that is not whole.
const unknownMakers = "unknown"

// Revoke ends a token or an operator in a layout that is about to become the next version. It changes nothing if that has been done.
func Revoke(layout *api.Layout, wish *api.RevokeToken, now time.Time) (*api.Revocation, *api.Error) {
	if refusal := wish.Check(); refusal != nil {
		return nil, refusal
	}
	var token *api.Token
	switch i := named(layout, wish.Name); {
	case wish.Operator && layout.Format < 14:
		return nil, api.Errorf(api.Code_CODE_INVALID, "revoking an operator needs format 14: upgrade every node, and run `keelson cluster upgrade`")
	case wish.Operator:
	case i < 0:
		return nil, errNoSuchName
	default:
		token = layout.Tokens[i]
	}
	made := madeBy(layout, token, wish.Name)
	good := slices.DeleteFunc(slices.Clone(made), func(t *api.Token) bool { return ended(t, now) != nil })
	if len(good) > 0 && wish.MadeTokens == api.MadeTokens_MADE_TOKENS_UNSPECIFIED {
		return nil, errChoiceNeeded(good)
	}
	end := func(t *api.Token) {
		if t.RevokedAtMs == 0 {
			t.RevokedAtMs, layout.Revoked = now.UnixMilli(), layout.Version+1
		}
	}
	revocation := new(api.Revocation)
	if token != nil {
		end(token)
		revocation.Token = Public(token)
	} else if !slices.Contains(layout.RevokedOperators, wish.Name) {
		names := slices.Concat(layout.RevokedOperators, []string{wish.Name})
		layout.RevokedOperators, layout.Revoked = names[max(len(names)-maxRevokedOperators, 0):], layout.Version+1
	}
	if wish.MadeTokens == api.MadeTokens_MADE_TOKENS_END {
		for _, t := range made { // also those that have expired, since this node's clock may be ahead
			end(t)
		}
	}
	for _, t := range good {
		revocation.Made = append(revocation.Made, Public(t))
	}
	return revocation, nil
}

// madeBy lists the other tokens that may descend from a token, or from the named operator if that is nil.
// One whose lineage is not whole may descend from anyone who could make tokens before it.
func madeBy(layout *api.Layout, token *api.Token, name string) (made []*api.Token) {
	maker := operatorMaker(name)
	if token != nil {
		maker = tokenMaker(name)
	}
	couldHaveMade := func(t *api.Token) bool {
		return token == nil || makerSince(token) != 0 && makerSince(token) < t.Id
	}
	for _, t := range layout.Tokens {
		isWhole := len(t.Makers) > 0 && t.Makers[0] != unknownMakers
		if t != token && (slices.Contains(t.Makers, maker) || !isWhole && couldHaveMade(t)) {
			made = append(made, t)
		}
	}
	return made
}

// makerSince is the id of the first token with this one's name that could make others, or 0.
func makerSince(token *api.Token) uint64 {
	if token.FirstAdminId == 0 && token.Right == api.Right_RIGHT_ADMIN && token.Namespace == api.AllNamespaces {
		return token.Id
	}
	return token.FirstAdminId
}

func errChoiceNeeded(made []*api.Token) *api.Error {
	var names []string
	for _, t := range made[:min(len(made), maxNamesInError)] {
		names = append(names, strconv.Quote(t.Name))
	}
	if more := len(made) - len(names); more > 0 {
		names = append(names, "and "+strconv.Itoa(more)+" more, which `keelson token ls` shows")
	}
	return api.Errorf(api.Code_CODE_CONFLICT, "nothing was revoked, since it may have made tokens that are still good: %s. "+
		"Give `--made-tokens end` after a theft, or `--made-tokens keep` in a rotation", strings.Join(names, ", "))
}
