package web_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// balanced sends a copy of each request to one address, as a sidecar does.
func balanced(next http.RoundTripper) http.RoundTripper {
	return roundTrip(func(r *http.Request) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.URL.Host = "instance.invalid:8080"
		return next.RoundTrip(r)
	})
}

func TestATokenFollowsARedirectOnlyWithinItsService(t *testing.T) {
	service := new(freshet.Client).Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := strings.TrimPrefix(r.URL.RawQuery, "to="); to != "" {
			_ = freshet.SessionFrom(r.Context()).Add(onShard1)
			http.Redirect(w, r, to, http.StatusSeeOther)
			return
		}
		_, _ = io.WriteString(w, r.Header.Get(freshet.TokenHeader))
	}))
	// Neither opens a socket. The first does not say which request it answers.
	mute := roundTrip(func(r *http.Request) (*http.Response, error) {
		response := httptest.NewRecorder()
		if r.URL.Path == "/outside" {
			http.Redirect(response, r, "/trip", http.StatusSeeOther)
		} else {
			service.ServeHTTP(response, r)
		}
		return response.Result(), nil
	})
	direct := roundTrip(func(r *http.Request) (*http.Response, error) {
		response, err := mute(r)
		response.Request = r
		return response, err
	})
	carrying := func(base http.RoundTripper) http.RoundTripper {
		return &freshet.Transport{Base: base, Session: new(freshet.Session)}
	}
	const both = onShard0 + "," + onShard1
	for to, want := range map[string]string{
		"/trip": both, "/outside": both, "/next?to=/trip": both, "http://trips.invalid/trip": both, "https://TRIPS.invalid:443/trip": both,
		"http://other.invalid/?to=http://trips.invalid/trip": both,

		"http://other.invalid/": "", "//other.invalid/": "", "http://trips.invalid:81/": "", "http://other.invalid/?to=/trip": "",
	} {
		for name, transport := range map[string]http.RoundTripper{
			"directly": carrying(direct), "over a balancer": carrying(balanced(direct)), "under a balancer": balanced(carrying(direct)),
			"over a base that names no request": carrying(mute), "with no session": &freshet.Transport{Base: direct},
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://trips.invalid/?to="+to, nil)
			check(t, err)
			request.Header.Set(freshet.TokenHeader, onShard0)
			response, err := (&http.Client{Transport: transport}).Do(request)
			check(t, err)
			if got, _ := io.ReadAll(response.Body); string(got) != want {
				t.Errorf("%s, %s got the token %q, want %q", name, to, got, want)
			}
			check(t, response.Body.Close())
		}
	}
}

func TestTheExampleTreatsARequestsOwnTokenAsTheSessions(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", echo)
	routes.Handle("/away", http.RedirectHandler(serve(t, http.HandlerFunc(echo)).String(), http.StatusSeeOther))
	got := browse(t, new(freshet.Client).Middleware(routes), `
		for (const path of ["/echo", "/away"]) console.log(await call(path, { headers: { "Freshet-Token": "`+onShard0+`" } }))`)
	if want := "GET ||" + onShard0 + "\nGET ||"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
