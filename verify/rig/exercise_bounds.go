//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
)

// atTheLimits goes up to each of the main limits, and one beyond.
func atTheLimits(s *script) {
	client := s.connect()
	steps, branches := keelson.NewWorkflow[int, string]("steps"), keelson.NewWorkflow[int, string]("branches")
	commit := func(run *keelson.Run) error {
		return run.Commit("add", func(tx *keelson.Tx) error { return errorOf(bait.AddTx(tx, run.ID(), 1)) })
	}
	s.work(client, func(w *keelson.Worker) {
		steps.Handle(w, func(run *keelson.Run, n int) (_ string, err error) {
			for ; n > 0 && err == nil; n-- {
				err = commit(run)
			}
			return "", err
		})
		branches.Handle(w, func(run *keelson.Run, n int) (string, error) {
			return "", keelson.Parallel(run, "all", slices.Repeat([]func(*keelson.Run) error{commit}, n)...)
		})
	})
	counted := func(wf keelson.Workflow[int, string]) func(string, int) error {
		return func(name string, n int) error {
			if _, err := wf.Start(s.ctx, client, name, n); err != nil {
				return err
			} else if err := s.endOrBlock(client, name, wf == steps); err != nil {
				return err
			} else if sum, err := bait.Get(s.soon(), client, name); err != nil || sum != int64(n) {
				return fmt.Errorf("the steps have counted to %d: %w", sum, err)
			}
			return nil
		}
	}
	var all errgroup.Group
	limit := func(what string, most int, try func(name string, n int) error) {
		all.Go(func() error {
			s.find(fmt.Sprint(most, " ", what), codeOf(try("{at "+what+"}", most)), "ok")
			s.find(fmt.Sprint("whether ", most+1, " ", what, " are too large"), errors.Is(try("{over "+what+"}", most+1), keelson.ErrTooLarge), true)
			return nil
		})
	}
	limit("bytes of a value", api.MaxValueBytes, func(name string, n int) error {
		if err := texts.Put(s.soon(), client, name, strings.Repeat("x", n)); err != nil {
			return err
		} else if value, err := texts.Get(s.soon(), client, name); len(value) != n {
			return fmt.Errorf("%d bytes came back: %w", len(value), err)
		}
		return nil
	})
	limit("bytes of a name", api.MaxNameBytes, func(_ string, n int) error { return texts.Put(s.soon(), client, strings.Repeat("x", n), "") })
	limit("operations", api.MaxOperations, func(name string, n int) error {
		return client.Transact(s.soon(), func(tx *keelson.Tx) (err error) {
			for i := range n {
				err = errors.Join(err, texts.PutTx(tx, fmt.Sprint(name, i), ""))
			}
			return err
		})
	})
	limit("records", api.MaxAppendRecords, func(name string, n int) error {
		return errorOf(lines.Append(s.soon(), client, name, make([]string, n)))
	})
	limit("unread signals", api.MaxUnreadSignals, func(name string, n int) error {
		_, err := job.Start(s.soon(), client, name, "")
		for ; n > 0 && err == nil; n-- {
			_, err = nudge.Send(s.soon(), client, name, "")
		}
		return err
	})
	limit("steps", api.MaxHistorySteps, counted(steps))
	limit("branches", api.MaxBranches, counted(branches))
	s.must(all.Wait())
}

// endOrBlock gives the error with which a run has stopped. It must have been blocked by that if blocks is set, and otherwise have failed.
func (s *script) endOrBlock(client *keelson.Client, id string, blocks bool) error {
	for ; ; time.Sleep(50 * time.Millisecond) {
		info, err := client.DescribeRun(s.ctx, id)
		switch ended := !info.EndedAt.IsZero(); {
		case err != nil:
			return err
		case blocks && ended && info.Err != nil:
			return errors.New("the run has failed: " + info.Err.Error())
		case ended, blocks && errors.Is(info.Err, keelson.ErrTooLarge):
			return info.Err
		}
	}
}

// methods lists those of the public API that are answered once, by the service's name.
func methods(keep func(service string) bool) (all []protoreflect.MethodDescriptor) {
	for file := range func(yield func(protoreflect.FileDescriptor) bool) {
		protoregistry.GlobalFiles.RangeFilesByPackage("keelson.v1", yield)
	} {
		for i := range file.Services().Len() {
			for service, j := file.Services().Get(i), 0; j < service.Methods().Len(); j++ {
				if method := service.Methods().Get(j); keep(string(service.Name())) && !method.IsStreamingServer() {
					all = append(all, method)
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b protoreflect.MethodDescriptor) int { return strings.Compare(pathOf(a), pathOf(b)) })
	return all
}

func pathOf(method protoreflect.MethodDescriptor) string {
	return fmt.Sprint("/", method.Parent().FullName(), "/", method.Name())
}

// wildRequests sends requests that decode, with a few names and extreme numbers, and then bytes that do not. A node that ends is on record.
func wildRequests(s *script) {
	all := methods(func(service string) bool { return !slices.Contains([]string{"Cluster", "Backups", "Tokens"}, service) })
	applied := 0
	for range 6000 {
		method := all[s.IntN(len(all))]
		body := string(need(protojson.Marshal(s.wild(dynamicpb.NewMessage(method.Input()), 0).Interface())))
		got := s.send(request{path: pathOf(method), body: body, headers: map[string]string{"Connect-Timeout-Ms": "50"}})
		applied += oneIf(got.status == http.StatusOK)
		if got.status == 0 || got.status == http.StatusInternalServerError {
			s.find(fmt.Sprintf("%s %.2000s", pathOf(method), body), got.body, "a result or a refusal")
		}
	}
	s.find("whether some wild requests were carried out", applied > 100, true)
	for i := range 300 {
		noise := make([]byte, s.IntN(1<<s.IntN(16)))
		for j := range noise {
			noise[j] = byte(s.IntN(1 << (1 + i%8)))
		}
		conn := need(net.Dial("tcp", s.Addrs[i%len(s.Addrs)]))
		_ = conn.SetDeadline(time.Now().Add(10 * time.Millisecond)) // the node may answer or hang up as it likes
		_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\nKeelson-Revision: 3\r\n\r\n%s", api.CallsPath, conn.RemoteAddr(), noise)
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
	s.find("a deeply nested request", s.send(request{path: "/keelson.v1.Transactions/Commit", body: `{"effects":` + strings.Repeat("[", 1<<20)}).status, http.StatusBadRequest)
	s.serves("after wild requests")
	s.killAll()
	s.serves("once they have been replayed")
}

func (s *script) wild(m protoreflect.Message, depth int) protoreflect.Message {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		field := fields.Get(i)
		odds := 4
		if field.ContainingOneof() != nil {
			odds = max(3, field.ContainingOneof().Fields().Len()/2)
		} else if i < 2 { // these are mostly the names that a request needs
			odds = 1
		}
		switch {
		case depth > 4 || field.IsMap() || s.IntN(odds) > 0:
		case field.IsList():
			for list := m.Mutable(field).List(); list.Len() == 0 || s.IntN(3) == 0; {
				list.Append(s.wildValue(field, list.NewElement(), depth))
			}
		default:
			m.Set(field, s.wildValue(field, m.NewField(field), depth))
		}
	}
	return m
}

func (s *script) wildValue(field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	number := []uint64{0, 1, 1, 2, 1000, math.MaxInt32, math.MaxUint32, 1 << 53, math.MaxInt64, 1 << 63, math.MaxUint64}[s.IntN(11)]
	text := []string{"{a}", "{a}", "{a}", "{a}b", "a", "1", "9223372036854775807", "", "{", "{}", "@every 1s", "* * 31 2 *", strings.Repeat("é", 256), "keelson.undelivered"}[s.IntN(14)]
	switch zero.Interface().(type) {
	case protoreflect.Message:
		return protoreflect.ValueOfMessage(s.wild(zero.Message(), depth+1))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(s.IntN(field.Enum().Values().Len() + 1)))
	case string:
		return protoreflect.ValueOfString(text)
	case []byte:
		return protoreflect.ValueOfBytes([]byte(text))
	case bool:
		return protoreflect.ValueOfBool(number%2 == 1)
	case int32:
		return protoreflect.ValueOfInt32(int32(number))
	case uint32:
		return protoreflect.ValueOfUint32(uint32(number))
	case int64:
		return protoreflect.ValueOfInt64(int64(number))
	case uint64:
		return protoreflect.ValueOfUint64(number)
	case float64:
		return protoreflect.ValueOfFloat64([]float64{0.5, -1, 1e-300, math.Inf(1), math.NaN()}[s.IntN(5)])
	}
	return zero
}

// hoarders sends one node all but the last byte of requests that add up to 4 GiB, beside a client that has no other node.
func hoarders(s *script) {
	const connections, size = 1024, 4 << 20
	n, body := s.nodes[0], []byte(`{"key":"k","value":"`+strings.Repeat("A", size))
	client := s.connectWith(func(o *keelson.Options) { o.Addr, o.OneConnection = n.addr, true })
	for range connections {
		conn := need(net.Dial("tcp", n.addr))
		s.ending = append(s.ending, func() { conn.Close() })
		go func() { // the node may hang up as it likes
			_, _ = fmt.Fprintf(conn, "POST /keelson.v1.Keys/Put HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", n.addr, size)
			_, _ = conn.Write(body[:size-1])
		}()
	}
	for i := range 150 {
		s.find("a write beside them", codeOf(texts.Put(s.within(5*time.Second), client, strconv.Itoa(i), "")), "ok")
		time.Sleep(100 * time.Millisecond)
	}
	var peak int
	_, rest, _ := strings.Cut(string(need(os.ReadFile(fmt.Sprint("/proc/", n.pid.Load(), "/status")))), "VmHWM:")
	need(fmt.Sscan(rest, &peak))
	s.find(fmt.Sprintf("whether the node's peak of %d KiB is under 1 GiB", peak), peak < 1<<20, true)
}

// wave has 250,000 timers and as many leases come due at one time, beside a client, a queue and a workflow that are to be served meanwhile.
func wave(s *script) {
	const each, batch, routes = 250_000, 250, 1000
	client, queue, sleeper := s.connect(), keelson.NewQueue[string]("wave"), keelson.NewWorkflow[string, string]("sleeper")
	due := time.Now().Add(150 * time.Second)
	var woken, early atomic.Int64
	s.work(client, func(w *keelson.Worker) {
		chime.Handle(w, func(run *keelson.Run, _ string) (string, error) {
			return "", keelson.Sleep(run, "nap", 10*time.Millisecond)
		})
	})
	s.work(client, func(w *keelson.Worker) {
		sleeper.Handle(w, func(run *keelson.Run, _ string) (string, error) {
			if err := keelson.SleepUntil(run, "nap", due); err != nil {
				return "", err
			}
			woken.Add(1)
			early.Add(int64(oneIf(time.Until(due) > 2*time.Millisecond)))
			return "", nil
		})
	})
	var senders errgroup.Group
	senders.SetLimit(4)
	for i := range each / batch {
		route := strconv.Itoa(i % routes)
		for _, do := range [][]func(*keelson.Tx, int) error{
			{func(tx *keelson.Tx, j int) error {
				return errorOf(sleeper.StartTx(tx, fmt.Sprintf("{%s}%d-%d", route, i, j), ""))
			}},
			{
				func(tx *keelson.Tx, _ int) error {
					return errorOf(queue.PushTx(tx, "", keelson.PushOptions{Route: route}))
				},
				func(tx *keelson.Tx, _ int) error {
					return errorOf(queue.PopTx(tx, keelson.PopOptions{Route: route, Lease: time.Until(due)}))
				},
			},
		} {
			senders.Go(func() (err error) {
				for _, one := range do {
					err = errors.Join(err, client.Transact(s.ctx, func(tx *keelson.Tx) (err error) {
						for j := 0; j < batch && err == nil; j++ {
							err = one(tx, j)
						}
						return err
					}))
				}
				return err
			})
		}
	}
	s.must(senders.Wait())
	anyRun := func(statuses ...keelson.RunStatus) bool {
		for _, status := range statuses {
			for _, err := range client.Runs(s.ctx, keelson.RunFilter{Workflow: "sleeper", Status: status}) {
				s.must(err)
				return true
			}
		}
		return false
	}
	time.Sleep(time.Until(due.Add(-10 * time.Second)))
	if anyRun(keelson.RunReady) {
		s.must(errors.New("the machine was too slow to set all timers in time"))
	}
	s.find("the leases before the wave", need(queue.Describe(s.soon(), client)).Leased, each)
	bystanders := keelson.NewQueue[string]("bystanders")
	stop := s.meanwhile(func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			name := fmt.Sprint("bystander-", i)
			s.find("a write beside the wave", codeOf(texts.Put(s.within(5*time.Second), client, name, "")), "ok")
			s.find("another workflow's timer", codeOf(errorOf(chime.Execute(s.within(5*time.Second), client, name, ""))), "ok")
			s.find("another queue's delay", codeOf(errors.Join(errorOf(bystanders.Push(s.within(5*time.Second), client, "", keelson.PushOptions{Delay: 10 * time.Millisecond})),
				errorOf(bystanders.Pop(s.within(5*time.Second), client, keelson.PopOptions{Lease: time.Hour})))), "ok")
			time.Sleep(100 * time.Millisecond)
		}
	})
	for woken.Load() < each && s.ctx.Err() == nil {
		time.Sleep(time.Second)
	}
	s.eventually("every run has ended", func() bool { return !anyRun(keelson.RunWaiting, keelson.RunReady, keelson.RunRunning) })
	s.eventually("every job is ready again", func() bool { return need(queue.Describe(s.soon(), client)).Ready == each })
	stop()
	s.find("the timers that fired early", early.Load(), 0)
}
