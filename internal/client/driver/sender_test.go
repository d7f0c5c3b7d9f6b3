package driver_test

import (
	"context"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAKeyedSignalIsNotSentForACallerWhoHasHungUp(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{}).Addrs...)
	for _, hungUp := range []bool{true, false} {
		signal := &api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "tip", Key: "k", BeforeStart: true}}}
		reply, err := c.Do(driver.WithRemoteCaller(c.ctx, func(context.Context) bool { return hungUp }), command(signal))
		if accepted := err == nil && reply.Results[0].GetSignal().GetAccepted(); accepted == hungUp {
			t.Errorf("with hungUp = %v, it gave %v and %v", hungUp, reply, err)
		}
	}
}
