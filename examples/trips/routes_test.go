package main

import (
	"net/http"
	"testing"

	"github.com/freshet/freshet"
)

func TestALostWriteIsNoServerError(t *testing.T) {
	if status, _ := explain(freshet.ErrWriteLost); status >= http.StatusInternalServerError {
		t.Errorf("got status %d, whose cookies a proxy may drop", status)
	}
}
