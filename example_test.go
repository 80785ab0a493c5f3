package freshet_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
)

type Trip struct {
	ID     int64  `json:"id"`
	Status string `json:"status"`
}

// The examples without output need a cluster, such as that of "freshet sandbox up".
var (
	ctx    = context.Background()
	client *freshet.Client
	db     *pgxpool.Pool
)

func Example() {
	client, err := freshet.Connect(ctx, freshet.Options{Addrs: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	for _, result := range client.GetMany(ctx, []string{"trips:42", "trips:43"}) {
		switch {
		case freshet.Retryable(result.Err):
			fmt.Println("try again shortly:", result.Err)
		case result.Err != nil:
			fmt.Println("fix the request:", result.Err)
		case result.Row == nil:
			fmt.Println("no such trip")
		default:
			fmt.Println(string(result.Row))
		}
	}
}

func ExampleSession_Write() {
	session := client.NewSession()
	err := session.Write(ctx, db, func(tx *freshet.Tx) error {
		tx.Changed("trips:42")
		_, err := tx.Exec(ctx, "UPDATE trips SET status = 'done' WHERE id = 42")
		return err
	})
	switch {
	case err == nil:
		fmt.Println(freshet.Decode[Trip](session.Get(ctx, "trips:42")))
	case errors.Is(err, freshet.ErrNotCommitted):
		fmt.Println("nothing was written:", err)
	default:
		fmt.Println("check before writing again:", err)
	}
}

func ExampleClient_ResumeSession() {
	// These came from Session.Token in two other processes.
	session, err := client.ResumeSession("f1.0.1.1.16b3748,f1.0.1.1.16b3f00")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(session.Token())
	// Output: f1.0.1.1.16b3f00
}

func ExampleClient_Middleware() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /trips/{id}", func(w http.ResponseWriter, r *http.Request) {
		switch row, err := freshet.SessionFrom(r.Context()).Get(r.Context(), "trips:"+r.PathValue("id")); {
		case freshet.Retryable(err):
			http.Error(w, "try again", http.StatusServiceUnavailable)
		case err != nil:
			http.Error(w, "cannot read that trip", http.StatusBadRequest)
		case row == nil:
			http.NotFound(w, r)
		default:
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write(row)
		}
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", client.Middleware(mux)))
}

func ExampleDecode() {
	trip, err := freshet.Decode[Trip](freshet.Row(`{"id":42,"status":"riding"}`), nil)
	fmt.Println(trip, err)
	// Output: &{42 riding} <nil>
}
