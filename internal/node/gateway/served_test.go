package gateway

import (
	"slices"
	"testing"
	"testing/synctest"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestAClientIsChargedForWhatItsCommandsTakeOnceDecodedAndNamesItsNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const records = 1500 // of two bytes each
		c := newCrowd(t)
		client, served := transport.Pipe()
		defer client.Close()
		var named []string
		go c.Serve(t.Context(), served, Client{
			Refusals: new(Refusals), Memory: c.lobby.Enter(func() {}), OnNamespace: func(namespace string) { named = append(named, namespace) },
		})
		for tag, namespace := range slices.Repeat([]string{"first", "second"}, 50) {
			effect := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: make([][]byte, records)}}}
			command := &api.Command{Id: &api.RequestId{Number: 1}, Namespace: namespace, Effects: []*api.Effect{effect}}
			if err := client.SendWait(t.Context(), &api.Call{Tag: uint64(1 + tag), Command: api.Encode(command)}); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if held := c.lobby.Usage().Held; held < 100*records*api.FieldBytes {
			t.Errorf("only %d bytes are counted", held)
		}
		if !slices.Equal(named, []string{"first"}) {
			t.Errorf("it has named %q", named)
		}
	})
}
