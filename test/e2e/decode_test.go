package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/jackc/pgx/v5/pgtype"
)

// misfit complains unless a row is refused for a T, with these words.
func misfit[T any](row freshet.Row, words string) error {
	got, err := freshet.Decode[T](row, nil)
	return complain(err != nil && strings.Contains(err.Error(), words), "%s gave %+v, %v; want %q", row, got, err, words)
}

func TestDecodeTellsTextFromBytea(t *testing.T) {
	t.Parallel()
	const want = `{"id":1,"status":"done","photo":"1234","photos":["1234"],"stop":{"name":"done","raw":"1234"},"extra":{"sum":"1234"}}`
	c := deploy(t, solo.with(`CREATE TYPE stop AS (name text, raw bytea); CREATE DOMAIN photo AS bytea;
		CREATE TABLE trips (id bigint PRIMARY KEY, status text, photo photo, photos bytea[], stop stop, extra json);
		INSERT INTO trips VALUES (1, 'done', '\xd76df8', ARRAY['\xd76df8'::bytea], ('done', '\xd76df8'), '{"sum":"1234"}')`, "trips"))
	judge := func(row freshet.Row, failure error) {
		got, err := freshet.Decode[struct {
			Status string
			Photo  []byte
			Photos [][]byte
			Stop   struct{ Raw []byte }
			Extra  struct{ Sum []byte }
		}](row, failure)
		for _, err := range []error{
			complain(err == nil && string(row) == want && fmt.Sprintf("%x", *got) == "{646f6e65 d76df8 [d76df8] {d76df8} {d76df8}}", "%s gave %x, %v", row, got, err),
			misfit[struct{ Status []byte }](row, `column "status": only a bytea fits`),
			misfit[struct{ Stop struct{ Name *[]byte } }](row, "only a bytea fits"),
			misfit[struct{ Photo string }](row, `column "photo": a bytea does not fit`),
			misfit[struct{ Photo pgtype.Text }](row, "a bytea does not fit"),
			misfit[struct{ Extra []byte }](row, "use json.RawMessage"),
			misfit[struct{ Photo int }](row, "a bytea does not fit"),
			misfit[struct{ Photos []string }](row, "a bytea does not fit"),
			misfit[struct{ Stop map[string]string }](row, "a bytea does not fit"),
		} {
			if err != nil {
				t.Error(err)
			}
		}
	}
	c.follows("trips:1", want)
	judge(c.client.Get(t.Context(), "trips:1"))
	judge(c.connect().GetStrict(t.Context(), "trips:1"))
	read, err := c.client.Get(t.Context(), "trips:1")
	judge(read.Clone(), err)
	done := make(chan struct{})
	c.client.GetAsync(t.Context(), "trips:1", func(row freshet.Row, err error) { judge(row, err); close(done) })
	<-done
	c.reads(overRESP(c.nodes[0].addr), "trips:1", want)

	// A row keeps the types that it was read with.
	before, err := c.client.Get(t.Context(), "trips:1")
	c.shards[0].exec("ALTER TABLE trips ALTER status TYPE bytea USING status::bytea")
	eventually(t, func() error {
		row, err := c.client.Get(t.Context(), "trips:1")
		if text, err := freshet.Decode[struct{ Status string }](row, err); err == nil && text.Status != "done" {
			t.Fatalf("got %q", text.Status)
		}
		got, err := freshet.Decode[struct{ Status []byte }](row, err)
		if err == nil && string(got.Status) != "done" {
			t.Fatalf("got %q", got.Status)
		}
		return err
	})
	judge(before, err)
	judge(before.Clone(), err)
	judge(freshet.Row(string(before)), err)
	// Once the new type has given the same bytes, they may be of either.
	c.shards[0].exec("UPDATE trips SET status = decode('done', 'base64')")
	c.follows("trips:1", want)
	check(t, misfit[struct{ Status string }](freshet.Row(string(before)), "bare bytes"))
	check(t, misfit[struct{ Status []byte }](freshet.Row(string(before)), "bare bytes"))
}

func TestDecodeDoesNotGuessWhileShardsDifferOnBytea(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}",
		schema: "CREATE TABLE trips (id bigint PRIMARY KEY, status text)"})
	c.shards[0].exec("INSERT INTO trips VALUES (2, 'done')")
	c.shards[1].exec("ALTER TABLE trips ALTER status TYPE bytea USING status::bytea; INSERT INTO trips VALUES (1, 'done')")
	c.follows("trips:1", `{"id":1,"status":"ZG9uZQ=="}`)
	c.follows("trips:2", `{"id":2,"status":"done"}`)
	for _, key := range []string{"trips:1", "trips:2"} {
		row, err := c.client.Get(t.Context(), key)
		check(t, err)
		check(t, misfit[struct{ Status string }](row, "differs between shards"))
		check(t, misfit[struct{ Status []byte }](row, "differs between shards"))
	}
}

func TestARowOfATableThatThisProcessNeverReadGetsNoOtherTablesTypes(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, seal bytea, motto text); INSERT INTO trips VALUES (1, '', '');
		CREATE TABLE others (id bigint PRIMARY KEY, seal text, motto bytea)`, "trips, others"))
	c.follows("trips:1", `{"id":1,"seal":"","motto":""}`)
	other := freshet.Row(`{"id":1,"seal":"done","motto":"ZG9uZQ=="}`)
	check(t, misfit[struct{ Seal []byte }](other, "without types"))
	check(t, misfit[struct{ Motto string }](other, "without types"))
}

func TestBareBytesOfAnUnreadStoreGetNoLookalikesTypes(t *testing.T) {
	t.Parallel()
	// Known types are the whole process's, so no other test may have a column of this name.
	c := deploy(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, lookalike bytea); INSERT INTO trips VALUES (1, '')`, "trips"))
	c.follows("trips:1", `{"id":1,"lookalike":""}`)
	// In the other store the column is text.
	got, err := freshet.Decode[struct{ Lookalike []byte }](freshet.Row(`{"id":1,"lookalike":"done"}`), nil)
	check(t, complain(err != nil || string(got.Lookalike) == "done", "the text done came out as %v", got))
}
