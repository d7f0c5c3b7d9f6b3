package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"gopkg.in/ini.v1"
)

const (
	defaultPatience = time.Minute
	idleConnections = 32
)

// Options say how to reach a bucket. What is empty comes from AWS's variables, and then from its files.
type Options struct {
	// Endpoint is the server's URL. It has no default.
	Endpoint, Region, Profile string
	// InstanceCredentials has the client ask for those of the machine, the container or the pod. Without it, it never does.
	InstanceCredentials bool
	// Patience is how long a failing request is tried again. A connection may be silent for half as long.
	Patience time.Duration
}

// Open takes an address of the form s3://bucket/prefix, and sends nothing yet.
func Open(address string, options Options) (*Bucket, error) {
	name, prefix, err := parseAddress(address)
	if err != nil {
		return nil, err
	}
	profile, err := readProfile(cmp.Or(options.Profile, os.Getenv("AWS_PROFILE"), "default"))
	if err != nil {
		return nil, err
	}
	endpoint, err := parseEndpoint(cmp.Or(options.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profile["endpoint_url"]))
	if err != nil {
		return nil, err
	}
	creds, err := options.credentials()
	if err != nil {
		return nil, err
	}
	patience := cmp.Or(options.Patience, defaultPatience)
	transport, err := newTransport(patience/2, cmp.Or(os.Getenv("AWS_CA_BUNDLE"), profile["ca_bundle"]))
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: creds, Secure: endpoint.Scheme == "https", Transport: transport,
		Region:     cmp.Or(options.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile["region"]),
		MaxRetries: 1, // The library would not repeat an answer that breaks off, and counts tries in place of time.
	})
	if err != nil {
		return nil, fmt.Errorf("the endpoint %s: %w", endpoint, err)
	}
	return &Bucket{client: client, name: name, prefix: prefix, patience: patience}, nil
}

// parseAddress takes the prefix as it is written, as AWS's own tools do, and ends it with a slash unless it is empty.
func parseAddress(address string) (bucket, prefix string, err error) {
	_, rest, _ := strings.Cut(address, "://")
	parts := strings.Split(strings.TrimRight(rest, "/"), "/")
	if err := s3utils.CheckValidBucketName(parts[0]); err != nil || strings.Contains(parts[0], ":") {
		return "", "", errors.New("an address is s3://BUCKET/PREFIX, with a bucket's name and no server, port or password: the server goes in --s3-endpoint")
	}
	for _, part := range parts[1:] {
		if slices.Contains([]string{"", ".", ".."}, part) {
			return "", "", fmt.Errorf(`%q has "//", "." or ".." in its prefix, which servers do not treat alike`, address)
		}
		prefix += part + "/"
	}
	return parts[0], prefix, nil
}

func parseEndpoint(text string) (*url.URL, error) {
	if text == "" {
		return nil, errors.New("a bucket needs its server: give --s3-endpoint or $AWS_ENDPOINT_URL, such as https://s3.eu-west-1.amazonaws.com")
	}
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || endpoint.Path+endpoint.RawQuery != "" {
		return nil, errors.New("the S3 endpoint must be https://HOST or http://HOST, with a port at most")
	}
	return endpoint, nil
}

// readProfile gives a profile's settings from AWS's config file, which need not exist.
func readProfile(name string) (map[string]string, error) {
	path := os.Getenv("AWS_CONFIG_FILE")
	if home, err := os.UserHomeDir(); path == "" && err == nil {
		path = filepath.Join(home, ".aws", "config")
	}
	file, err := ini.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if name == "default" && file.HasSection(name) {
		return file.Section(name).KeysHash(), nil
	}
	return file.Section("profile " + name).KeysHash(), nil
}

// credentials come from one source, and never from a second because the first has failed.
func (o Options) credentials() (*credentials.Credentials, error) {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	switch {
	case o.InstanceCredentials:
		return credentials.NewIAM(""), nil
	case o.Profile != "" || id+secret == "":
	case id == "" || secret == "":
		return nil, errors.New("$AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY go together, and only one is set")
	default:
		return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	}
	creds := credentials.NewFileAWSCredentials("", o.Profile)
	if found, err := creds.GetWithContext(nil); err != nil || found.AccessKeyID == "" {
		return nil, errors.Join(errors.New("a bucket needs credentials: set $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, "+
			"put a profile in ~/.aws/credentials, or give --s3-instance-credentials"), err)
	}
	return creds, nil
}

func newTransport(silence time.Duration, caFile string) (*http.Transport, error) {
	config := new(tls.Config)
	if caFile != "" {
		text, err := os.ReadFile(caFile)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, errors.Join(fmt.Errorf("the CA bundle %s has no certificate", caFile), err)
		}
	}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: config, DisableCompression: true,
		MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: silence / 2,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := (&net.Dialer{Timeout: silence}).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn, silence}, nil
		},
	}, nil
}

// watchedConn fails once no byte has moved either way for a while. So a slow link works, and a frozen server is left.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) Read(into []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence)) // It fails only if the read does too.
	return c.Conn.Read(into)
}

func (c watchedConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Write(data)
}
