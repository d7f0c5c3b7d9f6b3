// Package console is the web console: static files that are served as they were written. They hold no
// data, so anyone may fetch them. The page then calls the public JSON API with its user's token, and so
// can do nothing that curl could not.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where a node serves the console.
const Path = "/console/"

// policy lets the page load its own files and call its own node, and nothing else. With Trusted Types
// and no policy for them, the browser refuses to turn any string into markup or code.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed web
var embedded embed.FS

// Handler serves the files under Path.
func Handler() http.Handler {
	web, _ := fs.Sub(embedded, "web") // fails only for a malformed name
	files := http.StripPrefix(Path, http.FileServerFS(web))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache") // an upgraded node must not meet its old scripts
		files.ServeHTTP(w, r)
	})
}
