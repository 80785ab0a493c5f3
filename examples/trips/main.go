// This program is a small trip service. It writes to a sharded PostgreSQL, and reads only through Freshet.
// README.md says how to run it.
package main

import (
	"context"
	"flag"
	"hash/crc32"
	"log"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
)

func main() {
	listen := flag.String("listen", "127.0.0.1:8080", "the address to serve on")
	cache := flag.String("cache", "127.0.0.1:7400", "the address of a Freshet node")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: trips [-listen ADDRESS] [-cache ADDRESS] SHARD_URL...")
	}
	log.Fatal(serve(context.Background(), *listen, *cache, flag.Args()))
}

func serve(ctx context.Context, listen, cacheAddr string, shardURLs []string) error {
	var db store
	for _, url := range shardURLs {
		shard, err := pgxpool.New(ctx, url)
		if err != nil {
			return err
		}
		defer shard.Close()
		db = append(db, shard)
	}
	cache, err := freshet.Connect(ctx, freshet.Options{Addrs: []string{cacheAddr}})
	if err != nil {
		return err
	}
	defer cache.Close()

	// A caller's session travels in cookies, so they see their own writes whichever process answers.
	server := http.Server{Addr: listen, Handler: cache.CookieMiddleware(routes(db)), ReadTimeout: 10 * time.Second}
	return server.ListenAndServe()
}

// store has each shard's primary. It picks one as the routing in tables.yaml does.
type store []*pgxpool.Pool

func (db store) ofUser(id UserID) *pgxpool.Pool { return db[int(id)%len(db)] }

func (db store) ofPhone(phone string) *pgxpool.Pool {
	return db[crc32.ChecksumIEEE([]byte(phone))%uint32(len(db))]
}
