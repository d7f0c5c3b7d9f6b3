// Package s3test runs a real S3 server for tests: SeaweedFS, on loopback, with its telemetry off.
package s3test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The server has one bucket, and knows one key.
const (
	Bucket    = "keelson"
	AccessKey = "test-key"
	SecretKey = "test-secret"
)

const startTime = 2 * time.Minute

// Server is one that is ready.
type Server struct {
	// Endpoint is its URL.
	Endpoint string
	// Client reaches it without any of the product's code.
	Client *minio.Client

	group int // of processes
}

// Environment has what a program needs to reach the server, and none of the machine's own settings for AWS.
func (s *Server) Environment() []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "AWS_") })
	return append(env, "AWS_ENDPOINT_URL="+s.Endpoint, "AWS_ACCESS_KEY_ID="+AccessKey, "AWS_SECRET_ACCESS_KEY="+SecretKey,
		"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
}

// Freeze stops the server's process until thaw is called. Its sockets stay open.
func (s *Server) Freeze() (thaw func() error, err error) {
	return func() error { return syscall.Kill(-s.group, syscall.SIGCONT) }, syscall.Kill(-s.group, syscall.SIGSTOP)
}

// Start is for a program that is no test, and may be called once. It must run within the source.
func Start() (_ *Server, end func(), _ error) {
	server, err := shared()
	return server, stop, err
}

var (
	shared = sync.OnceValues(start)
	stop   = func() {}
)

// Main runs a package's tests with the server's credentials and none of the machine's own settings for AWS.
// It then ends the server, if one of them has asked for it.
func Main(m interface{ Run() int }) int {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			_ = os.Unsetenv(name)
		}
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		_ = os.Setenv(name, value)
	}
	defer func() { stop() }()
	return m.Run()
}

// Shared gives the server of a package that uses Main. The first call installs and starts it.
func Shared(t testing.TB) *Server {
	t.Helper()
	server, err := shared()
	if err != nil {
		t.Fatal(err)
	}
	return server
}

func install() (weed string, err error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	installer := exec.Command(filepath.Join(filepath.Dir(string(module)), "tools", "seaweedfs"))
	installer.Stderr = os.Stderr
	path, err := installer.Output()
	return string(bytes.TrimSpace(path)), err
}

// start tries again, since another process may take a port between its choice and its use.
func start() (server *Server, err error) {
	weed, err := install()
	if err != nil {
		return nil, err
	}
	for range 3 {
		if server, err = startOnce(weed); err == nil {
			break
		}
		stop()
	}
	return server, err
}

func startOnce(weed string) (*Server, error) {
	dir, err := os.MkdirTemp("", "s3-")
	if err != nil {
		return nil, err
	}
	config := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		AccessKey, SecretKey)
	ports, addr, err := portFlags()
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600)); err != nil {
		return nil, err
	}
	// The shell ends the server when its input closes, which happens too if the tests crash or are killed.
	const keeper = `"$@" & server=$!; exec 3<&0; (read -r _ <&3; kill -9 $server) >/dev/null 2>&1 & wait $server`
	cmd := exec.Command("sh", append([]string{"-c", keeper, "sh", weed, "-logtostderr", "server", "-master.peers=none", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.iam=false", "-s3.port.iceberg=0"}, ports...)...)
	var log bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, &log, &log, &syscall.SysProcAttr{Setpgid: true}
	input, err := cmd.StdinPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	running, ended := context.WithCancel(context.Background())
	go func() {
		_ = cmd.Wait() // It ends by a signal.
		ended()
	}()
	stop = func() {
		_ = input.Close()
		<-running.Done()
		_ = os.RemoveAll(dir)
		for _, flag := range ports { // The server names these sockets after its ports, and has no flag for most of them.
			_, port, _ := strings.Cut(flag, "=")
			sockets, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		}
	}
	client, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err == nil {
		err = awaitWrites(running, client)
	}
	if err != nil {
		stop()
		return nil, fmt.Errorf("start SeaweedFS: %w\n%s", err, &log)
	}
	return &Server{"http://" + addr, client, cmd.Process.Pid}, nil
}

func portFlags() (flags []string, s3Addr string, err error) {
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, "", err
			}
			defer listener.Close()
			flags, s3Addr = append(flags, fmt.Sprintf("-%s.%s=%d", part, flag, listener.Addr().(*net.TCPAddr).Port)), listener.Addr().String()
		}
	}
	return flags, s3Addr, nil
}

// awaitWrites waits for more than the port, which opens before there is a volume to write to.
func awaitWrites(ctx context.Context, client *minio.Client) error {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	data := make([]byte, 1<<20)
	for {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // It may exist by now.
		_, err := client.PutObject(ctx, Bucket, "ready", bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
