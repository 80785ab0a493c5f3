// Package goclient tests the Go client's reads against real edge servers, whose caches are scripted.
package goclient
