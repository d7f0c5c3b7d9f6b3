package member

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/wire/transport"
)

// A round trip is the shortest of up to so many pings on one connection, so neither the handshake nor a busy moment counts.
// They end early at one that is quicker than promptPing.
const (
	pingsPerRoundTrip = 5
	promptPing        = time.Millisecond
	echoesPerPing     = 8
	// awakeTick is how often a ping's timer looks whether the process runs.
	awakeTick = time.Millisecond
)

// The shortest ping shows no loss. So up to lossPings of several packets follow, for at most lossTime. One that takes
// resendTime longer than the shortest has waited for a packet to be sent again, and the mean of such waits is added.
const (
	lossPings  = 32
	lossTime   = time.Second
	resendTime = 150 * time.Millisecond
	// leastResendWait is the kernel's shortest time-out for a packet.
	leastResendWait = 200 * time.Millisecond
)

var paddedPing = http.Header{"Keelson-Padding": {strings.Repeat("x", 3000)}}

// measured is the member as a fitness.Network. It takes no detours, since Raft would not.
type measured struct{ *Member }

func (m measured) CutLinks() int { return len(m.detours.Detours()) }

func (m measured) others(partition uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(m.Layout().Partition(partition).GetNodes()), func(id uint32) bool { return id == m.ID })
}

func (m measured) RoundTrip(ctx context.Context, partition uint32) (longest time.Duration) {
	var pinging sync.WaitGroup
	defer pinging.Wait()
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	others := m.others(partition)
	trips := make(chan time.Duration, len(others))
	for _, node := range others {
		pinging.Go(func() {
			trips <- m.pings.get(ctx, m.life, node, func(ctx context.Context) time.Duration { return m.shortestPing(ctx, node) })
		})
	}
	needed := (len(others) + 1) / 2 // The node itself completes the majority.
	for range others {
		if trip := <-trips; trip > 0 {
			longest = max(longest, trip)
			if needed--; needed == 0 {
				return longest
			}
		}
	}
	return 0
}

// shortestPing is 0 if the node does not answer.
func (m measured) shortestPing(ctx context.Context, node uint32) time.Duration {
	client := m.cfg.Peers.HTTP(1)
	defer client.CloseIdleConnections()
	var times pingTimes
	for i := 0; i < pingsPerRoundTrip && (i == 0 || times.whole > promptPing); i++ {
		var err error
		began := time.Now()
		awake := timeAwake(func() { _, err = m.pingWith(ctx, client, node, nil) })
		switch {
		case err != nil && i < 2: // The first may have spent its time on the handshake.
			return 0
		case err != nil:
			return times.ofLink()
		}
		whole := time.Since(began)
		if echo := timeEcho(); i == 0 {
			times = pingTimes{whole, awake, echo}
		} else {
			times = pingTimes{min(times.whole, whole), min(times.awake, awake), min(times.echo, echo)}
		}
	}
	return times.ofLink() + m.meanResend(ctx, client, node, times.whole)
}

func (m measured) meanResend(ctx context.Context, client *http.Client, node uint32, shortest time.Duration) time.Duration {
	deadline, _ := ctx.Deadline() // It leaves time to answer whoever has asked.
	ctx, cancel := context.WithTimeout(ctx, min(lossTime, time.Until(deadline)/2))
	defer cancel()
	var waited, pings time.Duration
	for err := ctx.Err(); pings < lossPings && err == nil; pings++ {
		var resent uint32
		began := time.Now()
		took := timeAwake(func() { resent, err = m.pingForLoss(ctx, client, node) })
		if resent > 0 { // The wait was real, though a starved process has slept through it.
			took = max(took, min(time.Since(began), shortest+time.Duration(resent)*leastResendWait))
		}
		if late := took - shortest; late >= resendTime {
			waited += late
		}
	}
	return waited / max(pings, 1)
}

// pingForLoss sends a padded ping, and gives the kernel's count of the packets that it has sent again for that.
func (m measured) pingForLoss(ctx context.Context, client *http.Client, node uint32) (resent uint32, err error) {
	var count atomic.Pointer[func() uint32]
	count.Store(new(func() uint32 { return 0 }))
	// The end of its context closes the connection, so the kernel is asked first.
	pinging, cancel := context.WithCancel(context.WithoutCancel(ctx))
	end := sync.OnceValue(func() uint32 {
		defer cancel()
		return (*count.Load())()
	})
	defer context.AfterFunc(ctx, func() { end() })()
	_, err = m.pingWith(httptrace.WithClientTrace(pinging, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		before := transport.PathOf(got.Conn).Resent
		count.Store(new(func() uint32 { return max(transport.PathOf(got.Conn).Resent, before) - before }))
	}}), client, node, paddedPing)
	return end(), err
}

// pingTimes are each the least of several tries: a whole ping, its timeAwake, and a timeEcho.
type pingTimes struct{ whole, awake, echo time.Duration }

// ofLink is the greater of two lower bounds. A link's delay passes during stalls too, so the time awake may be far too short.
// But if an echo gets through between two stalls and no ping does, the link is to blame.
func (p pingTimes) ofLink() time.Duration { return max(p.awake, p.whole-p.echo) }

// timeEcho is how long an exchange takes that uses no link, and waits for the scheduler more often than a ping does.
// It is longer than any ping if it fails.
func timeEcho() time.Duration {
	from, to, err := os.Pipe()
	if err != nil {
		return peers.AskTime
	}
	defer from.Close()
	defer to.Close()
	began, read := time.Now(), make(chan error, 1)
	for range echoesPerPing {
		go func() {
			go to.WriteString("x") //nolint:errcheck // An open pipe takes one byte.
			_, err := from.Read(make([]byte, 1))
			read <- err
		}()
		if runtime.Gosched(); <-read != nil {
			return peers.AskTime
		}
	}
	return time.Since(began)
}

// timeAwake is how long work takes, without the time in which this process is too starved to run a timer. A leader is
// the busiest replica of its group, and on a crowded machine that would otherwise look like a slow link. It is never 0.
func timeAwake(work func()) time.Duration {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	ticker := time.NewTicker(awakeTick)
	defer ticker.Stop()
	awake := time.Microsecond
	for last, over := time.Now(), false; !over; {
		select {
		case <-done:
			over = true
		case <-ticker.C:
		}
		now := time.Now()
		awake, last = awake+min(now.Sub(last), 2*awakeTick), now
	}
	return awake
}

// MeasureOthers lets one group's answer stand for all that lie on the same nodes, since they have the same disks and links.
func (m measured) MeasureOthers(ctx context.Context, partition uint32) map[uint32]*nodepb.Measurement {
	layout, others := m.Layout(), m.others(partition)
	answers := peers.Survey(others, func(node uint32) *nodepb.Measurement {
		key := fmt.Sprint(node, slices.Sorted(slices.Values(others)))
		return m.measurements.get(ctx, m.life, key, func(ctx context.Context) *nodepb.Measurement {
			// One that does not answer is no candidate, whatever the reason.
			answer, _ := m.cfg.Peers.Only(layout, node).Fitness(layout.Addr(node)).Measure(ctx, &nodepb.Group{ClusterId: layout.ClusterId, Partition: partition})
			return answer
		})
	})
	measurements := map[uint32]*nodepb.Measurement{}
	for i, answer := range answers {
		if answer != nil {
			measurements[others[i]] = answer
		}
	}
	return measurements
}

// Measure answers another replica's MeasureOthers.
func (m *Member) Measure(ctx context.Context, partition uint32) (*nodepb.Measurement, error) {
	hosted := m.Replicas.Get(partition)
	if hosted == nil {
		return nil, errNoReplica
	}
	measurement := hosted.Fitness.Measure(ctx)
	measurement.Yielded = slices.ContainsFunc(m.Replicas.All(), func(h *hosting.Hosted) bool { return h.Fitness.HasYielded() })
	return measurement, nil
}
