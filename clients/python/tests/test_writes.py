import asyncio
import gc
import os
import shutil
import signal
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import psycopg
import pytest
from psycopg import sql
from psycopg_pool import AsyncConnectionPool, ConnectionPool

import freshet
from sandbox import DYING, PUT, Db, Sandbox, astatus_of, eventually, kinds, other_database, status_of

UPDATE = "UPDATE trips SET status = 'new' WHERE id = {}"
Write = Callable[[Db, int], object]
WRITES: dict[str, tuple[Write, set[str]]] = {}


def write(*gives: str) -> Callable[[Write], None]:
    """Registers a way to commit the status "new", and what the session then holds."""
    return lambda way: WRITES.update({way.__name__: (way, set(gives))})


@write("token")
def plainly(db: Db, trip: int) -> None:
    assert db.execute(PUT, [trip, "new"]).rowcount == 1


@write("token")
def prepared_and_binary(db: Db, trip: int) -> None:
    assert db.execute(PUT + " RETURNING id", [trip, "new"], prepare=True, binary=True).fetchall() == [(trip,)]


@write("token")
def by_a_function(db: Db, trip: int) -> None:
    db.execute(sql.SQL("SELECT {}({}, 'new')").format(sql.Identifier("put"), trip))


@write("token")
def by_a_client_cursor(db: Db, trip: int) -> None:
    psycopg.ClientCursor(db).execute(PUT.encode(), [trip, "new"])


@write("token")
def by_a_server_cursor(db: Db, trip: int) -> None:
    with db.cursor("named", withhold=True) as cursor:
        cursor.execute("SELECT put(%s, 'new')", [trip]).fetchall()


@write("token")
def by_executemany(db: Db, trip: int) -> None:
    cursor = db.cursor()
    cursor.executemany(PUT, [(trip, "first"), (trip, "new")])
    assert cursor.rowcount == 2


@write("token")
def by_a_stream(db: Db, trip: int) -> None:
    assert list(db.cursor().stream(PUT + " RETURNING id", [trip, "new"])) == [(trip,)]


@write("token")
def by_copy_in(db: Db, trip: int) -> None:
    with db.cursor() as cursor:
        cursor.execute("DELETE FROM trips WHERE id = %s", [trip])
        with cursor.copy("COPY trips FROM STDIN") as copy:
            copy.write_row([trip, "new"])
        assert cursor.rowcount == 1


@write("token")
def by_copy_out(db: Db, trip: int) -> None:
    with db.cursor().copy(f"COPY ({UPDATE.format(trip)} RETURNING status) TO STDOUT") as copy:
        assert list(copy.rows()) == [("new",)]


@write("token")
def in_a_pipeline(db: Db, trip: int) -> None:
    with db.pipeline():
        cursor = db.execute(PUT + " RETURNING id", [trip, "new"])
    assert cursor.fetchall() == [(trip,)]


@write("token")
def around_savepoints(db: Db, trip: int) -> None:
    with db.transaction():
        with db.transaction():
            db.execute(PUT, [trip, "new"])
        with suppress(psycopg.DataError), db.transaction():
            db.execute(PUT, [trip, "undone"])
            db.execute("SELECT 1 / 0")


@write("token")
def with_a_commit_in_sql(db: Db, trip: int) -> None:
    for statement in ["BEGIN", "UPDATE trips SET status = CASE WHEN true THEN 'new' END WHERE id = {}", "END"]:
        db.execute(statement.format(trip))


@write("token")
def without_synchronous_commit(db: Db, trip: int) -> None:
    db.execute("SET synchronous_commit = off")
    db.execute(PUT, [trip, "new"])
    assert db.execute("SHOW synchronous_commit").fetchone() == ("off",)


@write("strict")
def by_commit_and_chain(db: Db, trip: int) -> None:
    for statement in ["BEGIN", UPDATE.format(trip), "COMMIT AND CHAIN"]:
        db.execute(statement)
    db.rollback()


@write("strict")
def before_a_statement_that_fails(db: Db, trip: int) -> None:
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute(f"BEGIN; {UPDATE.format(trip)}; COMMIT; SELECT 1 / 0")


@pytest.mark.parametrize("autocommit", [True, False])
@pytest.mark.parametrize("way", WRITES)
def test_a_session_sees_its_write(box: Sandbox, cache: freshet.Cache, trip: int, way: str, autocommit: bool) -> None:
    commit, gives = WRITES[way]
    with closing(cache.wrap(psycopg.connect(box.dsn(), autocommit=autocommit))) as db, cache.session() as session:
        commit(db, trip)
        db.commit()
        assert db.info.transaction_status.name == "IDLE"
        assert kinds(session.token) == gives
        commits_by_itself = autocommit and way not in ("around_savepoints", "with_a_commit_in_sql")
        if gives == {"token"} and way != "without_synchronous_commit":
            assert session.token.startswith("f1." if commits_by_itself else "f2.")
        assert status_of(cache, trip) == "new"


@pytest.mark.parametrize("end", [lambda db, pipeline: pipeline.sync(), lambda db, pipeline: db.commit()])
def test_a_session_sees_its_write_within_a_pipeline(box: Sandbox, cache: freshet.Cache, trip: int, end: Any) -> None:
    with cache.session(), cache.wrap(box.db()) as db, db.pipeline() as pipeline:
        db.execute(PUT, [trip, "new"])
        end(db, pipeline)
        assert status_of(cache, trip) == "new"


@pytest.mark.parametrize(
    ("obstacle", "removal"),
    [
        ("SELECT freshet.switch_tickets(false)", "SELECT freshet.switch_tickets(true)"),
        ("BEGIN; ALTER SEQUENCE freshet.ticketed CACHE 1", "ROLLBACK"),
    ],
)
def test_a_failed_ticket_undoes_no_write(
    box: Sandbox, cache: freshet.Cache, trip: int, obstacle: str, removal: str
) -> None:
    db, other = cache.wrap(box.db(autocommit=False)), box.db()
    other.execute(obstacle)
    with cache.session() as session:
        try:
            db.execute(PUT, [trip, "new"])
            db.execute("SET LOCAL statement_timeout = '1s'")
            db.commit()
        finally:
            other.execute(removal)
        assert session.token.startswith("f1.0.")
        assert status_of(cache, trip) == "new"


def test_a_commit_whose_wait_for_a_replica_is_cancelled_gets_no_ticket(box: Sandbox) -> None:
    hasty, other = box.connect(timeout=0.2, wait=False), box.db()
    db = hasty.wrap(box.db(autocommit=False))
    senders = other.execute("SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'").fetchall()
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    with hasty.session() as session, ThreadPoolExecutor() as threads:
        db.execute("SET LOCAL client_min_messages = error; INSERT INTO uncached DEFAULT VALUES")
        db.execute("SELECT freshet.prepare_watch()")
        try:
            for (pid,) in senders:
                os.kill(pid, signal.SIGSTOP)
            threads.submit(eventually, "the commit waits", lambda: other.execute(cancel).fetchone())
            db.commit()
        finally:
            for (pid,) in senders:
                os.kill(pid, signal.SIGCONT)
    assert kinds(session.token) == {"strict"}


def test_a_procedure_that_commits_and_fails_is_seen(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    with cache.session():
        with pytest.raises(psycopg.errors.RaiseException, match="too late"):
            cache.wrap(box.db()).execute("CALL put_and_fail(%s, 'new')", [trip])
        assert status_of(cache, trip) == "new"


def test_reads_rollbacks_and_code_without_a_session_take_no_token(box: Sandbox, cache: freshet.Cache) -> None:
    db, other = cache.wrap(box.db(autocommit=False)), box.db()

    def last_query() -> object:
        return other.execute("SELECT query FROM pg_stat_activity WHERE pid = %s", [db.info.backend_pid]).fetchone()

    db.execute(PUT, [3000, "no session"])
    db.commit()
    assert last_query() == ("COMMIT",)
    with cache.session() as session:
        with db.transaction(), db.cursor("named") as cursor:
            cursor.execute("SELECT count(*) FROM trips").fetchall()
        assert last_query() == ("COMMIT",)
        db.execute(PUT, [3000, "undone"])
        db.rollback()
        with db.transaction(force_rollback=True):
            db.execute(PUT, [3000, "undone"])
    assert session.token == ""


def test_the_token_goes_to_the_session_that_wrote(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    db = cache.wrap(box.db(autocommit=False))
    with cache.session() as writer:
        db.execute(PUT, [trip, "new"])
    with cache.session() as bystander:
        db.commit()
    assert (kinds(writer.token), bystander.token) == ({"token"}, "")


SCRIPT = """TRUNCATE uncached RESTART IDENTITY|COMMIT|VACUUM uncached|UPDATE trips SET status = '' WHERE id = -1||COMMIT
INSERT INTO uncached (code) VALUES (1) RETURNING *|COMMIT|SELECT lastval()|SHOW synchronous_commit
BEGIN|INSERT INTO uncached (code) VALUES (1)|COMMIT|BEGIN|SELECT 1 / 0|COMMIT
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY|SELECT count(*) FROM uncached|COMMIT
CREATE INDEX CONCURRENTLY sample ON uncached (code)|DROP INDEX sample; SELECT 2|COMMIT
SET synchronous_commit = off|DELETE FROM uncached|COMMIT|SHOW synchronous_commit
SET default_transaction_read_only = on|SELECT version() = ''|COMMIT|DISCARD ALL|nonsense|ROLLBACK"""


@pytest.mark.parametrize("autocommit", [True, False])
def test_statements_give_the_same_as_without_the_wrapper(box: Sandbox, cache: freshet.Cache, autocommit: bool) -> None:
    def outcomes(db: Db) -> Iterator[object]:
        notices: list[str | None] = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for statement in SCRIPT.replace("\n", "|").split("|"):
            try:
                cursor = db.execute(statement)
                yield cursor.statusmessage, cursor.rowcount, cursor.description and cursor.fetchall()
            except psycopg.Error as error:
                yield type(error), error.sqlstate
            yield statement, db.info.transaction_status, notices.copy()

    plain = list(outcomes(box.db(autocommit=autocommit)))
    with cache.session() as session:
        assert list(outcomes(cache.wrap(box.db(autocommit=autocommit)))) == plain
    assert "token" in kinds(session.token)


def test_a_failed_commit_raises_its_own_error(box: Sandbox, cache: freshet.Cache) -> None:
    db = cache.wrap(box.db(autocommit=False))
    with cache.session():
        db.execute("INSERT INTO uncached (code) VALUES (5), (5)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            db.commit()


@pytest.mark.parametrize("token", [None, "SELECT NULL", DYING])
def test_a_failed_token_is_no_failed_commit(box: Sandbox, cache: freshet.Cache, token: str | None) -> None:
    with other_database(box, token) as dsn, cache.session() as session:
        with cache.wrap(psycopg.connect(dsn, autocommit=True)) as db:
            assert db.execute("INSERT INTO freshet.rows VALUES (1) RETURNING id").fetchall() == [(1,)]
            db.commit()
            db.autocommit = False
        assert kinds(session.token) == {"strict"}


@pytest.mark.parametrize("blocking", [True, False])
@pytest.mark.parametrize("piped", [False, True])
def test_a_late_token_holds_back_no_result_and_harms_no_statement(box: Sandbox, blocking: bool, piped: bool) -> None:
    hasty = box.connect(timeout=0.2, wait=False)
    run = asyncio.new_event_loop().run_until_complete

    def done(result: Any) -> Any:
        return result if blocking else run(result)

    waits = "SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(1); SELECT 'f1.late'"
    with other_database(box, waits) as dsn, psycopg.connect(dsn, autocommit=True) as holder, hasty.session() as session:
        holder.execute("SELECT pg_advisory_lock(1)")
        db = hasty.wrap(
            done((psycopg.Connection if blocking else psycopg.AsyncConnection).connect(dsn, autocommit=True))
        )
        cursor, insert = db.cursor(), "INSERT INTO freshet.rows VALUES (%s)"
        done(cursor.executemany(insert, [[1]]) if piped else cursor.execute(insert, [1]))
        assert cursor.rowcount == 1
        done(db.commit())
        assert kinds(session.token) == {"strict"}
        assert done(done(db.execute("SELECT 2")).fetchall()) == [(2,)]
        assert holder.execute("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").rowcount == 0
        done(db.close())


PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")


@pytest.mark.skipif(not PGBOUNCER and not os.environ.get("CI"), reason="pgbouncer is not installed")
def test_behind_pgbouncer_only_a_ticket_spares_strict_reads(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    server = psycopg.conninfo.conninfo_to_dict(box.dsn())
    target = " ".join(f"{name}={server[name]}" for name in ["host", "port", "user", "password"] if name in server)
    settings = f"pool_mode = transaction\nauth_type = any\nunix_socket_dir = {box.dir}"
    (box.dir / "pgbouncer.ini").write_text(f"[databases]\n{server['dbname']} = {target}\n[pgbouncer]\n{settings}\n")
    box.dir.chmod(0o777)  # PgBouncer will not run as root.
    box.spawn(PGBOUNCER or "pgbouncer", *(["-u", "nobody"] if os.getuid() == 0 else []), box.dir / "pgbouncer.ini")

    def pooled() -> Db | None:
        with suppress(psycopg.OperationalError):
            return psycopg.connect(host=str(box.dir), port=6432, user=server["user"], dbname=server["dbname"])
        return None

    with cache.session() as session:
        with cache.wrap(eventually("PgBouncer answers", pooled)) as db:
            db.execute("SET LOCAL synchronous_commit = off")
            db.execute(PUT, [trip, "new"])
        assert kinds(session.token) == {"token", "strict"}
        assert status_of(cache, trip) == "new"
    with cache.session() as session:
        with cache.wrap(eventually("PgBouncer answers", pooled)) as db:
            db.execute(PUT, [trip, "newer"])
        assert kinds(session.token) == {"token"}
        assert status_of(cache, trip) == "newer"


def test_a_pool_is_wrapped(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    with cache.wrap(cache.wrap(ConnectionPool(box.dsn(), min_size=1, open=False))) as pool, cache.session() as session:
        with pool.connection() as db:
            db.execute(PUT, [trip, "new"])
        assert len(session.token.split(",")) == 1
        assert status_of(cache, trip) == "new"


def test_tasks_that_share_a_pool_see_their_writes(box: Sandbox, cache: freshet.Cache, trips: Iterator[int]) -> None:
    async def user(pool: AsyncConnectionPool[Any], trip: int | None) -> str | None:
        with cache.session() as session:
            async with pool.connection() as db:
                if trip is None:
                    await db.execute("SELECT 1")
                else:
                    await db.cursor().executemany(PUT, [(trip, "new")])
            assert kinds(session.token) == ({"token"} if trip else set())
            return await astatus_of(cache, trip or -1)

    async def users() -> list[str | None]:
        async with cache.wrap(AsyncConnectionPool(box.dsn(), min_size=2, open=False)) as pool:
            return await asyncio.gather(*(user(pool, next(trips) if i % 2 else None) for i in range(10)))

    assert asyncio.run(users()) == [None, "new"] * 5


def test_a_wrapped_connection_is_freed_as_soon_as_it_is_dropped(box: Sandbox, cache: freshet.Cache) -> None:
    gc.disable()
    try:
        with cache.session(), cache.wrap(psycopg.connect(box.dsn(), autocommit=True)) as db:
            db.cursor().executemany(PUT, [(3002, "dropped")])
            dropped = weakref.ref(db)
        del db
        assert dropped() is None
    finally:
        gc.enable()
    with pytest.raises(TypeError, match="psycopg 3"):
        cache.wrap(object())
