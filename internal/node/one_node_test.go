package node_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func awaitRest(c *nodetest.Cluster, via int, wished *api.Layout) *api.Layout {
	c.Await("the operations to end", func() bool {
		layout := c.Node(via).Layout()
		return layout.Version >= wished.Version && len(placement.Operations(layout, nil)) == 0
	})
	return c.Node(via).Layout()
}

// The others are silent, and the node is frozen. In an older format, either would have it wait for them.
func TestALoneReplicaOutlivesBothOtherNodes(t *testing.T) {
	t.Parallel()
	var (
		frozen atomic.Int64
		silent atomic.Bool
	)
	c := nodetest.Start(t, nodetest.Options{Partitions: 2, Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(frozen.Load())) }
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return severedConn{conn, &silent}, nil
		}
	}})
	c.AddNode()
	c.AddNode()
	client := connect(t, c.Addrs[0])
	client.put("key", "before")
	time.Sleep(2 * time.Second) // It has now been in touch with them.
	c.Stop(1)
	c.Stop(2)
	silent.Store(true)
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, r := range sure(admin(c.Addrs[0]).LocalStatus(t.Context(), &api.Empty{})).Replicas {
			if strings.Contains(r.Problem, "reaches no other") {
				t.Fatalf("nothing has replaced the node, and its replica says: %s", r.Problem)
			}
		}
	}
	frozen.Store(int64(2 * time.Second))
	client.put("key", "after")
}

func TestNothingTakesThePlaceOfTheNodeWithTheOnlyReplicas(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Partitions: 2})
	c.AddNode()
	c.AddNode()
	connect(t, c.Addrs[1]).put("key", "kept")
	c.Stop(0)
	empty, lines := start(t, node.Config{Advertise: c.Addrs[0], Join: c.Addrs[1:]})
	for !strings.Contains(<-lines, "holds the only replicas") {
		if empty.Layout() != nil {
			t.Fatal("an empty node has taken its place")
		}
	}
	wish := &api.Recover{GiveUp: []uint32{1}, Confirm: true, OperatorTimeMs: time.Now().UnixMilli()}
	if _, err := admin(c.Addrs[1]).Recover(t.Context(), wish); err == nil || !strings.Contains(err.Error(), "no node that answers has a copy") {
		t.Fatalf("giving it up gave %v", err)
	}
	c.Restart(0)
	connect(t, c.Addrs[2]).expect(linearizable, "key", "kept")
}

func TestAClusterGrowsFromOneNodeAndGoesBackToOneUnderLoad(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Partitions: 4})
	for range 4 {
		c.AddNode()
	}
	client, operator := connect(t, c.Addrs[4]), admin(c.Addrs[4])
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	written := 0
	writer.Go(func() {
		for ; writing.Err() == nil; time.Sleep(10 * time.Millisecond) {
			put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint(written), Value: []byte("kept")}}}
			if _, err := client.Do(writing, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err == nil {
				written++
			}
		}
	})
	awaitRest(c, 4, sure(operator.SetReplicas(t.Context(), &api.SetReplicas{Replicas: 3})))
	holder := placement.OnlyHolder(awaitRest(c, 4, sure(operator.SetReplicas(t.Context(), &api.SetReplicas{Replicas: 1}))))
	if holder == 0 {
		t.Fatalf("one replica is on several nodes: %v", c.Node(4).Layout().Partitions)
	}
	layout := awaitRest(c, 4, sure(operator.SetDuty(t.Context(), &api.SetDuty{Node: holder, Duty: api.Duty_DUTY_DRAIN})))
	next := placement.OnlyHolder(layout)
	if next == 0 || next == holder {
		t.Fatalf("the drain has left %v", layout.Partitions)
	}
	stop()
	writer.Wait()
	for i := range c.Addrs {
		if i != int(next-1) {
			c.Stop(i)
		}
	}
	client = connect(t, c.Addrs[next-1])
	for i := range written {
		client.expect(linearizable, fmt.Sprint(i), "kept")
	}
}

func TestGoingDownToOneReplicaKeepsNoDamagedCopy(t *testing.T) {
	t.Parallel()
	var rotten atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.FS = rotsInFirstFounder(&rotten)
	}})
	connect(t, c.Addrs...).put("key", "kept")
	c.Await("the first scrub", func() bool { return scrubbed(t.Context(), c).GetScrubAgeMs() > 1000 })
	damaged := scrubbed(t.Context(), c).MemberId
	rotten.Store(true)
	layout := awaitRest(c, 0, sure(admin(c.Addrs[0]).SetReplicas(t.Context(), &api.SetReplicas{Replicas: 1})))
	if placement.OnlyHolder(layout) == 1 && scrubbed(t.Context(), c).MemberId == damaged {
		t.Fatal("only the damaged copy is left")
	}
	connect(t, c.Addrs...).expect(linearizable, "key", "kept")
}

// The layout is that of the moment after the groups have grown, and before the directory has noted it.
func TestAWipedFirstNodeTakesItsPlaceOnceOthersVote(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	connect(t, c.Addrs...).put("key", "kept")
	c.Stop(0)
	layout := proto.CloneOf(c.Layout)
	for _, p := range layout.Partitions {
		p.Arriving = []uint32{2, 3}
	}
	empty, _ := start(t, node.Config{Advertise: c.Addrs[0]})
	if err := empty.TakePlace(layout); err != nil || empty.Layout() == nil {
		t.Fatalf("it has not taken its place: %v", err)
	}
}
