package chart

import (
	"strings"
	"testing"
)

func TestATagInTheValuesDoesNotMakeANameTheSecret(t *testing.T) {
	t.Parallel()
	for setting, value := range map[string]string{
		"auth.read":         "auth: {read: !env READ}",
		"auth.admin":        "auth: {admin: [{file: /new}, !file /old]}",
		"database.password": "database: {password: !env PGPASSWORD}",
		"etcd.password":     "etcd: {user: u, password: !env ETCD}",
		"zone":              "zone: !env ZONE",
	} {
		if out, err := helm(t, []string{"template", "freshet", chart}, required, "config: {"+value+"}"); err == nil || !strings.Contains(out, "config."+setting+" ") {
			t.Errorf("%s got no refusal:\n%.300s", value, out)
		}
	}
	render(t, "config: {auth: {read: [{value: literal}]}, database: {password: [{file: /old}, {file: /new}]}}")
}
