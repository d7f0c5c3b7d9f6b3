package s3_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/backup/objects/s3"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/s3test"
)

func TestMain(m *testing.M) { os.Exit(s3test.Main(m)) }

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func newAddress() string { return "s3://" + s3test.Bucket + "/a b+c/" + rand.Text() }

func open(t *testing.T, options s3.Options) *s3.Bucket {
	t.Helper()
	bucket, err := s3.Open(newAddress(), options)
	check(t, err)
	return bucket
}

func eachStore(t *testing.T, test func(*testing.T, objects.Store)) {
	t.Run("folder", func(t *testing.T) {
		folder := objects.Folder(filepath.Join(t.TempDir(), "new"))
		if folder.Create(t.Context(), "files/a", []byte{1}) == nil {
			t.Fatal("a write has made the store")
		}
		check(t, folder.Found(t.Context()))
		test(t, folder)
	})
	t.Run("bucket", func(t *testing.T) { test(t, open(t, s3.Options{Endpoint: s3test.Shared(t).Endpoint})) })
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	eachStore(t, func(t *testing.T, s objects.Store) {
		ctx, got := t.Context(), make([]byte, 3)
		if listed, err := s.List(ctx, "files"); len(listed) > 0 || err != nil {
			t.Fatalf("a new store has %v: %v", listed, err)
		}
		check(t, s.Create(ctx, "files/b", []byte("abcdef")), s.Create(ctx, "files/a", []byte("1")), s.Create(ctx, "files2/c", []byte("2")))
		for i, c := range []struct{ got, want error }{
			{s.Create(ctx, "files/b", []byte("uvwxyz")), objects.ErrExists},
			{objects.Put(ctx, s, "files/b", []byte("uvwxyz")), objects.ErrExists},
			{objects.Put(ctx, s, "files/b", []byte("abcdefg")), objects.ErrExists},
			{objects.Put(ctx, s, "files/b", []byte("abcdef")), nil},
			{s.Read(ctx, "files/c", 0, got), objects.ErrMissing},
			{s.Read(ctx, "files/b", 4, got), objects.ErrShort},
			{s.Read(ctx, "files/b", 9, got), objects.ErrShort},
			{s.Read(ctx, "files/b", 2, got), nil},
			{errorOf(s.Stat(ctx, "files/c")), objects.ErrMissing},
			{s.Delete(ctx, "files/c"), nil},
		} {
			if !errors.Is(c.got, c.want) {
				t.Errorf("call %d gives %v, and not %v", i, c.got, c.want)
			}
		}
		listed, err := s.List(ctx, "files")
		if string(got) != "cde" || err != nil || len(listed) != 2 || listed[0].Name != "files/a" || listed[1].Size != 6 || time.Since(listed[1].Written).Abs() > time.Hour {
			t.Fatalf("it has read %q, and listed %v: %v", got, listed, err)
		}
		if named, err := s.Stat(ctx, "files/b"); err != nil || named.Size != 6 || named.Tag != listed[1].Tag {
			t.Fatalf("by its name it is %v, and in the list %v: %v", named, listed[1], err)
		}
		check(t, s.Delete(ctx, "files/a"))
		if after, err := s.List(ctx, "files"); err != nil || len(after) != 1 || after[0].Tag != listed[1].Tag || after[0].Tag == "" {
			t.Fatalf("after a delete it has %v: %v", after, err)
		}
		ended, end := context.WithCancel(ctx)
		end()
		if listed, err := s.List(ended, "files"); err == nil {
			t.Errorf("a list that was interrupted passes for whole: %v", listed)
		}
	})
}

func TestEachRaceToCreateHasOneWinner(t *testing.T) {
	eachStore(t, func(t *testing.T, s objects.Store) {
		for race := range 2 { // The server makes each loser wait for a second.
			var winners atomic.Int32
			name := fmt.Sprint("races/", race)
			check(t, parallel.Each([]byte("abc"), func(racer byte) error {
				err := objects.Put(t.Context(), s, name, []byte{racer})
				if errors.Is(err, objects.ErrExists) {
					return nil
				}
				winners.Add(1)
				return err
			}))
			if winners.Load() != 1 {
				t.Fatalf("race %d has %d winners", race, winners.Load())
			}
		}
	})
}

func TestAListHasMoreThanOnePageAndGoesOnAfterAFailure(t *testing.T) {
	var firstPages atomic.Int32
	s := open(t, s3.Options{Endpoint: through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if query := r.URL.Query(); query.Has("continuation-token") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		} else if query.Has("list-type") && query.Get("start-after") == "" {
			firstPages.Add(1)
		}
		server.ServeHTTP(w, r)
	})})
	check(t, parallel.Each([]byte("abcdefgh"), func(writer byte) (err error) {
		for i := 0; i < 130 && err == nil; i++ {
			err = s.Create(t.Context(), fmt.Sprintf("files/%c%d", writer, i), []byte{1})
		}
		return err
	}))
	if listed, err := s.List(t.Context(), "files"); len(listed) != 8*130 || firstPages.Load() != 1 || err != nil {
		t.Fatalf("it lists %d: %v", len(listed), err)
	}
}

// through gives an endpoint whose requests go to meddle, which may pass them on to the server.
func through(t *testing.T, meddle func(w http.ResponseWriter, r *http.Request, server http.Handler)) string {
	target, err := url.Parse(s3test.Shared(t).Endpoint)
	check(t, err)
	server := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { meddle(w, r, server) }))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestARequestIsRepeatedAfterAFailureThatMayPass(t *testing.T) {
	data := bytes.Repeat([]byte("parcel"), 10_000)
	for name, fail := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"the server is busy": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusServiceUnavailable)
		},
		"an error has the status OK": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			fmt.Fprint(w, "<Error><Code>InternalError</Code></Error>")
		},
		"a gateway has no route": func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
		"the answer is lost": func(_ http.ResponseWriter, r *http.Request, server http.Handler) {
			server.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		},
		"the answer breaks off": func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			answer := httptest.NewRecorder()
			server.ServeHTTP(answer, r)
			for name, values := range answer.Header() {
				w.Header()[name] = values
			}
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var armed atomic.Bool
			s := open(t, s3.Options{Region: "us-east-1", Endpoint: through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				if armed.Swap(false) {
					fail(w, r, server)
				} else {
					server.ServeHTTP(w, r)
				}
			})})
			ctx, got := t.Context(), make([]byte, len(data))
			var listed []objects.Info
			check(t, errorOf(s.List(ctx, "files")))
			for _, request := range []func() error{
				func() error { return objects.Put(ctx, s, "files/a", data) },
				func() error { return s.Copy(ctx, "files/a", "files/b") },
				func() error { return s.Delete(ctx, "files/a") },
				func() error { return s.Read(ctx, "files/b", 0, got) },
				func() (err error) { listed, err = s.List(ctx, "files"); return err },
			} {
				armed.Store(true)
				check(t, request())
			}
			if !bytes.Equal(got, data) || len(listed) != 1 {
				t.Errorf("it has read other bytes, or listed %v", listed)
			}
		})
	}
}

func TestAStoreThatIsBusyFromTheStartIsWaitedFor(t *testing.T) {
	ready := sync.OnceValue(func() time.Time { return time.Now().Add(5 * time.Second) })
	s := open(t, s3.Options{Endpoint: through(t, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if time.Now().Before(ready()) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			server.ServeHTTP(w, r)
		}
	})})
	check(t, errorOf(s.List(t.Context(), "files")))
}

func TestAStoreThatCannotServeGivesAClearError(t *testing.T) {
	thawed := make(chan struct{})
	defer close(thawed)
	dead := httptest.NewServer(nil)
	dead.Close()
	for says, endpoint := range map[string]string{
		"connection refused": dead.URL,
		"timeout":            through(t, func(http.ResponseWriter, *http.Request, http.Handler) { <-thawed }),
		"may be full": through(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusInsufficientStorage)
		}),
	} {
		options := s3.Options{Endpoint: endpoint, Region: "us-east-1"}
		if says == "timeout" {
			options.Patience = 200 * time.Millisecond
		}
		if err := open(t, options).Create(t.Context(), "files/a", []byte{1}); err == nil || !strings.Contains(err.Error(), says) || !strings.Contains(err.Error(), endpoint) {
			t.Errorf("got %v, and not %q", err, says)
		}
	}
	options := s3.Options{Endpoint: s3test.Shared(t).Endpoint}
	absent, err := s3.Open("s3://absent/prod", options)
	check(t, err)
	if _, err := absent.List(t.Context(), "files"); err == nil || !strings.Contains(err.Error(), "no such bucket") {
		t.Errorf("a bucket that does not exist gives %v", err)
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if _, err := open(t, options).List(t.Context(), "files"); err == nil || !strings.Contains(err.Error(), "check the credentials, which need s3:ListBucket") {
		t.Errorf("a wrong key gives %v", err)
	}
}

func TestABucketNoticesThatItKeepsVersions(t *testing.T) {
	server := s3test.Shared(t)
	check(t, server.Client.MakeBucket(t.Context(), "versioned", minio.MakeBucketOptions{}), server.Client.EnableVersioning(t.Context(), "versioned"))
	for address, keeps := range map[string]bool{newAddress(): false, "s3://versioned/prod": true} {
		s, err := s3.Open(address, s3.Options{Endpoint: server.Endpoint})
		check(t, err)
		check(t, s.Create(t.Context(), "files/a", []byte{1}), s.Delete(t.Context(), "files/a"))
		if _, err := s.Stat(t.Context(), "files/a"); s.KeepsVersions() != keeps || !errors.Is(err, objects.ErrMissing) {
			t.Errorf("%s keeps versions: %t, and gives %v", address, s.KeepsVersions(), err)
		}
	}
}

func TestWhatIsNotGivenIsNotGuessed(t *testing.T) {
	const endpoint = "http://127.0.0.1:1"
	for _, c := range []struct{ address, endpoint, says string }{
		{"s3://keelson/prod", "", "needs its server"},
		{"s3://keelson/prod", "127.0.0.1:1", "must be https://"},
		{"s3://keelson/prod", endpoint + "/keelson", "must be https://"},
		{"s3://", endpoint, "s3://BUCKET/PREFIX"},
		{"s3://localhost:9000/keelson", endpoint, "s3://BUCKET/PREFIX"},
		{"s3://key:secret@keelson/prod", endpoint, "s3://BUCKET/PREFIX"},
		{"s3://keelson/a/../b", endpoint, "in its prefix"},
		{"s3://keelson//b", endpoint, "in its prefix"},
		{"s3://keelson/prod\r", endpoint, "in its prefix"},
		{`s3://keelson/a\b`, endpoint, "in its prefix"},
	} {
		if _, err := s3.Open(c.address, s3.Options{Endpoint: c.endpoint}); err == nil || !strings.Contains(err.Error(), c.says) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s at %q gives %v", c.address, c.endpoint, err)
		}
	}
}

func TestSettingsComeFromAWSsFiles(t *testing.T) {
	config, keys := filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "credentials")
	check(t, os.WriteFile(config, []byte("[profile backups]\r\nregion = us-east-1\r\nendpoint_url = "+s3test.Shared(t).Endpoint+"\r\ns3 =\r\n  addressing_style = path\r\n"), 0o600),
		os.WriteFile(keys, []byte("[backups]\naws_access_key_id = "+s3test.AccessKey+"\naws_secret_access_key = "+s3test.SecretKey+"\n"), 0o600))
	t.Setenv("AWS_CONFIG_FILE", config)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keys)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong") // The flag comes first.
	check(t, open(t, s3.Options{Profile: "backups"}).Create(t.Context(), "files/a", []byte{1}))
}

func TestKeysAreReadAgainAfterARefusal(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "credentials")
	save := func(secret string) error {
		return os.WriteFile(keys, []byte("[default]\naws_access_key_id = "+s3test.AccessKey+"\naws_secret_access_key = "+secret), 0o600)
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", keys)
	check(t, save("old"))
	s := open(t, s3.Options{Endpoint: s3test.Shared(t).Endpoint, Profile: "default"})
	check(t, save(s3test.SecretKey), s.Create(t.Context(), "files/a", []byte{1}))
}

func TestAnInstanceIsAskedForCredentialsOnlyIfAFlagSaysSo(t *testing.T) {
	var asked sync.Map
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.URL.Path, true)
		fmt.Fprintf(w, `{"AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": "2999-01-01T00:00:00Z"}`, s3test.AccessKey, s3test.SecretKey)
	}))
	defer agent.Close()
	// With this variable, the library asks a container's agent and no other address.
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.URL+"/role")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	options := s3.Options{Endpoint: s3test.Shared(t).Endpoint}
	_, err := s3.Open(newAddress(), options)
	if _, was := asked.Load("/role"); was || err == nil || !strings.Contains(err.Error(), "needs credentials") {
		t.Fatalf("without the flag it gives %v, and has asked: %t", err, was)
	}
	options.InstanceCredentials = true
	check(t, open(t, options).Create(t.Context(), "files/a", []byte{1}))
}
