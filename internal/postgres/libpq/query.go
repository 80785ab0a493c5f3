package libpq

import (
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Query holds a URL's parameters, each with all the values that it was given.
type Query url.Values

var parameterName = regexp.MustCompile(`^[\w.]+$`)

var errQuery = errors.New("a parameter is not a name, an equals sign and a value")

// ParseQuery differs from url.ParseQuery as libpq does: a plus sign and a semicolon stand for themselves. It refuses
// what can be no parameter, since that may be the rest of a password.
func ParseQuery(text string) (Query, error) {
	query := url.Values{}
	for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '&' }) {
		rawName, rawValue, paired := strings.Cut(pair, "=")
		name, _ := url.PathUnescape(rawName) // it is then empty
		value, err := url.PathUnescape(rawValue)
		if err != nil || !paired || !parameterName.MatchString(name) {
			return nil, errQuery
		}
		query.Add(name, value)
	}
	return Query(query), nil
}

// Get returns a parameter's last value, which is the one that counts.
func (q Query) Get(name string) string {
	if values := q[name]; len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

// Holds reports whether the URL's text has a value for a parameter, even one that is overridden or is under a name in another case.
func (q Query) Holds(name string) bool {
	for other, values := range q {
		if strings.EqualFold(other, name) && slices.ContainsFunc(values, func(value string) bool { return value != "" }) {
			return true
		}
	}
	return false
}

func (q Query) String() string { return strings.ReplaceAll(url.Values(q).Encode(), "+", "%20") }
