package s3

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAWriteEndsOnlyOnceMostOfItHasLeft(t *testing.T) {
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	transport, _ := plainTransport(time.Minute, "")
	conn, err := transport.DialContext(t.Context(), "tcp", deaf.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if taken, err := (watchedConn{conn.(watchedConn).Conn, 200 * time.Millisecond}).Write(make([]byte, 8<<20)); err == nil || taken > 1<<20 {
		t.Errorf("%d bytes count as sent to a server that reads none: %v", taken, err)
	}
}

func useFile(t *testing.T, variable, text string) {
	path := filepath.Join(t.TempDir(), "aws")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(variable, path)
}

func TestTheEndpointIsTheOneForS3(t *testing.T) {
	for _, config := range []string{
		"endpoint_url = http://right\ndynamodb =\n  endpoint_url = http://wrong\n",
		"s3 =\n  endpoint_url = http://right\nendpoint_url = http://wrong\n",
		"endpoint_url = http://wrong\nservices = own\n[services own]\ns3 =\n  endpoint_url = http://right\n",
	} {
		useFile(t, "AWS_CONFIG_FILE", "[default]\n"+config)
		if bucket, err := Open("s3://keelson", Options{}); err != nil || bucket.client.EndpointURL().Host != "right" {
			t.Errorf("%q gives another endpoint, or %v", config, err)
		}
	}
}

func TestASecretIsReadWholeAndNeverShown(t *testing.T) {
	options := Options{Endpoint: "http://127.0.0.1:1", Profile: "default"}
	for _, line := range []string{"aws_secret_access_key = a#b;c", "AWS_SECRET_ACCESS_KEY=a#b;c # rotated in May"} {
		useFile(t, "AWS_SHARED_CREDENTIALS_FILE", "[default]\naws_access_key_id = k\n"+line)
		bucket, err := Open("s3://keelson", options)
		if err != nil {
			t.Fatal(err)
		}
		if creds, err := bucket.client.GetCreds(); err != nil || creds.SecretAccessKey != "a#b;c" {
			t.Errorf("%q gives %q, %v", line, creds.SecretAccessKey, err)
		}
	}
	useFile(t, "AWS_SHARED_CREDENTIALS_FILE", "[default]\naws_access_key_id = k\naws_secret_access_key hunter2\n")
	if _, err := Open("s3://keelson", options); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("a line without = gives %v", err)
	}
}

func TestEachProfileStandsAloneHoweverItIsWritten(t *testing.T) {
	script := filepath.Join(t.TempDir(), "my keys")
	if err := os.WriteFile(script, []byte(`#!/bin/sh`+"\n"+`echo '{"Version": 1, "AccessKeyId": "k", "SecretAccessKey": "run"}'`), 0o700); err != nil {
		t.Fatal(err)
	}
	const keys = "\naws_access_key_id = k\naws_secret_access_key = "
	for _, c := range []struct{ profile, config, secret string }{
		{"prod.eu", "[profile prod]" + keys + "wrong\n[profile prod.eu]" + keys + "own", "own"},
		{"prod.eu", "[profile prod]" + keys + "wrong\n[profile prod.eu]\nregion = eu", ""},
		{"my team", `[profile  "my team"] # not [this]` + keys + "`a\\", "`a\\"},
		{"default", "[default]\nregion = eu\n[profile default]" + keys + "own", "own"},
		{"default", "\xff\xfe" + strings.Join(strings.Split("[default]"+keys+"wide", ""), "\x00") + "\x00", "wide"},
		{"default", "[default]\ncredential_process = \"" + script + `"`, "run"},
		{"default", "[default]\nrole_arn = arn:aws:iam::1:role/backups" + keys + "wrong", ""},
	} {
		useFile(t, "AWS_CONFIG_FILE", c.config)
		var secret string
		bucket, err := Open("s3://keelson", Options{Endpoint: "http://127.0.0.1:1", Profile: c.profile})
		if err == nil {
			creds, _ := bucket.client.GetCreds()
			secret = creds.SecretAccessKey
		}
		if secret != c.secret || (err == nil) != (c.secret != "") {
			t.Errorf("%q gives the secret %q: %v", c.config, secret, err)
		}
	}
}

func TestAFileThatIsNotNeededStopsNothing(t *testing.T) {
	t.Setenv("AWS_CONFIG_FILE", "")
	t.Setenv("HOME", os.DevNull)
	for profile, opens := range map[string]bool{"": true, "default": false} {
		if _, err := Open("s3://keelson", Options{Endpoint: "http://127.0.0.1:1", Profile: profile}); (err == nil) != opens {
			t.Errorf("with the profile %q it gives %v", profile, err)
		}
	}
}

func TestACABundleIsReadAsItWasSaved(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	useFile(t, "AWS_CA_BUNDLE", "\ufeff"+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	transport, err := newTransport(time.Minute, os.Getenv("AWS_CA_BUNDLE"))
	if err != nil {
		t.Fatal(err)
	}
	answer, err := (&http.Client{Transport: transport}).Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	_ = answer.Body.Close()
}

func TestARenewedCABundleNeedsNoRestart(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	former, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	useFile(t, "AWS_CA_BUNDLE", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: former})))
	transport, err := newTransport(time.Minute, os.Getenv("AWS_CA_BUNDLE"))
	if err != nil {
		t.Fatal(err)
	}
	get := func() error {
		answer, err := (&http.Client{Transport: transport}).Get(server.URL)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	if get() == nil {
		t.Fatal("a certificate of another CA is accepted")
	}
	if err := os.WriteFile(os.Getenv("AWS_CA_BUNDLE"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	if get() != nil {
		if err := get(); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzAnAWSFileIsReadOrRefusedWithoutItsText(f *testing.F) {
	for _, seed := range []string{"[profile a] ; b\r\ns3 =\n  k: 'v'\n", "k=\"", "[", "hunter2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		sections, err := parseAWSFile(text + "\n[last]\nname = value")
		if err == nil && sections["last"]["name"] != "value" || err != nil && strings.Contains(err.Error(), "hunter2") {
			t.Errorf("it gives %v: %v", sections, err)
		}
	})
}
