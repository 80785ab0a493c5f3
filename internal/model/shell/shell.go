// Package shell spells the commands that remedies name.
package shell

import "strings"

// Word quotes a name, if need be, for a command that the operator may paste.
func Word(name string) string {
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-") == "" {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
