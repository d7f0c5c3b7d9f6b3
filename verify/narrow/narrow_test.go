//go:build open

package narrow_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

func TestAStepThatTakesLongToSendIsNotTakenForACrash(t *testing.T) {
	var narrow atomic.Bool
	ctx, client := t.Context(), startNode(t, &narrow)
	files, upload := keelson.NewKeys[[]byte]("files/"), keelson.NewWorkflow[string, string]("upload")
	worker := keelson.NewWorker(client)
	upload.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "stored", run.Commit("store", func(tx *keelson.Tx) error {
			for i := range 3 {
				if err := files.PutTx(tx, fmt.Sprint("{a}", i), make([]byte, 1<<20)); err != nil {
					return err
				}
			}
			return nil
		})
	})
	working, stop := context.WithCancel(ctx)
	done := make(chan error)
	go func() { done <- worker.Run(working) }()
	defer func() { stop(); <-done }()

	narrow.Store(true)
	if _, err := upload.Start(ctx, client, "{a}", ""); err != nil {
		t.Skip(err)
	}
	for began := time.Now(); time.Since(began) < 70*time.Second; time.Sleep(time.Second) {
		if info, _ := client.DescribeRun(ctx, "{a}"); info.Status == keelson.RunPaused || info.Status == keelson.RunCompleted {
			break
		}
	}
	narrow.Store(false)

	waiting, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if _, err := upload.Await(waiting, client, "{a}"); err != nil {
		info, _ := client.DescribeRun(ctx, "{a}")
		t.Errorf("no worker has died, and the link is fast again, but the run is %s: %v", info.Status, info.Err)
	}
}

// startNode runs a node behind a proxy. While that is narrow, each connection carries 6 Mbit/s to the node, and loses nothing.
func startNode(t *testing.T, narrow *atomic.Bool) *keelson.Client {
	dir, err := os.MkdirTemp("/dev/shm", "keelson-narrow")
	if err != nil {
		dir = t.TempDir()
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	program := filepath.Join(t.TempDir(), "keelson")
	if out, err := exec.Command("go", "build", "-o", program, "keelson.dev/keelson/cmd/keelson").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, out)
	}
	front, back := listen(t), listen(t)
	back.Close()
	addr := front.Addr().String()
	node := exec.Command(program, "node", "--dir", dir+"/node", "--listen", back.Addr().String(), "--advertise", addr, "--witness-dir", dir+"/witness")
	if err := node.Start(); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { node.Process.Kill(); node.Wait() })
	go func() {
		for {
			in, err := front.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", back.Addr().String())
			if err != nil {
				in.Close()
				continue
			}
			go func() { io.Copy(in, out); in.Close() }()
			go func() {
				defer out.Close()
				for buf := make([]byte, 32<<10); ; {
					size, err := in.Read(buf)
					if err != nil {
						return
					}
					if narrow.Load() {
						time.Sleep(time.Duration(size) * time.Second / 750_000)
					}
					out.Write(buf[:size])
				}
			}()
		}
	}()
	for try := 0; try < 300 && exec.Command(program, "cluster", "init", "--addr", addr).Run() != nil; try++ {
		time.Sleep(100 * time.Millisecond)
	}
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: addr})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}
