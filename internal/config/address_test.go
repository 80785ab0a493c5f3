package config

import "testing"

func TestShardsShareAnAddressIfOnlyTheirDatabasesDiffer(t *testing.T) {
	for other, want := range map[string]bool{
		"postgres://freshet@db:5432/b?sslrootcert=/ca":         true,
		"postgres://freshet@db:5433/b?sslrootcert=/ca":         false,
		"postgres://another@db:5432/b?sslrootcert=/ca":         false,
		"postgres://freshet@db:5432/b?sslrootcert=/ca&host=pg": false,
	} {
		spec := Spec{Shards: []Shard{{Members: []Member{{URL: "postgres://freshet@db:5432/a?sslrootcert=/ca"}}}, {Members: []Member{{URL: other}}}}}
		if spec.SharesAddress(0) != want {
			t.Errorf("with %s it shares its address: %t", other, !want)
		}
	}
}
