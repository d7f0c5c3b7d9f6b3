package driver_test

import (
	"context"
	"testing"
	"time"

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

func TestAKeyedSignalWithAStartIsAsOldAsItsRequest(t *testing.T) {
	t.Parallel()
	var sentMs int64
	p := &tap{onCall: func(r *request) *api.Error {
		sentMs = r.command.Id.GetFirstSentMs()
		return nil
	}}
	var arrival time.Time
	d, err := driver.Connect(t.Context(), driver.Options{
		Addrs: nodetest.Start(t, nodetest.Options{}).Addrs, Dial: p.dial, Arrival: func(context.Context) time.Time { return arrival },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	c := client{d, t, driver.WithRemoteCaller(t.Context(), func(context.Context) bool { return false })}
	for _, tc := range []struct {
		key   string
		age   time.Duration
		isOld bool
	}{{"k", 2 * time.Minute, true}, {"past the retry window", time.Hour, true}, {"", 2 * time.Minute, false}} {
		began := time.Now()
		arrival = began.Add(-tc.age)
		c.do(command(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "tip", Key: tc.key, Start: &api.Start{RunId: "r", Workflow: "w"}}}}))
		p.locked(func() {
			if age := began.Sub(time.UnixMilli(sentMs)); age > time.Minute != tc.isOld {
				t.Errorf("with the key %q, it says that it is %v old", tc.key, age)
			}
		})
	}
}
