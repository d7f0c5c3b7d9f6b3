package fault

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/lab/cluster/delay"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// newDisk makes an empty folder the current one.
func newDisk(t *testing.T) (*Injector, *Disk) {
	t.Chdir(t.TempDir())
	in := new(Injector)
	return in, must(in.NewDisk(t.TempDir()))
}

func writeSynced(d *Disk, name, text string) vfs.File {
	f := must(d.Create(name, ""))
	must(f.Write([]byte(text)))
	check(f.Sync())
	return f
}

func expectFiles(t *testing.T, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	check(fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			got[name] = string(must(os.ReadFile(name)))
		}
		return err
	}))
	if !maps.Equal(got, want) {
		t.Errorf("the disk holds %q, want %q", got, want)
	}
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	_, d := newDisk(t)
	grown, overwritten := writeSynced(d, "grown", "abc"), writeSynced(d, "overwritten", "abcdef")
	for _, name := range []string{"replaced", "removed", "gone", "recreated"} {
		check(writeSynced(d, name, "old").Close())
	}
	check(d.Remove("gone"))
	check(must(d.OpenDir(".")).Sync())

	must(grown.Write([]byte("def")))
	check(grown.Close())
	must(overwritten.WriteAt([]byte("X"), 0))
	check(overwritten.SyncData())
	must(overwritten.WriteAt([]byte("YYYYYYY"), 2))
	must(overwritten.WriteAt([]byte("ZZ"), 1))
	writeSynced(d, "draft", "new")
	check(d.Rename("draft", "replaced"))
	writeSynced(d, "recreated", "new")
	check(d.MkdirAll("a/b", 0o755))
	check(d.Link("grown", "a/b/link"))
	check(d.RemoveAll("removed"))
	expectFiles(t, map[string]string{"grown": "abcdef", "overwritten": "XZZYYYYYY", "replaced": "new", "recreated": "new", "a/b/link": "abcdef"})

	must(d.PowerOff())
	expectFiles(t, map[string]string{"grown": "abc", "overwritten": "Xbcdef", "replaced": "old", "recreated": "old", "removed": "old"})
}

func TestAFailedSyncLosesItsWritesAndAFullDiskRefusesThem(t *testing.T) {
	in, d := newDisk(t)
	f := writeSynced(d, "log", "abc")
	must(f.Write([]byte("def")))
	broken := Conditions{FailSync: true, DiskFull: true}
	in.Set(broken)
	if _, err := f.Write([]byte("ghi")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write: got %v, want ENOSPC", err)
	}
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("sync: got %v, want EIO", err)
	}
	if hits := in.Set(Conditions{}); hits.Of(broken) != 2 || hits.Of(Conditions{Skew: 1}) != 0 {
		t.Errorf("the hits are %v, want one write and one sync", hits)
	}
	check(f.Sync())
	expectFiles(t, map[string]string{"log": "abc"})
}

func TestReadsFailUntilTheDiskIsHealed(t *testing.T) {
	in, d := newDisk(t)
	writeSynced(d, "log", "abc")
	f, b, broken := must(d.Open("log")), make([]byte, 3), Conditions{FailRead: true}
	defer f.Close()
	in.Set(broken)
	_, first := f.Read(b)
	_, second := f.ReadAt(b, 0)
	if hits := in.Set(Conditions{}); !errors.Is(first, syscall.EIO) || !errors.Is(second, syscall.EIO) || hits.Of(broken) != 2 {
		t.Errorf("got %v and %v with the hits %v, want EIO twice", first, second, hits)
	}
	if must(f.ReadAt(b, 0)); string(b) != "abc" {
		t.Errorf("read %q", b)
	}
}

func TestACutLosesOneDirectionAndBreaksTheConnectionWhenItHeals(t *testing.T) {
	in, listener := new(Injector), must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	addr := listener.Addr().String()
	near, far := must(in.Dial(t.Context(), "tcp", addr)), must(listener.Accept())
	defer far.Close()

	must(near.Write([]byte("before")))
	in.Set(Conditions{DropTo: []string{addr}})
	must(near.Write([]byte("during")))
	must(far.Write([]byte("x")))
	must(io.ReadFull(near, make([]byte, 1)))
	in.Set(Conditions{})
	if _, err := near.Write([]byte("after")); err == nil {
		t.Fatal("a stream with a hole in it went on")
	}
	if got := string(must(io.ReadAll(far))); got != "before" {
		t.Errorf("the peer received %q", got)
	}
}

func TestAWriteWaitsForItsUnluckiestPacket(t *testing.T) {
	const lost, passed = 0, 1
	draws := []float64{lost, passed, passed, lost, lost, lost, passed} // for three packets
	got := lossDelay(2*packetBytes+1, 0.05, func() (draw float64) {
		draw, draws = draws[0], draws[1:]
		return draw
	})
	if want := (10 + 20 + 40) * time.Millisecond; got != want || len(draws) > 0 {
		t.Errorf("the write waits %v, want %v, and %d draws are left", got, want, len(draws))
	}
}

func TestDropClientsCutsAClientBothWaysAndNobodyElse(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells which process holds a socket")
	}
	in := &Injector{Host: delay.Host{Clients: delay.Clients(t.TempDir())}}
	in.Set(Conditions{DropClients: true})
	listener := in.Listen(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	exchange := func() string {
		dialed, accepted := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
		defer dialed.Close()
		must(accepted.Write([]byte("greeting")))
		must(dialed.Write([]byte("request, ")))
		check(dialed.(*net.TCPConn).CloseWrite())
		heard := must(io.ReadAll(accepted))
		check(accepted.Close())
		return string(heard) + string(must(io.ReadAll(dialed)))
	}
	if got := exchange(); got != "request, greeting" {
		t.Errorf("with a process that is no client, %q got through", got)
	}
	check(in.Host.Clients.Add(os.Getpid(), 0))
	if got := exchange(); got != "" {
		t.Errorf("with a client, %q got through", got)
	}
}
