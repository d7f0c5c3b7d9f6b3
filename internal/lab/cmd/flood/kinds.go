package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/wire/transport"
)

const (
	namespace = "flood"
	// large names a key and a queue, whose values are as large as can be, and a long stream.
	large     = "large"
	largeJobs = 512
	// The stream has largeAppends times recordsPerAppend records of recordBytes.
	largeAppends     = 64
	recordsPerAppend = 256
	recordBytes      = 4 << 10

	upgrade  = "GET " + api.CallsPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\nKeelson-Revision: 3\r\n\r\n"
	postHead = "POST /keelson.v1.%s HTTP/1.1\r\nHost: localhost\r\nKeelson-Namespace: " + namespace +
		"\r\nContent-Type: application/%s\r\nContent-Length: %d\r\n\r\n"
	getBody    = `{"key":"` + large + `"}`
	pollBody   = `{"key":"quiet","prefix":true,"waitMs":30000}`
	followBody = `{"stream":"` + large + `","limit":1000}`
)

// A behavior is the life of one connection.
type behavior func(context.Context, *flood) error

var (
	getLarge = fmt.Sprintf(postHead, "Keys/Get", "json", len(getBody)) + getBody
	// followLarge has its one message in an envelope, as a streaming call needs.
	followLarge = fmt.Sprintf(postHead, "Streams/Follow", "connect+json", 5+len(followBody)) +
		string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(followBody)))) + followBody
	// endlessHeaders are nearly as long as a node allows.
	endlessHeaders = "GET /livez HTTP/1.1\r\nHost: localhost\r\nPadding: " + strings.Repeat("x", 60<<10)
	// padding makes a call nearly as large as a request may be.
	padding     = make([]byte, api.MaxCommandBytes-1024)
	paddedGrant = &api.Grant{Namespace: string(padding)}
	paddedWatch = append(api.Encode(&api.Query{Namespace: string(padding)}), watch(nil).Query...)
	// mostOfACommand is the body of a request that never ends.
	mostOfACommand = strings.Repeat(" ", api.MaxCommandBytes*3/4)

	// emptyRecords are about as many as a request may have: 2 bytes each on the wire, and far more once decoded.
	emptyRecords    = slices.Repeat([]*api.Effect{{Kind: &api.Effect_Append{Append: emptyAppend}}}, 15)
	emptyAppend     = &api.Append{Stream: "records", Records: make([][]byte, api.MaxAppendRecords)}
	recordsBody     = api.Encode(&api.Transaction{Effects: emptyRecords})
	transactRecords = fmt.Sprintf(postHead, "Transactions/Commit", "proto", len(recordsBody)) + string(recordsBody)
	pollPrefix      = fmt.Sprintf(postHead, "Keys/Poll", "json", len(pollBody)) + pollBody
	// listPadded names its workflow twice, and the second one counts. listLongPage is as large with a field that counts.
	listPadded   = listing(append(api.Encode(&api.ListRuns{Workflow: string(padding)}), api.Encode(&api.ListRuns{Workflow: "w"})...))
	listLongPage = listing(api.Encode(&api.ListRuns{Page: padding}))

	kinds = map[string]behavior{
		"idle":         dripping(upgrade, "\x00"),
		"idle-http":    dripping(fmt.Sprintf(postHead, "Keys/Get", "json", 2)+"{}", ""),
		"trickle":      dripping(upgrade+string(binary.AppendUvarint(nil, api.MaxCommandBytes))+mostOfACommand, " "),
		"trickle-http": dripping(fmt.Sprintf(postHead, "Keys/Put", "json", api.MaxCommandBytes)+mostOfACommand, " "),
		"trickle-grpc": trickleGRPC,
		"headers-http": dripping(endlessHeaders, "x"),
		"follow-http":  posting(followLarge),
		"padded":       calling(1, true, paddedCall),
		"padded-query": calling(1, true, paddedQuery),
		"large-puts":   calling(4, true, putLarge),
		"deaf-http":    dripping(strings.Repeat(getLarge, 32), "\r\n"),
		"reads-http":   posting(getLarge),
		"records-http": posting(transactRecords),
		"records":      calling(4, true, appendRecords),
		"deaf":         calling(32, false, get),
		"reads":        calling(32, true, get),
		"pops":         calling(32, true, pop),
		"watches":      calling(1000, true, watch),
		"puts":         calling(1000, true, put),

		// These are for a node with many partitions.
		"prefixes-http":  posting(pollPrefix),
		"lists-http":     posting(listPadded),
		"pages-http":     posting(listLongPage),
		"spread-puts":    calling(4, true, putLargeAnywhere),
		"spread-records": calling(4, true, appendRecordsAnywhere),
	}
)

// prepare stores the large key, jobs and stream, unless an earlier flood has.
func prepare(addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	d, err := driver.Connect(ctx, driver.Options{Addrs: []string{addr}})
	if err != nil {
		return err
	}
	defer d.Close()
	if reply, err := d.Ask(ctx, query(large)); err != nil || len(reply.GetKey().GetValue()) > 0 {
		return err
	}
	value := make([]byte, api.MaxValueBytes)
	rand.Read(value)
	for range largeJobs {
		push := &api.Push{Queue: large, Route: large, Payload: value, MaxAttempts: 1 << 30}
		if _, err := d.Do(ctx, command(&api.Effect{Kind: &api.Effect_Push{Push: push}})); err != nil {
			return err
		}
	}
	records := &api.Append{Stream: large, Records: slices.Repeat([][]byte{value[:recordBytes]}, recordsPerAppend)}
	for range largeAppends {
		if _, err := d.Do(ctx, command(&api.Effect{Kind: &api.Effect_Append{Append: records}})); err != nil {
			return err
		}
	}
	_, err = d.Do(ctx, command(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: large, Value: value}}}))
	return err
}

func (f *flood) withSocket(ctx context.Context, use func(net.Conn) error) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", f.addr)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	return use(socket)
}

// dripping sends first, and then drop twice a second. It never reads.
func dripping(first, drop string) behavior {
	opening := []byte(first)
	return func(ctx context.Context, f *flood) error {
		return f.withSocket(ctx, func(socket net.Conn) error {
			_, err := socket.Write(opening)
			for ; err == nil; _, err = io.WriteString(socket, drop) {
				wait.For(ctx, time.Second/2)
			}
			return err
		})
	}
}

// trickleGRPC sends most of a request over HTTP/2, where its length is not announced, and then stops.
func trickleGRPC(ctx context.Context, f *flood) error {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	connection := &http.Transport{Protocols: &protocols}
	defer connection.CloseIdleConnections()
	rest, neverWritten := io.Pipe()
	defer neverWritten.Close()
	defer context.AfterFunc(ctx, func() { neverWritten.Close() })()
	envelope := string(binary.BigEndian.AppendUint32([]byte{0}, api.MaxCommandBytes))
	body := struct {
		io.Reader
		io.Closer
	}{io.MultiReader(strings.NewReader(envelope), strings.NewReader(mostOfACommand), rest), rest}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+f.addr+"/keelson.v1.Keys/Put", body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Keelson-Namespace", namespace)
	response, err := connection.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// posting sends one request again and again.
func posting(request string) behavior {
	return func(ctx context.Context, f *flood) error {
		return f.withSocket(ctx, func(socket net.Conn) error {
			for in := bufio.NewReader(socket); ; {
				if _, err := io.WriteString(socket, request); err != nil {
					return err
				}
				response, err := http.ReadResponse(in, nil)
				if err != nil {
					return err
				}
				f.count(response.Status)
				if err := response.Body.Close(); err != nil {
					return err
				}
			}
		})
	}
}

// calling keeps a number of calls under way, and follows a refusal with another call at once.
func calling(calls int, reads bool, next func(*api.RequestId) *api.Call) behavior {
	return func(ctx context.Context, f *flood) error {
		conn, err := transport.Dial(ctx, f.addr, api.CallsPath, nil)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		id := &api.RequestId{Session: []byte(rand.Text()[:api.SessionBytes])}
		for due := calls; err == nil; {
			for ; due > 0 && err == nil; due-- {
				id.Number, id.FirstSentMs = id.Number+1, time.Now().UnixMilli()
				id.DoneBelow = id.Number - min(id.Number, uint64(calls))
				call := next(id)
				call.Tag = id.Number
				err = conn.SendWait(ctx, call)
			}
			if !reads {
				wait.For(ctx, time.Second)
				due = 1
			} else if err == nil {
				due, err = f.hear(conn)
			}
		}
		return err
	}
}

func (f *flood) hear(conn *transport.Conn) (answers int, err error) {
	messages, err := conn.Receive()
	for _, message := range messages {
		var answer api.Answer
		var reply api.Reply
		switch {
		case answer.UnmarshalVTUnsafe(message) != nil || reply.UnmarshalVTUnsafe(answer.Reply) != nil:
			f.count("garbage")
		case reply.Error != nil:
			f.count(reply.Error.Code.Name())
		case answer.Tag != 0:
			f.count("ok")
		}
	}
	return len(messages), err
}

func query(key string) *api.Query {
	return &api.Query{Namespace: namespace, Kind: &api.Query_Get{Get: &api.Get{Key: key}}}
}

func command(effects ...*api.Effect) *api.Command {
	return &api.Command{Namespace: namespace, Effects: effects}
}

func asking(q *api.Query) *api.Call {
	q.Address()
	return &api.Call{Slot: q.Slot, Query: api.Encode(q)}
}

func doing(id *api.RequestId, effects ...*api.Effect) *api.Call {
	cmd := command(effects...)
	cmd.Id = id
	_ = cmd.Address(nil) // the node would refuse it, which is counted
	return &api.Call{Slot: cmd.Slot, Command: api.Encode(cmd)}
}

func get(*api.RequestId) *api.Call { return asking(query(large)) }

func watch(*api.RequestId) *api.Call {
	return asking(&api.Query{Namespace: namespace, WaitMs: 30_000, Kind: &api.Query_Read{Read: &api.Read{Stream: "empty"}}})
}

// paddedCall is a small read that waits, in a large frame.
func paddedCall(id *api.RequestId) *api.Call {
	call := watch(id)
	call.Grant = paddedGrant // The gateway replaces it.
	return call
}

// paddedQuery is a large read that waits. It names its namespace twice, and the second one counts.
func paddedQuery(id *api.RequestId) *api.Call {
	call := watch(id)
	call.Query = paddedWatch
	return call
}

func putLarge(id *api.RequestId) *api.Call {
	return doing(id, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "overwritten", Value: padding[:api.MaxValueBytes]}}})
}

// pop leases for so short a time that the queue is never empty.
func pop(id *api.RequestId) *api.Call {
	return doing(id, &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: large, Route: large, Limit: 2, LeaseMs: 1}}})
}

func put(id *api.RequestId) *api.Call {
	return doing(id, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint("{small}", id.Number%1000), Value: id.Session}}})
}

func appendRecords(id *api.RequestId) *api.Call { return doing(id, emptyRecords...) }

// spreadNames is how many names the floods use that are spread over all partitions.
const spreadNames = 512

func anyName() string { return fmt.Sprint("spread", mathrand.N(spreadNames)) }

func putLargeAnywhere(id *api.RequestId) *api.Call {
	return doing(id, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: anyName(), Value: padding[:api.MaxValueBytes]}}})
}

func appendRecordsAnywhere(id *api.RequestId) *api.Call {
	effect := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: anyName(), Records: emptyAppend.Records}}}
	return doing(id, slices.Repeat([]*api.Effect{effect}, len(emptyRecords))...)
}

func listing(body []byte) string {
	return fmt.Sprintf(postHead, "Workflows/List", "proto", len(body)) + string(body)
}
