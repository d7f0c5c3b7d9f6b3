package s3

import (
	"net"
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
	transport, _ := newTransport(time.Minute, "")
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
