package cluster

import (
	"context"
	"fmt"
	"path/filepath"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/wire/trust"
)

// Credentials are what a cluster's clients need. They are empty unless it is secure.
type Credentials struct {
	Token, CA string
}

// Options are the SDK's.
func (c Credentials) Options(addr, namespace string) keelson.Options {
	return keelson.Options{Addr: addr, Namespace: namespace, Token: c.Token, CA: c.CA}
}

// Client is for those who do without the SDK.
func (c Credentials) Client() (trust.Client, error) { return trust.NewClient(c.Token, c.CA, "") }

// Environment passes them on to another process.
func (c Credentials) Environment() []string {
	return []string{"KEELSON_TOKEN=" + c.Token, "KEELSON_CA=" + c.CA}
}

func (c *Cluster) certsDir() string { return filepath.Join(c.opts.Dir, "certs") }

// makeAuthority gives the certificate by which the lab itself is the cluster's operator.
func (c *Cluster) makeAuthority() (operator *trust.Certs, err error) {
	if c.authority, err = trust.NewAuthority(c.certsDir()); err != nil {
		return nil, err
	}
	dir, err := c.authority.Issue(trust.Holder{Role: trust.Operator, Names: []string{"operator"}}, trust.DefaultLifetime)
	if err != nil {
		return nil, err
	}
	return trust.Load(dir, nil)
}

func (c *Cluster) makeToken(ctx context.Context) error {
	tokens := apiconnect.NewTokensClient(c.http, trust.URL(c.Nodes[0].Addr))
	created, err := tokens.Create(ctx, &api.CreateToken{Name: "lab", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces})
	if err != nil {
		return fmt.Errorf("make a token: %w", err)
	}
	c.Credentials = Credentials{Token: created.Secret, CA: filepath.Join(c.certsDir(), trust.CAFile)}
	return nil
}
