// Package commit tests the Go client's Write, Commit and CommitSQL against real PostgreSQL servers.
package commit
