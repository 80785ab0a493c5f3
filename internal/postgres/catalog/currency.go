package catalog

import "strings"

// currencySettings selects each lc_monetary that a role or the database has been given.
const currencySettings = `SELECT setdatabase, setrole, setting FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND starts_with(setting, 'lc_monetary=')`

// Currencies is an expression that changes with those settings. A session takes them only as it begins, and Load goes
// by the session's currency. So a session in which this has changed must not load a catalog.
const Currencies = "(SELECT bit_xor(hash_record_extended(f, 0)) FROM (" + currencySettings + ") f)"

func withCurrencies(sql string) string {
	return strings.ReplaceAll(sql, "{{currencies}}", currencySettings)
}
