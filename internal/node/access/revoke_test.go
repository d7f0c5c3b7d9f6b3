package access

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// Tokens make tokens, before and after the raise, and some are rotated away. A theft's revocation then ends all that
// descend from it, also if their names have been used again. If all lineages are whole, it ends no other.
func TestARevocationEndsAllDescendants(t *testing.T) {
	for seed := range uint64(2000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		layout, raisedAt := &api.Layout{Format: 13}, random.IntN(2)*random.IntN(30)
		callers := []Caller{{Operator: "a"}, {Operator: "b"}}
		// ancestors has, for each caller, itself and those that it descends from.
		ancestors := [][]int{{0}, {1}}
		reusesNames, spareName := seed%2 == 0, ""
		for i := range 30 {
			if i == raisedAt {
				layout.Format = 14
			}
			maker := max(random.IntN(len(callers)), random.IntN(2)*(len(callers)-1))
			if callers[maker].EndedIn(layout, now) != nil {
				continue
			}
			wish := &api.CreateToken{Name: fmt.Sprint(i), Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}
			if reusesNames && spareName != "" {
				wish.Name, spareName = spareName, ""
			}
			made, _ := Create(layout, wish, callers[maker], now)
			layout.Version++
			callers, ancestors = append(callers, Caller{Token: made.Token}), append(ancestors, append(slices.Clone(ancestors[maker]), len(callers)))
			if old := callers[maker].Token; old != nil && random.IntN(3) == 0 {
				if _, refusal := Revoke(layout, &api.RevokeToken{Name: old.Name, MadeTokens: api.MadeTokens_MADE_TOKENS_KEEP}, now); refusal != nil {
					t.Fatal(refusal)
				}
				spareName = old.Name
			}
		}
		layout.Format = 14
		stolen := random.IntN(len(callers))
		if token := callers[stolen].Token; token != nil && token.Id <= uint64(raisedAt) && layout.Tokens[named(layout, token.Name)].Id != token.Id {
			continue // Its name may have become another's before the raise, which left no trace.
		}
		isExact := raisedAt == 0 && !reusesNames && !slices.ContainsFunc(ancestors, func(line []int) bool { return len(line) > maxMakers+1 })
		isGood := func(c Caller) bool { return c.EndedIn(layout, now) == nil }
		var want []bool
		for i, c := range callers {
			want = append(want, isGood(c) && !slices.Contains(ancestors[i], stolen))
		}
		thief := callers[stolen]
		wish := &api.RevokeToken{Name: thief.Operator + thief.Token.GetName(), Operator: thief.Token == nil, MadeTokens: api.MadeTokens_MADE_TOKENS_END}
		if _, refusal := Revoke(layout, wish, now); refusal != nil {
			t.Fatal(refusal)
		}
		for i, c := range callers {
			if got := isGood(c); got && !want[i] || !got && want[i] && isExact {
				t.Fatalf("seed %d: after %v, it is %v that %v is good", seed, wish, got, c)
			}
		}
	}
}

func TestNoOperatorIsRevokedWhileANodeMayIgnoreIt(t *testing.T) {
	layout := &api.Layout{Format: 13}
	if _, refusal := Revoke(layout, &api.RevokeToken{Name: "ada", Operator: true}, time.Now()); refusal == nil || layout.RevokedOperators != nil {
		t.Fatalf("got %v and %v", refusal, layout)
	}
}
