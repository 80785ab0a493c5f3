package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres/libpq"
)

// Lengths are checked apart, since counted repeats of \pC compile to megabytes.
var (
	// tableName leaves out the colon that ends it in a key, and the braces of a hash tag.
	tableName  = regexp.MustCompile(`^[^\s\pC:{}]+$`)
	memberName = regexp.MustCompile(`^[^\pC/]+$`)
)

// spec returns the store's description, and the passwords that it took out of the URLs.
func (d *document) spec(f *file) (Spec, map[string]Secret) {
	spec := Spec{Routing: d.routing(f), Tables: d.tables(f.Tables)}
	if f.Copies != "" && spec.Copies.Set(f.Copies) != nil {
		d.fail("copies", fmt.Sprintf("must be auto, all, or a number from %d to %d", placement.Pair, placement.All))
	}
	for i, t := range spec.Tables {
		setting := indexed("tables", i) + ".routing"
		if _, stated := d.lines[setting]; !stated || t.Reference != nil {
			continue
		} else if t.Routing.By == "" {
			d.fail(setting, "must say how this table's rows are spread, such as {by: hash, function: crc32}")
		} else if err := spec.RoutingOf(t).Check(); err != nil {
			d.fail(setting, err.Error())
		}
	}
	if len(f.Shards) == 0 || len(f.Shards) > MaxShards {
		d.fail("shards", fmt.Sprintf(`must list 1 to %d shards, such as [{url: "postgres://freshet@db/app"}]`, MaxShards))
		return spec, nil
	}
	for i, t := range spec.Tables {
		d.reference(indexed("tables", i), t, len(f.Shards), spec.Routing.Buckets)
	}
	d.shareRouting(spec.Tables, len(f.Shards))
	d.patroniHosts(f.Patroni.Hosts)
	list := shardList{
		document:  d,
		common:    f.Patroni,
		acks:      d.acks("acks", f.Acks, AcksPrimary),
		interlock: d.interlock("interlock", f.Interlock, ""),
		limit:     d.originLimit("origin_limit", f.OriginLimit, DefaultOriginLimit),
		passwords: map[string]Secret{},
		databases: map[database]string{},
	}
	for i, shard := range f.Shards {
		spec.Shards = append(spec.Shards, list.shard(i, shard))
	}
	d.affordable(spec)
	return spec, list.passwords
}

func (d *document) routing(f *file) keyspace.Routing {
	r := f.Routing
	r.By = cmp.Or(r.By, keyspace.Modulo)
	if _, stated := d.lines["routing.buckets"]; !stated {
		r.Buckets = max(1, len(f.Shards))
		if r.By == keyspace.Range {
			r.Buckets = len(r.Bounds) + 1
		}
	}
	if err := r.Check(); err != nil {
		d.fail("routing", err.Error())
	}
	return r
}

func (d *document) tables(tables []Table) []Table {
	if len(tables) == 0 {
		d.fail("tables", "must list the tables to cache, such as [{name: trips}]")
	}
	for i := range tables {
		t, setting := &tables[i], indexed("tables", i)
		t.Relation = cmp.Or(t.Relation, t.Name)
		t.Interlock = d.interlock(setting+".interlock", t.Interlock, "")
		if !tableName.MatchString(t.Name) || utf8.RuneCountInString(t.Name) > 128 {
			d.fail(setting+".name", "must be 1 to 128 characters without spaces, colons or braces; relation takes the name in SQL")
		} else if slices.ContainsFunc(tables[:i], func(other Table) bool { return other.Name == t.Name }) {
			d.fail(setting+".name", fmt.Sprintf("%q is listed twice", t.Name))
		}
		if _, stated := d.lines[setting+".columns"]; stated && len(t.Columns) == 0 {
			d.fail(setting+".columns", "is empty; list the columns, or remove it to cache them all")
		}
		for j, column := range t.Columns {
			if column == "" || slices.Contains(t.Columns[:j], column) {
				d.fail(indexed(setting+".columns", j), fmt.Sprintf("%q is empty or listed twice", column))
			}
		}
		d.lookup(setting, *t)
	}
	return tables
}

// reference checks a table that is said to be whole on every shard.
func (d *document) reference(setting string, t Table, shards, buckets int) {
	if t.Reference == nil {
		return
	}
	_, stated := d.lines[setting+".reference.from"]
	if from := int(t.Reference.From); !stated || from < 0 || from >= shards {
		d.fail(setting+".reference.from", fmt.Sprintf("must be the number of the shard to read the table from, 0 to %d", shards-1))
	}
	if most := int(keyspace.ReferenceBucket(t.Reference.From)); buckets > most {
		d.fail(setting+".reference", fmt.Sprintf("needs a store of at most %d buckets", most))
	}
	for _, key := range []string{"route_by", "routing", "interlock"} {
		if _, stated := d.lines[setting+"."+key]; stated {
			d.fail(setting+"."+key, "does not apply to a reference table, which is whole on every shard; remove one of the two")
		}
	}
}

// interlock stores "on" as the zero value, so that a Spec which predates the setting keeps its digest.
func (d *document) interlock(setting string, stated, fallback Interlock) Interlock {
	switch strings.ToLower(string(stated)) {
	case "":
		return fallback
	case "on", "true", "yes":
		return ""
	case "off", "false", "no":
		return InterlockOff
	}
	d.fail(setting, "must be on or off")
	return fallback
}

func (d *document) acks(setting string, stated, fallback Acks) Acks {
	if stated != "" && stated != AcksPrimary && stated != AcksQuorum {
		d.fail(setting, "must be primary or quorum")
	}
	return cmp.Or(stated, fallback)
}

func (d *document) originLimit(setting string, stated *int, fallback int) int {
	if stated == nil {
		return fallback
	}
	if *stated < 1 || *stated > 10_000_000 {
		d.fail(setting, "must be from 1 to 10000000 keys a second")
	}
	return *stated
}

// shardList holds what checking one shard needs to know of the file and of the other shards.
type shardList struct {
	*document
	common    patroniFile
	acks      Acks
	interlock Interlock
	limit     int
	passwords map[string]Secret
	databases map[database]string // the setting that first named each
}

// database is where a URL leads, as far as its text shows.
type database struct{ server, name string }

func (l shardList) shard(number int, f shardFile) Shard {
	setting := indexed("shards", number)
	shard := Shard{
		Acks:        l.document.acks(setting+".acks", f.Acks, l.acks),
		Interlock:   l.document.interlock(setting+".interlock", f.Interlock, l.interlock),
		OriginLimit: l.originLimit(setting+".origin_limit", f.OriginLimit, l.limit),
		Members:     f.Members,
	}
	if f.Patroni != nil {
		shard.Patroni = l.patroni(setting, f, shard.Interlock)
		return shard
	}
	if f.Scope != "" || f.FillPort != 0 {
		l.fail(setting, "has scope or fill_port, which apply only with patroni")
	}
	if f.URL != "" {
		shard.Members = []Member{{URL: f.URL}}
	}
	switch {
	case f.URL != "" && len(f.Members) > 0:
		l.fail(setting, "has both url and members; list every server under members")
	case len(shard.Members) == 0 || len(shard.Members) > MaxMembers:
		l.fail(setting, fmt.Sprintf("needs a url, or 1 to %d members", MaxMembers))
		return shard
	case shard.Acks == AcksQuorum && len(shard.Members) < 2:
		l.fail(setting, "acks: quorum needs at least 2 members; list the replicas, or use acks: primary")
	case shard.AllOut():
		l.fail(setting, "every member is out, but the primary cannot be")
	}

	names, servers := map[string]bool{}, map[string]bool{}
	for i := range shard.Members {
		m, at := &shard.Members[i], indexed(setting+".members", i)
		m.Name = cmp.Or(m.Name, fmt.Sprintf("s%dm%d", number, i))
		// PostgreSQL compares standby names without regard to case.
		name := strings.ToLower(m.Name)
		if !memberName.MatchString(m.Name) || utf8.RuneCountInString(m.Name) > 63 {
			l.fail(at+".name", "must be 1 to 63 characters without a slash")
		} else if names[name] {
			l.fail(at+".name", fmt.Sprintf("%q is used twice in this shard", m.Name))
		}
		names[name] = true
		l.zone(at+".zone", m.Zone)

		urlSetting := at + ".url"
		if f.URL != "" {
			urlSetting = setting + ".url"
		}
		db, ok := l.url(urlSetting, &m.URL)
		if first, twice := l.databases[db]; ok && twice {
			l.fail(urlSetting, "is the same database as "+first)
		} else if ok && servers[db.server] {
			l.fail(urlSetting, "is the same server as another member of this shard")
		}
		l.databases[db], servers[db.server] = urlSetting, true

		if m.FillURL == "" {
			m.FillURL = m.URL
		} else {
			l.url(at+".fill_url", &m.FillURL)
		}
	}
	return shard
}

// url checks a member's URL, and moves its password out.
func (l shardList) url(setting string, text *string) (database, bool) {
	stripped, password, db, err := splitURL(*text)
	*text = stripped
	if err != nil {
		l.fail(setting, err.Error())
		return db, false
	}
	if password != "" {
		l.passwords[stripped] = password
	}
	return db, true
}

// Server is the host and port in the member's URL, which tell it from the shard's other members.
func (m Member) Server() string { return cmp.Or(m.database().server, m.URL) }

func (m Member) database() database {
	_, _, db, _ := splitURL(m.URL) // it was checked when its file was loaded
	return db
}

// splitURL's errors never quote the URL, as those of package url do.
func splitURL(text string) (stripped string, password Secret, db database, err error) {
	if !strings.HasPrefix(text, "postgres://") && !strings.HasPrefix(text, "postgresql://") {
		return "", "", db, errors.New("must be a URL such as postgres://freshet@db:5432/app")
	}
	// An unescaped / ? or # in a password ends the host early, and would leave the rest of the
	// password in the path, the query's keys or the fragment.
	errSyntax := errors.New("is not a valid URL; percent-encode special characters, or use database.password")
	u, err := url.Parse(text)
	if err != nil || strings.Contains(text, "#") || strings.Contains(u.EscapedPath(), "@") {
		return "", "", db, errSyntax
	}
	query, err := libpq.ParseQuery(u.RawQuery)
	if err != nil || u.Path == "" && strings.Contains(u.RawQuery, "@") {
		return "", "", db, errSyntax
	}
	if err := libpq.Check(query); err != nil {
		return "", "", db, err
	}
	host, port := cmp.Or(query.Get("hostaddr"), query.Get("host"), u.Hostname()), cmp.Or(query.Get("port"), u.Port(), "5432")
	if strings.Contains(u.Host+query.Get("host"), ",") {
		return "", "", db, errors.New("names several hosts; list each as a member of its own")
	}
	if query.Holds("sslpassword") {
		return "", "", db, errors.New("must not hold sslpassword, since URLs are shared; set PGSSLPASSWORD")
	}

	stripped = text
	inUser, hasPassword := u.User.Password()
	password = Secret(cmp.Or(query.Get("password"), inUser))
	if hasPassword {
		u.User = url.User(u.User.Username())
		stripped = u.String()
	}
	if query["password"] != nil {
		delete(query, "password")
		u.RawQuery = query.String()
		stripped = u.String()
	}
	if query.Holds("password") {
		return "", "", db, errors.New("must spell password in lower case")
	}
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1"
	}
	name := cmp.Or(query.Get("dbname"), strings.TrimPrefix(u.Path, "/"))
	return stripped, password, database{server: strings.ToLower(host) + ":" + port, name: name}, nil
}
