package api_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func FuzzAnAttemptsTokenHasOneSpelling(f *testing.F) {
	for _, text := range []string{"8:1:0:0.0/@r", "18446744073709551615:0:7:@a@b:{c}", "", "1:1:1:@", "01:1:1:@r", "+1:1:1:@r", "1:4294967296:1:@r", "1:1@r"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if token, ok := api.ParseAttemptToken(text); ok && (token.String() != text || token.RunID == "") {
			t.Errorf("%q is taken for %+v", text, token)
		}
	})
}

func TestACheckpointHasItsRunsRouteAndIsNoStep(t *testing.T) {
	token := api.AttemptToken{RunID: "scan@{doc:7}", Epoch: 9, Branch: "4.1/", Number: 2, Failures: 3}
	if parsed, ok := api.ParseAttemptToken(token.String()); !ok || parsed != token {
		t.Fatalf("%v is read as %+v", token, parsed)
	}
	commit := &api.Step{Hold: &api.Hold{RunId: token.RunID, Epoch: 9}, Place: new(api.Place), Name: "n", Kind: api.StepKind_STEP_KIND_COMMIT}
	for want, c := range map[string]struct {
		token, key string
		step       *api.Step
	}{
		"":                              {token.String(), "progress/{doc:7}", nil},
		"as in progress/{doc:7}":        {token.String(), "progress", nil},
		"is not an attempt's token":     {"doc:7", "progress/{doc:7}", nil},
		"a step cannot be a checkpoint": {token.String(), "progress/{doc:7}", commit},
	} {
		cmd := &api.Command{
			Namespace: "n", Id: &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1}, Step: c.step,
			Conditions: []*api.Condition{api.AttemptIs(c.token)}, Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: c.key}}}},
		}
		refusal := cmd.Address(nil)
		if refusal == nil {
			refusal = cmd.Check()
		}
		if (refusal == nil) != (want == "") || !strings.Contains(refusal.GetMessage(), want) {
			t.Errorf("%+v has got %v, want %q", c, refusal, want)
		}
	}
}
