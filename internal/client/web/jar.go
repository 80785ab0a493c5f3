package web

import (
	"math/rand/v2"
	"net/http"
	"strings"
)

// A browser has a main jar of cookies for each site, but does not always use it. It may send no cookies with another
// site's request, keep none for a page in another site's frame, or refuse them all. Few such requests say so. So the
// middleware asks for evidence, which is one cookie that only the main jar can hold. A browser's request without it:
//
//   - reads strictly, which reflects any write and needs no position;
//   - has its positions set as Partitioned cookies, which a browser keeps for a frame too, so that a loss is reported.
const (
	// jarCookie is the same for all browsers, so a cache may keep a response that sets it.
	jarCookie = "freshet_jar"
	// partitionedSuffix ends the name of a partitioned cookie of a token. A request does not otherwise say which jar a cookie is in, and a removal must.
	partitionedSuffix = "-p"
)

// jarUse is what a request shows of its browser's main jar.
type jarUse uint8

const (
	// noBrowser is a caller that has no page. It has a session only if it sends one.
	noBrowser jarUse = iota
	// mainJar is a request that has brought jarCookie.
	mainJar
	// newcomer is a user who has come from outside to a page in a tab. A browser sends all that it has with such a
	// request, so this one is new here or refuses cookies. To doubt it would make every first visit strict.
	newcomer
	// jarInDoubt is any other request of a browser.
	jarInDoubt
)

func jarUseOf(r *http.Request) jarUse {
	site := r.Header.Get("Sec-Fetch-Site")
	fromOutside := site == "none" || site == "cross-site"
	reloads := r.Header.Get("Cache-Control") != ""
	switch {
	case len(r.CookiesNamed(jarCookie)) > 0:
		return mainJar
	case fromOutside && opensTab(r) && isRead(r.Method) && !reloads:
		return newcomer
	case site != "", r.Header.Get("Origin") != "", r.Header.Get("Referer") != "":
		return jarInDoubt
	case namesBrowser(r) && !isSecure(r):
		// Browsers send Sec-Fetch-Site only over HTTPS. There, an agent without it is a crawler that uses their name.
		return jarInDoubt
	}
	return noBrowser
}

func opensTab(r *http.Request) bool { return r.Header.Get("Sec-Fetch-Dest") == "document" }

func namesBrowser(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Mozilla/") }

func isSecure(r *http.Request) bool {
	return r.TLS != nil || strings.HasPrefix(r.Header.Get("X-Forwarded-Proto"), "https")
}

// partitions reports whether the response's cookies are Partitioned. Browsers allow that only over HTTPS, and a tab always has the main jar.
func (w *tokenWriter) partitions() bool {
	return w.jar == jarInDoubt && isSecure(w.request) && !opensTab(w.request)
}

// mayGreet decides whether the response is to find out which cookies the browser keeps. Many caches keep no response that sets a cookie.
func (w *tokenWriter) mayGreet() bool {
	asksToBeShared := mayBeShared("", w.Header())
	switch {
	case w.jar == newcomer:
		return !asksToBeShared
	case w.jar != jarInDoubt:
		return false
	case asksToBeShared && isRead(w.request.Method) && !isStaleAtOnce(w.Header()):
		// A cache that strips requests' cookies would never keep the page if all were greeted. A browser would read strictly for good if none were.
		return rand.IntN(2) == 0
	}
	return true
}
