// This program writes a trip to PostgreSQL, and reads it back at once through Freshet.
//
//	freshet sandbox up --dir /tmp/freshet
//	go run ./examples/go /tmp/freshet/sandbox.json
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
)

const tripID = 42

// Trip is a row of the sandbox's table.
type Trip struct {
	ID     int64  `json:"id"`
	Status string `json:"status"`
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./examples/go DIR/sandbox.json")
	}
	if err := run(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, sandboxFile string) error {
	nodeAddr, primaryURL, err := locate(sandboxFile)
	if err != nil {
		return err
	}
	db, err := pgx.Connect(ctx, primaryURL)
	if err != nil {
		return err
	}
	defer db.Close(ctx)
	cache, err := freshet.Connect(ctx, freshet.Options{Addrs: []string{nodeAddr}})
	if err != nil {
		return err
	}
	defer cache.Close()

	session, key := cache.NewSession(), fmt.Sprint("trips:", tripID)
	for _, status := range []string{"requested", "riding", "done"} {
		if err := setStatus(ctx, db, session, key, status); err != nil {
			return err
		}
		trip, err := freshet.Decode[Trip](session.Get(ctx, key))
		if err != nil {
			return err
		}
		fmt.Printf("wrote %s, read %+v, token %s\n", status, trip, session.Token())
	}
	return nil
}

func setStatus(ctx context.Context, db *pgx.Conn, session *freshet.Session, key, status string) error {
	const upsert = "INSERT INTO trips (id, status) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = excluded.status"
	return session.Write(ctx, db, func(tx *freshet.Tx) error {
		tx.Changed(key)
		_, err := tx.Exec(ctx, upsert, tripID, status)
		return err
	})
}

// locate finds a node, and the primary of the trip's shard.
func locate(sandboxFile string) (nodeAddr, primaryURL string, err error) {
	text, err := os.ReadFile(sandboxFile)
	if err != nil {
		return "", "", err
	}
	var sandbox struct {
		Nodes  []struct{ Addr string }
		Shards []struct{ Members []struct{ DSN, Role string } }
	}
	if err := json.Unmarshal(text, &sandbox); err != nil || len(sandbox.Nodes) == 0 || len(sandbox.Shards) == 0 {
		return "", "", fmt.Errorf("%s does not describe a sandbox", sandboxFile)
	}
	for _, member := range sandbox.Shards[tripID%len(sandbox.Shards)].Members {
		if member.Role == "primary" {
			return sandbox.Nodes[0].Addr, member.DSN, nil
		}
	}
	return "", "", errors.New("the trip's shard has no primary")
}
