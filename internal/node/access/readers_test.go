package access_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func TestAReaderSeesNoLeasesSecret(t *testing.T) {
	c := start(t, nodetest.Options{})
	reader, writer := c.token("reader", api.Right_RIGHT_READ), c.token("writer", api.Right_RIGHT_WRITE)
	client := c.sdk(c.token("worker", api.Right_RIGHT_WORKER), 0)
	jobs, popping := keelson.NewQueue[string]("jobs"), keelson.NewWorkflow[string, string]("popping")
	c.must(errorOf(jobs.Push(c.ctx, client, "a job", keelson.PushOptions{Route: "run"})))
	worker := keelson.NewWorker(client)
	popping.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		pending, err := keelson.Commit(run, "pop", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[string]], error) {
			return jobs.PopTx(tx, keelson.PopOptions{Route: "run"})
		})
		if err != nil {
			return "", err
		}
		job, err := pending.Get()
		return job.Payload, err
	})
	go func() { _ = worker.Run(c.ctx) }()
	c.must(errorOf(popping.Execute(c.ctx, client, "run", "")))

	wish := &api.History{RunId: "run"}
	for _, holder := range []trust.Client{reader, writer} {
		unary, err := apiconnect.NewWorkflowsClient(holder.At(c.Addrs[0])).History(c.ctx, wish)
		c.must(err)
		d, err := driver.Connect(c.ctx, driver.Options{Addrs: c.Addrs, Client: holder})
		c.must(err)
		query := &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_History{History: wish}}
		thinly := c.sendByThinLink(holder, c.Addrs[0], &api.ThinRequest{Kind: &api.ThinRequest_Query{Query: query}})()
		batched, err := d.Ask(c.ctx, query)
		d.Close()
		c.must(err)
		for name, history := range map[string]*api.HistoryResult{
			"HTTP": unary, "a connection": batched.GetHistory(), "a thin link": thinly.GetHistory(),
		} {
			secret, _, _, ok := api.ParseLease(history.Events[0].Effects[0].Jobs[0].Lease)
			c.want("the lease is hidden over "+name, ok && secret == 0, holder.Token == reader.Token)
		}
	}
	history, err := c.sdk(reader, 0).RunHistory(c.ctx, "run")
	c.must(err)
	c.must(worker.Replay(history))
}
