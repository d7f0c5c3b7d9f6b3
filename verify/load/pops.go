package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// fragileLease is longer than the five seconds within which a job that nobody saw must be given back.
const fragileLease = 8 * time.Second

func (l *Load) startFragileJobs(context.Context) error {
	l.repeat(l.writers, 8, 200*time.Millisecond, l.abandonPops)
	l.behind = append(l.behind, func(ctx context.Context) error {
		for _, queue := range l.unseen.all() {
			if info, err := keelson.NewQueue[string](queue).Describe(ctx, l.auditor.sdk); err != nil {
				return err
			} else if info.Leased > 0 {
				return fmt.Errorf("the queue %s has %+v", queue, info)
			}
		}
		return nil
	})
	return nil
}

// abandonPops gives a queue of its own one job with one attempt, among pops that give up after a moment. Keelson
// need give a job back only if it can reach the partition, so all goes through one client or node, and a
// read after each pop shows whether that could.
func (l *Load) abandonPops(a *actor) {
	node := a.pick(l.target.Nodes)
	e := &episode{actor: a, queue: record.Fragile + a.unique()}
	e.web = httpDoor{Target: l.target, client: l.web, pickNode: func() string { return node }}
	if a.IntN(3) > 0 {
		e.route = e.queue
	}
	if a.prefersHTTP() && a.IntN(2) == 0 {
		// A hang-up that races with the answer may cost an attempt, so this one is well before the push.
		e.try(record.Op{Kind: record.HangUp, Name: e.queue}, 8*time.Second, e.hangUp)
		e.reach()
		time.Sleep(200 * time.Millisecond)
	}
	var pusher sync.WaitGroup
	delay := a.upTo(300 * time.Millisecond)
	pusher.Go(func() {
		time.Sleep(delay)
		a.try(record.Op{Kind: record.Offer, Name: e.queue, Value: e.queue}, 2*time.Second, e.push)
	})
	seen := false
	for end := time.Now().Add(1500 * time.Millisecond); !seen && time.Now().Before(end); {
		if seen = e.pop(); !e.reach() {
			break
		}
	}
	pusher.Wait()
	if !seen {
		l.unseen.add(e.queue)
		time.Sleep(time.Second) // for a job that the last pop took
		e.reach()
	}
}

// episode is the life of one queue, whose name is also the route of its job. Its pops name that, or none.
type episode struct {
	*actor
	queue, route string
	// web is copied for each request, since the push goes beside the others.
	web httpDoor
}

func (e *episode) push(ctx context.Context, op *record.Op) (err error) {
	if web := e.web; e.prefersHTTP() {
		_, err = web.call(ctx, op, "Queues/Push", object{"queue": e.queue, "route": e.queue, "payload": []byte(op.Value), "maxAttempts": 1})
	} else {
		_, err = keelson.NewQueue[string](e.queue).Push(ctx, e.sdk, op.Value, keelson.PushOptions{Route: e.queue, MaxAttempts: 1})
	}
	return err
}

func (e *episode) reach() bool {
	send := sdkDoor{e.sdk}.send
	if web := e.web; e.prefersHTTP() {
		send = web.send
	}
	return e.try(record.Op{Kind: record.Reach, Name: e.queue}, time.Second, func(ctx context.Context, op *record.Op) error {
		return send(ctx, &record.Op{Kind: record.Get, Name: "{" + op.Name + "}"})
	}).Outcome == record.OK
}

func (e *episode) popRequest(wait time.Duration) object {
	return object{"queue": e.queue, "route": e.route, "leaseMs": fragileLease.Milliseconds(), "waitMs": wait.Milliseconds()}
}

func (e *episode) hangUp(ctx context.Context, op *record.Op) error {
	web := e.web
	web.hangUpAfter = e.upTo(100*time.Millisecond) + time.Millisecond
	_, err := web.call(ctx, op, "Queues/Pop", e.popRequest(30*time.Second))
	return err
}

// pop gives up at its deadline, or over HTTP at the end of its wait. It acks the job if it gets it.
func (e *episode) pop() (seen bool) {
	patience, wait := e.upTo(120*time.Millisecond), 30*time.Second
	if e.prefersHTTP() && e.IntN(2) == 0 {
		patience, wait = time.Second, patience
	}
	pop := e.try(record.Op{Kind: record.Poll, Name: e.queue}, patience, func(ctx context.Context, op *record.Op) error {
		if web := e.web; e.prefersHTTP() {
			r, err := web.call(ctx, op, "Queues/Pop", e.popRequest(wait))
			for _, job := range r.Jobs {
				op.Value, op.Key = string(job.Payload), job.Lease
			}
			return err
		}
		job, err := keelson.NewQueue[string](e.queue).Pop(ctx, e.sdk, keelson.PopOptions{Lease: fragileLease, Route: e.route})
		op.Value, op.Key = job.Payload, string(job.Lease)
		return err
	})
	if seen = pop.Key != "" && pop.Outcome == record.OK; seen {
		e.do(under(pop, record.Ack))
	}
	return seen
}
