package node

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// refuseOtherSites keeps web pages from using their visitor's way in, be that the loopback or a
// certificate in the browser. Of all that it looks for, programs send only Host.
func (n *Node) refuseOtherSites(next http.Handler) http.Handler {
	// With TLS a name proves itself, and an insecure node is meant to be called by any.
	local := n.cfg.Certs == nil && !n.cfg.Insecure
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case local && !n.isCalled(hostIn(r.Host)):
			http.Error(w, fmt.Sprintf("without TLS, this node answers only as localhost or %s, and not as %.100q", n.Addr(), r.Host), http.StatusForbidden)
		case fromAnotherSite(r):
			http.Error(w, "this node takes no requests from the pages of other sites", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// isCalled is false of a name that a stranger could have pointed at the loopback, which would make
// the node part of that stranger's site.
func (n *Node) isCalled(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host) != nil || strings.EqualFold(host, hostIn(n.Addr()))
}

func hostIn(addr string) string { return (&url.URL{Host: addr}).Hostname() }

// fromAnotherSite is stricter than http.CrossOriginProtection, to which every GET is harmless: ours
// include upgrades and profiles. Another site may only link to a page.
func fromAnotherSite(r *http.Request) bool {
	profiles := strings.HasPrefix(r.URL.Path, "/debug/")
	switch site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin"); {
	case site == "same-origin" || site == "none":
		return false
	case site != "":
		return r.Method != http.MethodGet || r.Header.Get("Sec-Fetch-Dest") != "document" || profiles
	case origin != "":
		page, err := url.Parse(origin)
		return err != nil || page.Host != r.Host
	}
	// A browser's GET has neither header if it goes without TLS to an address that the browser does not
	// take for the loopback, as it does not 0.0.0.0. A page cannot change the browser's name, though.
	return profiles && strings.HasPrefix(r.UserAgent(), "Mozilla/")
}
