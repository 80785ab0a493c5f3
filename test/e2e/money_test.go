package e2e

import "testing"

// C and POSIX are the only locales that every machine has, so a role keeps the first while the server changes to the other.
func TestMoneyIsRefusedWhileTheServersCurrencyDiffers(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		l.store.Settings = map[string]string{"lc_monetary": "C"}
		c := deploy(t, l.with(`CREATE TABLE trips (id bigint PRIMARY KEY, fare money); INSERT INTO trips VALUES (1, 12);
			CREATE ROLE home; ALTER ROLE home SET lc_monetary = 'C'`, ""))
		s := c.shards[0]
		changeTo := func(locale string) {
			s.exec("ALTER SYSTEM SET lc_monetary = '" + locale + "'")
			s.exec("SELECT pg_reload_conf()")
		}
		c.warm("trips:1")
		changeTo("POSIX")
		c.rejects("trips:1", "uses type money")
		s.exec("UPDATE trips SET fare = 13")
		c.rejects("trips:1", "uses type money")
		changeTo("C")
		c.follows("trips:1", `{"id":1,"fare":"$13.00"}`)
	})
}
