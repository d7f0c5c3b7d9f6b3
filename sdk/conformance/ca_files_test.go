package conformance

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestEverySDKTakesACAFileAsItWasIssuedAndSaved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Secure: true})
	file, err := os.ReadFile(c.Credentials.CA)
	check(t, err)
	ca := string(file)
	wide := func(order unicode.Endianness) string {
		text, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(ca)
		check(t, err)
		return text
	}
	forms := map[string]string{
		"marked": "\ufeff" + ca, "utf-16le": wide(unicode.LittleEndian), "utf-16be": wide(unicode.BigEndian),
		"commented": "# ours\n" + ca + "# the end\n", "intermediate": signedByARoot(t, file), "empty": "",
		"joined": strings.TrimSpace(signedByARoot(t, file)) + ca,
	}
	for _, sdk := range []string{"go", "typescript", "python"} {
		t.Run(sdk, func(t *testing.T) {
			t.Parallel()
			subject := startSubject(t, sdk)
			for name, text := range forms {
				saved, want := filepath.Join(t.TempDir(), name+".crt"), "needs a token"
				if text == "" {
					want = name + ".crt"
				}
				t.Log(name)
				check(t, os.WriteFile(saved, []byte(text), 0o600))
				client{subject, t, with(newPlace(c), "ca", saved)}.begin(`get {"key": "k"}`).want(`error {"message": "~` + want + `"}`)
			}
		})
	}
}

// signedByARoot gives the same CA, with its name and key, as a company's root would issue it.
func signedByARoot(t *testing.T, file []byte) string {
	block, _ := pem.Decode(file)
	ca, err := x509.ParseCertificate(block.Bytes)
	check(t, err)
	_, key, err := ed25519.GenerateKey(rand.Reader)
	check(t, err)
	signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		RawSubject: ca.RawSubject, SubjectKeyId: ca.SubjectKeyId, NotBefore: ca.NotBefore, NotAfter: ca.NotAfter,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: ca.KeyUsage,
	}, &x509.Certificate{Subject: pkix.Name{CommonName: "Root"}}, ca.PublicKey, key)
	check(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
}
