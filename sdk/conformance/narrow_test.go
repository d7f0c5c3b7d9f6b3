package conformance

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/node/thin"
)

// narrowBytesPerSecond makes the largest value take longer to send than a lease lasts.
const narrowBytesPerSecond = 250_000

// narrowListener accepts connections that bring no more than that, and lose nothing.
type narrowListener struct{ net.Listener }

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return narrowConn{conn}, err
}

type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 8<<10)])
	time.Sleep(time.Duration(n) * time.Second / narrowBytesPerSecond)
	return n, err
}

// With several nodes, the worker also leaves a link on which it gets no answers.
func TestAWorkerDoesNotLoseItsLeaseToALargeStepOnANarrowLink(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Nodes: nodes, Partitions: 1})
			eachSDK(t, func(t *testing.T, sdk string) {
				f := startFronts(t, c, frontRules{narrow: true})
				user := client{startSubject(t, sdk), t, newPlace(c)}
				worker := client{user.subject, t, with(user.options, "addr", f.first)}.begin("work")
				user.begin(`execute {"run": "r", "steps": [{"op": "large", "count": %d}]}`, api.MaxValueBytes-2).value()
				worker.stop()
			})
		})
	}
}

// narrowBackBytesPerSecond makes the largest input take longer to arrive than an idle lease needs to begin to doze, and then to run out.
const narrowBackBytesPerSecond = 100_000

type narrowBackListener struct{ net.Listener }

func (l narrowBackListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return narrowBackConn{conn}, err
}

type narrowBackConn struct{ net.Conn }

func (c narrowBackConn) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, 4<<10) {
		n, err := c.Conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
		time.Sleep(time.Duration(n) * time.Second / narrowBackBytesPerSecond)
	}
	return written, nil
}

func TestAWorkerDoesNotLoseItsLeaseToALargeClaimOnANarrowLink(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 3, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		f := startFronts(t, c, frontRules{narrowBack: true})
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := client{user.subject, t, with(user.options, "addr", f.first)}.begin("work")
		user.begin(`execute {"run": "r", "steps": [{"op": "now", "value": %q}]}`, strings.Repeat("x", 1_000_000)).value()
		worker.stop()
	})
}

// The page takes longer to arrive than a client ever waits for a link that gives no answer.
func TestALargePageArrivesOverANarrowLink(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 3, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		const records = 12
		f := startFronts(t, c, frontRules{narrowBack: true})
		writer := client{startSubject(t, sdk), t, newPlace(c)}
		for range records {
			writer.begin(`append {"name": "s", "values": [%q]}`, strings.Repeat("x", narrowBackBytesPerSecond)).value()
		}
		read := client{writer.subject, t, with(writer.options, "addr", f.first)}.begin(`read {"name": "s"}`).value()
		if got := strings.Count(fmt.Sprint(read), "x"); got != records*narrowBackBytesPerSecond {
			t.Errorf("read %d bytes", got)
		}
	})
}

// narrowThinListener narrows only thin links, and not those of the driver that serves them.
type narrowThinListener struct{ net.Listener }

func (l narrowThinListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &narrowThinConn{Conn: conn}, err
}

type narrowThinConn struct {
	net.Conn
	thin atomic.Bool
}

func (c *narrowThinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.HasPrefix(p[:n], []byte("GET "+thin.Path)) {
		c.thin.Store(true)
	}
	return n, err
}

func (c *narrowThinConn) Write(p []byte) (int, error) {
	if c.thin.Load() {
		return narrowBackConn{c.Conn}.Write(p)
	}
	return c.Conn.Write(p)
}

// The job takes longer to arrive than a pop waits for a silent partition. To give it up would only put a copy on the link behind it.
func TestAPopWaitsForAJobThatIsArriving(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		var delivered atomic.Int32
		narrow := func(l net.Listener) net.Listener { return narrowThinListener{l} }
		f := startFronts(t, c, frontRules{narrowBack: sdk != "python", wrap: narrow, onAnswer: func(_ *api.Call, answer *api.Answer) verdict {
			if len(answer.Reply) > narrowBackBytesPerSecond {
				delivered.Add(1)
			}
			return passOn
		}})
		writer := client{startSubject(t, sdk), t, newPlace(c)}
		writer.begin(`push {"value": %q}`, strings.Repeat("x", 5*narrowBackBytesPerSecond)).value()
		client{writer.subject, t, with(writer.options, "addr", f.first)}.begin(`pop {"ms": 60000}`).want(`{"attempt": 1}`)
		if n := delivered.Load(); n > 1 {
			t.Errorf("the job was sent %d times", n)
		}
	})
}

// The partition that is asked first is down from then on. Answers to other requests keep arriving slowly, and must not keep the pop there.
func TestAPopLeavesADeadPartitionWhileOtherAnswersArrive(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		const jobs, mostDownloads = 40, 30
		var dead atomic.Pointer[uint32]
		var served atomic.Bool
		f := startFronts(t, c, frontRules{narrowBack: true, onAnswer: func(call *api.Call, answer *api.Answer) verdict {
			var cmd api.Command
			if cmd.UnmarshalVT(call.GetCommand()) != nil || len(cmd.Effects) != 1 || cmd.Effects[0].GetPop() == nil {
				return passOn
			}
			if dead.CompareAndSwap(nil, &cmd.Slot); *dead.Load() == cmd.Slot {
				answer.Reply, answer.Index = api.Errorf(api.Code_CODE_UNAVAILABLE, "no leader").Encoded(), 0
			} else {
				served.Store(true)
			}
			return passOn
		}})
		writer := client{startSubject(t, sdk), t, newPlace(c)}
		writer.begin(`put {"key": "large", "value": %q}`, strings.Repeat("x", 3*narrowBackBytesPerSecond/2)).value()
		for i := range jobs {
			writer.begin(`push {"value": "%d"}`, i).value()
		}
		user := client{writer.subject, t, with(writer.options, "addr", f.first)}
		pop := user.begin(`pop {"ms": 120000}`)
		for downloads := 0; !served.Load(); downloads++ {
			if downloads == mostDownloads {
				t.Fatal("the other partition was never asked")
			}
			user.begin(`get {"key": "large"}`).value()
		}
		pop.value()
	})
}

const burstBytes = 100_000

type burstyListener struct{ net.Listener }

func (l burstyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &burstyConn{Conn: conn}, err
}

type burstyConn struct {
	net.Conn
	sent int
}

func (c *burstyConn) Write(p []byte) (int, error) {
	if c.sent += len(p); c.sent > burstBytes {
		c.sent = 0
		time.Sleep(1500 * time.Millisecond) // That is longer than a link may otherwise be silent.
	}
	return c.Conn.Write(p)
}

func TestALargeAnswerArrivesOverALinkThatStalls(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 3, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		const size = 5 * burstBytes / 2
		f := startFronts(t, c, frontRules{narrowBack: true, bursty: true})
		writer := client{startSubject(t, sdk), t, newPlace(c)}
		writer.begin(`append {"name": "s", "values": [%q]}`, strings.Repeat("x", size)).value()
		read := client{writer.subject, t, with(writer.options, "addr", f.first)}.begin(`read {"name": "s"}`).value()
		if got := strings.Count(fmt.Sprint(read), "x"); got != size {
			t.Errorf("read %d bytes", got)
		}
	})
}

type stallingListener struct {
	net.Listener
	stall time.Duration
}

func (l stallingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return stallingConn{conn, l.stall}, err
}

type stallingConn struct {
	net.Conn
	stall time.Duration
}

func (c stallingConn) Write(p []byte) (int, error) {
	if len(p) < burstBytes {
		return c.Conn.Write(p)
	}
	const head = 1000
	if n, err := c.Conn.Write(p[:head]); err != nil {
		return n, err
	}
	time.Sleep(c.stall)
	n, err := c.Conn.Write(p[head:])
	return head + n, err
}

func readOverALinkThatStalls(t *testing.T, rules frontRules, patience time.Duration) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		const size = 2 * burstBytes
		f := startFronts(t, c, rules)
		writer := client{startSubject(t, sdk), t, newPlace(c)}
		write := writer.begin(`append {"name": "s", "values": [%q]}`, strings.Repeat("x", size))
		write.value()
		idle := client{startSubject(t, sdk), t, writer.options}
		get := idle.begin(`get {"key": "k"}`)
		get.value()
		var ownLateness, idleLateness time.Duration
		defer func() { // A process that only waits is starved too, so this does not excuse an SDK that blocks itself.
			if ownLateness > 4*idleLateness+patience/2 {
				t.Errorf("the reader's process was %v late, and an idle one only %v", ownLateness, idleLateness)
			}
		}()
		reading := client{writer.subject, t, with(writer.options, "addr", f.first)}.begin(`read {"name": "s"}`)
		// An SDK counts silence in beats, so as not to blame a link for the time that its own process was kept from running.
		// That time is measured once a beat, by a request that does nothing, and is not held against it here either.
		const beat = 200 * time.Millisecond
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
			due := time.Now().Add(min(beat, time.Until(deadline)))
			select {
			case read := <-reading.answer:
				if got := strings.Count(fmt.Sprint(read.Value), "x"); got != size {
					t.Errorf("read %d bytes, with the error %v", got, read.Error)
				}
				return
			case <-time.After(time.Until(due)):
			}
			asked := time.Now()
			writer.begin(`abort {"target": %d}`, write.id).value()
			if late := time.Since(due); late > beat/20 {
				deadline, ownLateness = deadline.Add(late), ownLateness+time.Since(asked)
			}
			asked = time.Now()
			idle.begin(`abort {"target": %d}`, get.id).value()
			idleLateness += time.Since(asked)
		}
		t.Error("the answer has not arrived")
	})
}

func TestALargeAnswerArrivesOverALinkThatStallsAtItsFirstBytes(t *testing.T) {
	readOverALinkThatStalls(t, frontRules{stall: 1500 * time.Millisecond}, giveUp)
}

// Each new link begins the answer anew, and meets the same stall.
func TestALargeAnswerArrivesOverALinkThatStallsForSeconds(t *testing.T) {
	readOverALinkThatStalls(t, frontRules{stall: 5 * time.Second}, 20*time.Second)
}
