package main

import (
	"encoding/json"
	"errors"
	"log"
	"net/http"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet"
)

func routes(db store) http.Handler {
	mux := http.NewServeMux()
	handle(mux, "POST /users", func(r request) (*User, error) {
		return db.signUp(r.Context(), r.body.Phone, r.body.Name)
	})
	handle(mux, "POST /login", func(r request) (*User, error) {
		return logIn(r.Context(), r.body.Phone)
	})
	handle(mux, "POST /riders/{rider}/trips", func(r request) (*Trip, error) {
		return db.request(r.Context(), r.RiderID, r.body.Stops)
	})
	handle(mux, "GET /riders/{rider}/trips", func(r request) ([]PastTrip, error) {
		return history(r.Context(), r.RiderID)
	})
	handle(mux, "GET /riders/{rider}/trips/current", func(r request) (*Trip, error) {
		return currentTrip(r.Context(), r.RiderID)
	})
	handle(mux, "GET /riders/{rider}/trips/{trip}", func(r request) (*Trip, error) {
		return poll(r.Context(), r.TripRef)
	})
	handle(mux, "PUT /riders/{rider}/trips/{trip}/driver/{driver}", func(r request) (*Trip, error) {
		return db.accept(r.Context(), r.TripRef, r.driver)
	})
	handle(mux, "POST /riders/{rider}/trips/{trip}/finish", func(r request) (*Trip, error) {
		return db.finish(r.Context(), r.TripRef, r.body.FareCents)
	})
	handle(mux, "GET /riders/{rider}/trips/{trip}/receipt", func(r request) (*Receipt, error) {
		return receipt(r.Context(), r.TripRef)
	})
	handle(mux, "GET /drivers/{driver}/trip", func(r request) (*Trip, error) {
		return activeTrip(r.Context(), r.driver)
	})
	mux.HandleFunc("GET /riders/{rider}/trips/{trip}/events", streamTrip)
	mux.HandleFunc("GET /riders/{rider}/trips/{trip}/live", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(livePage) // It fails only if the caller has left.
	})
	return http.MaxBytesHandler(mux, 4<<10)
}

// request is a call, with whatever its path and its JSON body give.
type request struct {
	*http.Request
	TripRef
	driver UserID
	body   struct {
		Phone, Name string
		Stops       []string
		FareCents   int64 `json:"fare_cents"`
	}
}

func parse(call *http.Request) (r request, err error) {
	id := func(name string) uint64 {
		if call.PathValue(name) == "" {
			return 0
		}
		n, bad := strconv.ParseUint(call.PathValue(name), 10, 63)
		err = errors.Join(err, bad)
		return n
	}
	r = request{Request: call, TripRef: TripRef{UserID(id("rider")), TripID(id("trip"))}, driver: UserID(id("driver"))}
	if call.Method == http.MethodPost {
		err = errors.Join(err, json.NewDecoder(call.Body).Decode(&r.body))
	}
	return r, err
}

func handle[Reply any](mux *http.ServeMux, pattern string, answer func(request) (Reply, error)) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, call *http.Request) {
		r, err := parse(call)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := answer(r)
		if err != nil {
			status, reason := explain(err)
			http.Error(w, reason, status)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // It fails only if the caller has left.
	})
}

func explain(err error) (status int, reason string) {
	refusal, isConflict := errors.AsType[conflict](err)
	violation, fromPostgres := errors.AsType[*pgconn.PgError](err)
	switch {
	case errors.Is(err, errNotFound):
		return http.StatusNotFound, err.Error()
	case isConflict:
		return http.StatusConflict, string(refusal)
	case fromPostgres && violation.ConstraintName != "":
		return http.StatusConflict, "that breaks the rule " + violation.ConstraintName
	case errors.Is(err, freshet.ErrWriteLost):
		// This response's cookies end the error. A proxy's own page for a 500 would drop them.
		return http.StatusConflict, "your latest changes may have been lost; check them"
	case freshet.Retryable(err):
		// Reading the database instead would be the stampede that the origin limit prevents.
		return http.StatusServiceUnavailable, "try again"
	default:
		log.Print(err)
		return http.StatusInternalServerError, "the service failed"
	}
}
