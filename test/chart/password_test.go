package chart

import (
	"strings"
	"testing"
)

func TestAGivenPasswordReplacesTheDefault(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"value", "env", "file"} {
		file := render(t, "config: {database: {password: {"+source+": GIVEN}}}").file.Data["freshet.yaml"]
		if !strings.Contains(file, source+": GIVEN") || strings.Contains(file, "/secrets/auth/database") {
			t.Errorf("with %s:\n%s", source, file)
		}
	}
}
