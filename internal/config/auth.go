package config

import (
	"crypto/sha256"
	"crypto/subtle"
)

// Auth holds the secrets of each right. Read and Admin are both set, or else none is.
type Auth struct {
	Read, Admin, Peer Secrets
	// Metrics reads no row, and Fill nothing but rows. Both are optional.
	Metrics, Fill Secrets
}

// Secrets are all accepted for one right, so that an old and a new one can overlap.
type Secrets []Secret

// Rights is a set of things that a client or an operator may do.
type Rights uint8

const (
	// MayWatch is for the status page, the status and the metrics.
	MayWatch Rights = 1 << iota
	// MayExplain is for asking about a key, which shows whether it is in use.
	MayExplain
	// MayRead is for rows.
	MayRead
	// MayOperate is for changing the cluster, and for profiles.
	MayOperate
)

// Has reports whether all the needed rights are in the set.
func (r Rights) Has(needed Rights) bool { return r&needed == needed }

// Off reports whether there are no secrets for clients, which suits loopback only.
func (a Auth) Off() bool { return len(a.Read)+len(a.Fill)+len(a.Admin) == 0 }

// Grants returns the rights of whoever shows a secret, or the empty string.
func (a Auth) Grants(shown string) Rights {
	switch {
	case a.Off():
		return ^Rights(0)
	case a.Admin.include(shown):
		return MayWatch | MayExplain | MayOperate
	case a.Fill.include(shown):
		return MayRead
	case a.Read.include(shown), len(a.Read) == 0:
		return MayWatch | MayExplain | MayRead
	case a.Metrics.include(shown):
		return MayWatch
	}
	return 0
}

// include compares digests, so that its time shows neither a secret nor its length.
func (s Secrets) include(shown string) bool {
	digest, matches := sha256.Sum256([]byte(shown)), 0
	for _, secret := range s {
		own := sha256.Sum256([]byte(secret))
		matches += subtle.ConstantTimeCompare(digest[:], own[:])
	}
	return matches > 0
}

// First is the secret to show, or empty if there is none.
func (s Secrets) First() Secret {
	if len(s) == 0 {
		return ""
	}
	return s[0]
}
