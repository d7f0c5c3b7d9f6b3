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

func TestAKeyedStartIsAsOldAsItsRequest(t *testing.T) {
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
	start := &api.Start{RunId: "{r}", Workflow: "w"}
	starting, push := &api.Effect{Kind: &api.Effect_Start{Start: start}}, &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q"}}}
	signal := func(key string) *api.Command {
		return command(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: start.RunId, Name: "tip", Key: key, Start: start}}})
	}
	put := func(key string) *api.Effect { return &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key}}} }
	for _, tc := range []struct {
		cmd   *api.Command
		age   time.Duration
		isOld bool
	}{
		{signal("k"), 2 * time.Minute, true},
		{signal("past the retry window"), time.Hour, true},
		{signal(""), 2 * time.Minute, false},
		{&api.Command{IdempotencyKey: "a", Effects: []*api.Effect{starting}}, 2 * time.Minute, true},
		{&api.Command{IdempotencyKey: "b", Effects: []*api.Effect{push}}, 2 * time.Minute, true},
		{&api.Command{Effects: []*api.Effect{put(api.OncePrefix + "{r}"), starting}}, 2 * time.Minute, true},
		{&api.Command{IdempotencyKey: "c", Effects: []*api.Effect{put("k")}}, 2 * time.Minute, false},
	} {
		began := time.Now()
		arrival = began.Add(-tc.age)
		c.do(tc.cmd)
		p.locked(func() {
			if age := began.Sub(time.UnixMilli(sentMs)); age > time.Minute != tc.isOld {
				t.Errorf("%v says that it is %v old", tc.cmd, age)
			}
		})
	}
}
