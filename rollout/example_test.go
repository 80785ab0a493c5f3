package rollout_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/rollout"
)

type Trip struct {
	ID     int64
	Status string
}

func Example() {
	ctx, cluster := context.Background(), freshettest.New(noTest{}) // A program calls freshet.Connect.
	wrong := make(chan rollout.Mismatch, 1)
	var primary *pgxpool.Pool // Yours goes here. A fake node's tokens never lead to it.
	reads, err := rollout.New(cluster.Client, rollout.Options{
		Sample:    1,
		OnWrong:   func(m rollout.Mismatch) { wrong <- m },
		Primaries: []rollout.Primary{rollout.On(primary.QueryRow)},
	})
	if err != nil {
		panic(err)
	}
	defer reads.Close()

	getTrip := func(id int64) (*Trip, error) {
		return rollout.Get(ctx, reads, freshet.Key("trips", id), func(context.Context) (*Trip, error) {
			return &Trip{ID: id, Status: "riding"}, nil // Your present SQL goes here.
		})
	}

	// The query answers, and the comparison finds that the nodes' file leaves out a column.
	cluster.Set("trips:42", `{"id":42}`)
	fmt.Println(getTrip(42))
	fmt.Println("wrong:", (<-wrong).Key)

	// With that put right, Freshet takes over.
	cluster.Set("trips:42", `{"id":42,"status":"riding"}`)
	if err := reads.SetShare(1); err != nil {
		panic(err)
	}
	fmt.Println(getTrip(42))

	// If it refuses, a few reads a second fall back to the query.
	cluster.Fail("trips:42", freshet.ErrRefused)
	fmt.Println(getTrip(42))

	stats := reads.Stats()
	fmt.Println(stats.FromQuery, stats.FromFreshet, stats.FellBack)
	// Output:
	// &{42 riding} <nil>
	// wrong: trips:42
	// &{42 riding} <nil>
	// &{42 riding} <nil>
	// 1 1 1
}

// noTest lets an example start a fake node.
type noTest struct{ testing.TB }

func (noTest) Helper()                  {}
func (noTest) Cleanup(func())           {}
func (noTest) Context() context.Context { return context.Background() }
