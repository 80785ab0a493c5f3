package config

import (
	"cmp"
	"iter"
	"net/url"

	"github.com/freshet/freshet/internal/postgres/libpq"
)

// Login is one way to log in at a URL. What it leaves empty comes from the URL, and from libpq's usual sources.
type Login struct {
	User     string
	Password Secret
}

// Logins gives those for a member's URL or FillURL. Each is to be tried if the last was refused.
type Logins = func(url string) iter.Seq[Login]

// Logins begins with the password that the file had inside the URL, or else each of database.password.
// If the file lacks the URL, its own logins at that server follow. Otherwise:
//
//  1. Another node's file brings a new role, and the cluster takes its URLs, but never a password.
//  2. This node can log in nowhere until its own reload.
func (n *Node) Logins(memberURL string) iter.Seq[Login] {
	return func(yield func(Login) bool) {
		tried := map[Login]bool{}
		try := func(url string) bool {
			for _, password := range n.passwordsOf(url) {
				login := Login{User: UserOf(url), Password: password}
				if !tried[login] && !yield(login) {
					return false
				}
				tried[login] = true
			}
			return true
		}
		if !try(memberURL) || n.Spec.urls()[memberURL] {
			return
		}
		for _, own := range n.Spec.urlsAt(Member{URL: memberURL}.Server()) {
			if !try(own) {
				return
			}
		}
	}
}

func (n *Node) passwordsOf(url string) Secrets {
	if password, ok := n.passwords[url]; ok || len(n.password) == 0 {
		return Secrets{password}
	}
	return n.password
}

// urlsAt returns the URLs that lead to a server, or that Patroni could make lead there.
func (s Spec) urlsAt(server string) (urls []string) {
	for _, shard := range s.Shards {
		for _, m := range shard.Members {
			for _, url := range []string{m.URL, m.FillURL} {
				if (Member{URL: url}).Server() == server {
					urls = append(urls, url)
				}
			}
		}
		if shard.Patroni != nil {
			urls = append(urls, shard.Patroni.URL)
		}
	}
	return urls
}

// UserOf returns the user that a URL names, if any. It leaves out libpq's defaults.
func UserOf(text string) string {
	address, err := url.Parse(text)
	if err != nil {
		return ""
	}
	query, _ := libpq.ParseQuery(address.RawQuery) // it was checked when its file was loaded
	return cmp.Or(query.Get("user"), address.User.Username())
}
