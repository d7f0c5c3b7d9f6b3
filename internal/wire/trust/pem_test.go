package trust

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestCertificatesAreReadAsTheyWereSaved(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(...string) string{
		"with marks": func(parts ...string) string { return byteOrderMark + strings.Join(parts, byteOrderMark) },
		"with CRLF":  func(parts ...string) string { return strings.ReplaceAll(strings.Join(parts, ""), "\n", "\r\n") },
		"without final newlines": func(parts ...string) string {
			return strings.TrimSpace(strings.ReplaceAll(strings.Join(parts, ""), "-\n-", "--"))
		},
		"in UTF-16": func(parts ...string) string {
			return must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Join(parts, "")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, next := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
			node, operator := issue(ours, Node, "db1"), issue(next, Operator, "alice")
			resave := func(dir, name string, more ...string) {
				text := save(append([]string{string(read(dir, name))}, more...)...)
				if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			resave(node, CAFile, string(read(next.dir, CAFile)))
			resave(node, CertFile)
			resave(node, KeyFile)
			resave(operator, CAFile, string(read(ours.dir, CAFile)))
			resave(ours.dir, CAFile)
			resave(ours.dir, CAKeyFile)

			addr := serve(t, must(Load(node, nil)))
			for _, dir := range []string{operator, issue(must(OpenAuthority(ours.dir)), Operator, "bob")} {
				if got := ask(t, must(NewClient("", "", dir)), addr); got != string(Operator) {
					t.Errorf("%s is taken for %q", dir, got)
				}
			}
			if got := ask(t, must(NewClient(byteOrderMark+"secret\r\n", filepath.Join(node, CAFile), "")), addr); got != "Bearer secret" {
				t.Errorf("the token arrives as %q", got)
			}
		})
	}
}
