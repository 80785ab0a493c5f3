package rollout_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/rollout"
)

type Trip struct {
	ID     int64
	Status string
}

// This compares a query with Freshet, before any read is moved.
func Example() {
	ctx, cluster := context.Background(), freshettest.New(noTest{}) // A program calls freshet.Connect.
	pools := rollout.Pgx(noPool{})                                  // A program gives its pools: the primary's, and then any replicas'.
	wrong := make(chan rollout.Mismatch, 1)
	reads, err := rollout.New(cluster.Client, rollout.Options{Sample: 1, OnWrong: func(m rollout.Mismatch) { wrong <- m }})
	if err != nil {
		panic(err)
	}
	defer reads.Close()

	// The query answers, and the comparison finds that the nodes' file leaves out a column.
	cluster.Set("trips:42", `{"id":42}`)
	fmt.Println(rollout.GetOn(ctx, reads, pools, freshet.Key("trips", 42), func(context.Context, pgx.Tx) (*Trip, error) {
		return &Trip{ID: 42, Status: "riding"}, nil // Your present SQL goes here, on the transaction.
	}))
	fmt.Println("wrong:", (<-wrong).Key)
	// Output:
	// &{42 riding} <nil>
	// wrong: trips:42
}

// This has Freshet answer a tenth of the users. Each session keeps its promises, whichever server or node answers it.
func ExampleGetOn() {
	var (
		ctx              context.Context // the request's, from Client.Middleware
		client           *freshet.Client
		primary, replica *pgxpool.Pool
	)
	pools := rollout.Pgx(primary, replica)
	reads, err := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools}, Share: 0.1})
	if err != nil {
		panic(err)
	}
	defer reads.Close()

	ctx = rollout.WithUser(ctx, "ada")
	fmt.Println(rollout.GetOn(ctx, reads, pools, freshet.Key("trips", 42), func(ctx context.Context, tx pgx.Tx) (*Trip, error) {
		rows, _ := tx.Query(ctx, "SELECT id, status FROM trips WHERE id = $1", 42) // The rows have the error.
		return pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByName[Trip])
	}))
}

// noPool stands for a database, which the first example's query does not need.
type noPool struct{ pgx.Tx }

func (p noPool) BeginTx(context.Context, pgx.TxOptions) (pgx.Tx, error) { return p, nil }
func (noPool) Rollback(context.Context) error                           { return nil }

// noTest lets an example start a fake node.
type noTest struct{ testing.TB }

func (noTest) Helper()                  {}
func (noTest) Cleanup(func())           {}
func (noTest) Context() context.Context { return context.Background() }
