package workflow_test

import (
	"bytes"
	"testing"

	"keelson.dev/keelson/api"
)

func TestADeleteIsTheSameRequestWithACodecAndWithout(t *testing.T) {
	digest := bytes.Repeat([]byte{1}, 32)
	for _, digests := range [][2][]byte{{nil, digest}, {digest, nil}, {digest, digest}} {
		c := newCluster(t)
		remove := func(key string, digest []byte) *api.Reply {
			return c.try(&api.Command{IdempotencyKey: "k", RequestDigest: digest, Effects: effects(&api.Delete{Key: in(home, key)})})
		}
		c.ok(remove("paid", digests[0]))
		c.do(&api.Put{Key: in(home, "paid"), Value: []byte("100")})
		c.ok(remove("paid", digests[1]))
		want(t, "the value", c.value(in(home, "paid")), "100")
		c.refused(remove("other", digests[1]), api.Code_CODE_IDEMPOTENCY_MISMATCH)
	}
}

func TestNoPayloadIsTheSameFromEverySDK(t *testing.T) {
	c, _, h := story(t)
	for _, nothing := range [][]byte{[]byte("{}"), nil} {
		c.do(&api.Signal{RunId: h.id(), Name: "go", Key: "k", Payload: nothing})
	}
	put := func(text string) *api.Reply {
		return c.try(&api.Command{IdempotencyKey: "k", Effects: effects(&api.Put{Key: in(home, "text"), Value: []byte(text)})})
	}
	c.ok(put(""))
	c.refused(put("{}"), api.Code_CODE_IDEMPOTENCY_MISMATCH)
	c = newCluster(t)
	c.ok(put("[1]"))
	c.refused(put("\n[1]"), api.Code_CODE_IDEMPOTENCY_MISMATCH)
}
