package console_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The browser is given a shorter stream under the first one's name, with the sign that each kind of loss leaves.
func TestAnOpenPageDropsRecordsThatWereLost(t *testing.T) {
	for _, loss := range []string{"restore", "recovery"} {
		t.Run(loss, func(t *testing.T) {
			s := newScene(t, nodetest.Options{})
			events := keelson.NewStreams[string]("")
			for _, record := range [][2]string{{"before", "kept"}, {"before", "lost"}, {"after", "kept"}, {"after", "newer"}} {
				s.check(errorOf(events.Append(t.Context(), s.client, record[0], record[1:])))
			}
			s.open("stream", "name", "before")
			s.see("lost")
			eval[bool](s.browser, `(loss) => {
				const real = fetch;
				window.fetch = async (url, request) => {
					const response = await real(url, { ...request, body: request.body.replace("before", "after").replace(/"epoch":77/, '"epoch":0') });
					const [headers, body] = [new Headers(response.headers), await response.json()];
					if (loss === "restore") headers.set("Keelson-Session", "@another");
					else body.epoch = 77;
					return Response.json(body, { headers, status: response.status });
				};
				return true;
			}`, loss)
			s.check(errorOf(events.Append(t.Context(), s.client, "before", []string{"lost too"}))) // It ends the read that waits.
			s.see("newer", "no:lost")
		})
	}
}

func TestANamespaceThatAHeaderWouldTrimIsNotTakenForAnother(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.check(keelson.NewKeys[string]("").Put(t.Context(), s.client, "theirs", "value"))
	s.open("keys", "ns", "default ")
	s.see("begins or ends with a space", "no:theirs")
}
