"""No statement fails, waits or changes its result because it is wrapped."""

import asyncio
import random
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import psycopg
import pytest
import sqlalchemy
import wrapt
from sqlalchemy.ext.asyncio import create_async_engine

import freshet
from interrupts import Lines, time_is_up
from sandbox import (
    PATIENCE,
    PUT,
    ROOT,
    Db,
    Sandbox,
    eventually,
    kinds,
    other_database,
    run_green,
    stalled_replicas,
    status_of,
)

STATEMENTS = """BEGIN|BEGIN ISOLATION LEVEL SERIALIZABLE|BEGIN READ ONLY|COMMIT|END|ROLLBACK|COMMIT AND CHAIN
SAVEPOINT a|ROLLBACK TO a|RELEASE a|SAVEPOINT freshet_commit|;|nonsense|SELECT 1 / 0|TABLE rows ORDER BY 1
INSERT INTO rows VALUES ({n}) RETURNING *|INSERT INTO rows VALUES ({n})|DELETE FROM rows WHERE id = {n}
UPDATE rows SET id = id + 1|TRUNCATE rows|INSERT INTO rows VALUES ({n}); COMMIT; SELECT 1 / 0|SELECT md5('{n}')
CREATE TEMP TABLE IF NOT EXISTS scratch (id int)|INSERT INTO scratch VALUES (1)|SELECT FROM rows FOR UPDATE
LISTEN news|NOTIFY news, '{n}'|SET synchronous_commit = off|SET LOCAL synchronous_commit = local
SHOW synchronous_commit|SET client_min_messages = error|SHOW client_min_messages|DO $$BEGIN RAISE NOTICE '{n}'; END$$
/* why */ COMMIT|SET default_transaction_read_only = on|RESET default_transaction_read_only""".replace("\n", "|").split(
    "|"
)


def transcript(db: Db, other: Db, seed: int) -> Iterator[object]:
    """Yields all that an application can see of some random operations, which may end with the connection's death."""
    chance, heard = random.Random(seed), list[object]()
    db.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    db.add_notify_handler(lambda notify: heard.append(notify.payload))

    def statement() -> object:
        cursor = db.execute(chance.choice(STATEMENTS).format(n=chance.randrange(9)), prepare=False)
        return cursor.statusmessage, cursor.rowcount, cursor.description and cursor.fetchall()

    def insert() -> object:
        return db.execute("INSERT INTO rows VALUES (%s)", [chance.randrange(9)], binary=chance.random() < 0.5).rowcount

    def block() -> object:
        if db.info.transaction_status.name == "INERROR":  # psycopg would miscount its blocks from then on.
            db.rollback()
        with db.transaction(force_rollback=chance.random() < 0.2):
            return insert(), insert()

    def many() -> None:
        db.cursor().executemany("INSERT INTO rows VALUES (%s)", [[chance.randrange(99)] for _ in range(2)])

    def switch() -> None:
        db.autocommit = not db.autocommit

    def death() -> None:
        assert other.execute("SELECT pg_terminate_backend(%s, 60000)", [db.info.backend_pid]).fetchone() == (True,)

    usual = [statement] * 8 + [insert, block, many, switch, db.commit, db.commit, db.rollback]
    for operation in [*chance.choices(usual, k=40), db.rollback, block, switch, insert, death, db.commit]:
        try:
            yield operation()
        except psycopg.Error as error:
            yield type(error), error.sqlstate
        yield operation.__name__, db.pgconn.transaction_status, heard.copy()


@pytest.mark.parametrize("seed", range(12))
def test_random_operations_give_the_same_as_without_the_wrapper(box: Sandbox, cache: freshet.Cache, seed: int) -> None:
    def outcome(db: Db) -> list[object]:
        other.execute("DROP TABLE IF EXISTS rows; CREATE TABLE rows (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
        with closing(db):
            return [*transcript(db, other, seed), other.execute("TABLE rows ORDER BY 1").fetchall()]

    with psycopg.connect(box.dsn(1), autocommit=True) as other:
        plain = outcome(psycopg.connect(box.dsn(1), autocommit=seed % 2 == 0))
        with cache.session():
            assert outcome(cache.wrap(psycopg.connect(box.dsn(1), autocommit=seed % 2 == 0))) == plain


@pytest.mark.parametrize("kind", ["gevent", "eventlet"])
def test_a_write_gets_its_token_among_greenlets(box: Sandbox, kind: str) -> None:
    run_green(kind, "write", box.dsn())


def test_an_unforeseen_failure_of_the_wrapper_fails_no_commit(
    box: Sandbox, cache: freshet.Cache, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("freshet._commits._BACKEND_PID", None)
    with cache.session() as session, cache.wrap(box.db()) as db:
        assert db.execute("INSERT INTO uncached DEFAULT VALUES").rowcount == 1
        assert db.execute("SELECT 2").fetchall() == [(2,)]
    assert kinds(session.token) == {"strict"}


@pytest.mark.parametrize("autocommit", [True, False])
def test_an_exception_at_any_line_reaches_the_caller_and_hides_no_commit(
    box: Sandbox, cache: freshet.Cache, autocommit: bool
) -> None:
    lines, other = Lines(), box.db(1)
    db = cache.wrap(box.db(1, autocommit=autocommit))
    while lines.fired:
        mark, raised = f"{autocommit} {len(lines.tried)}", False
        with cache.session() as session:
            try:
                with lines.next():
                    db.execute(PUT, [3001, mark])
                    db.commit()
            except TimeoutError:
                raised = True
        assert raised == lines.fired
        assert session.token or not other.execute("SELECT FROM trips WHERE status = %s", [mark]).rowcount
        db.rollback()
        assert db.execute("SELECT 2").fetchall() == [(2,)]
        db.rollback()
    assert len(lines.tried) > 80


@pytest.mark.parametrize("autocommit", [True, False])
def test_what_would_not_wait_for_stalled_replicas_does_not(box: Sandbox, autocommit: bool) -> None:
    hasty, other = box.connect(timeout=0.2, wait=False), box.db()
    db = hasty.wrap(box.db(autocommit=autocommit))
    db.execute("CREATE TEMP TABLE scratch (id int)")
    db.commit()

    def page() -> str:
        with hasty.session() as session:
            for statement in ["SELECT md5('a')", "SELECT md5('b')", "INSERT INTO scratch VALUES (1)", "SELECT 1"]:
                db.execute(statement)
                db.commit()
        return session.token

    with ThreadPoolExecutor(1) as thread, stalled_replicas(other):
        other.execute("SET synchronous_commit = local; INSERT INTO uncached DEFAULT VALUES")
        assert kinds(thread.submit(page).result(PATIENCE)) == {"strict"}
        running = "SELECT FROM pg_stat_activity WHERE pid = %s AND state <> 'idle'"
        assert other.execute(running, [db.info.backend_pid]).rowcount == 0


def test_a_connection_that_ends_during_a_late_token_fails_nothing_that_sends_nothing(box: Sandbox) -> None:
    hasty, other = box.connect(timeout=0.2, wait=False), box.db()
    with other_database(box, None) as dsn, hasty.session(), ThreadPoolExecutor(1) as thread:
        with psycopg.connect(dsn, autocommit=True) as owner:
            owner.execute(
                "CREATE FUNCTION freshet.token() RETURNS text LANGUAGE plpgsql AS $$ BEGIN LOOP BEGIN"
                " PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END; END LOOP; END $$"
            )
        with closing(hasty.wrap(psycopg.connect(dsn))) as db:
            db.execute("INSERT INTO freshet.rows VALUES (1)")
            db.commit()
            restoring = thread.submit(setattr, db, "autocommit", True)
            eventually("it has begun", lambda: restoring.done() or db.lock.locked())
            other.execute("SELECT pg_terminate_backend(%s, 60000)", [db.info.backend_pid])
            restoring.result()


@pytest.mark.parametrize("how", ["cancel", "task"])
def test_a_commit_that_is_cancelled_during_its_ticket_ends(box: Sandbox, cache: freshet.Cache, how: str) -> None:
    other = box.db()
    waits = "SELECT FROM pg_stat_activity WHERE pid = %s AND wait_event_type = 'Lock'"

    async def commit(db: psycopg.AsyncConnection[Any]) -> None:
        async with db.transaction():
            await db.execute(PUT, [3004, how])
            holder.execute("ALTER SEQUENCE freshet.ticketed CACHE 1")

    async def cancelled() -> None:
        async with cache.wrap(await psycopg.AsyncConnection.connect(box.dsn(), autocommit=True)) as db:
            task = asyncio.create_task(commit(db))
            await asyncio.to_thread(
                eventually, "the ticket waits", lambda: other.execute(waits, [db.info.backend_pid]).rowcount
            )
            await db.cancel_safe() if how == "cancel" else task.cancel()
            with pytest.raises(psycopg.errors.QueryCanceled if how == "cancel" else asyncio.CancelledError):
                await task
            assert db.info.transaction_status.name == "IDLE"
            assert (await db.execute("SELECT FROM trips WHERE id = 3004")).rowcount == 0

    with cache.session(), closing(psycopg.connect(box.dsn())) as holder:
        asyncio.run(cancelled())


def test_a_notification_that_comes_during_a_token_is_kept(box: Sandbox, cache: freshet.Cache) -> None:
    with other_database(box, "NOTIFY news, 'done'; SELECT 'f1.0.1.1.1'") as dsn, cache.session():
        db = cache.wrap(psycopg.connect(dsn, autocommit=True))
        with closing(db):
            db.execute("LISTEN news; INSERT INTO freshet.rows VALUES (1)")
            assert [each.payload for each in db.notifies(timeout=PATIENCE, stop_after=1)] == ["done"]


@pytest.mark.parametrize(
    "autocommit",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="journal/bugs/uescape-call.md"))],
)
def test_a_write_that_looks_like_a_read_gets_a_token(box: Sandbox, cache: freshet.Cache, autocommit: bool) -> None:
    with cache.session() as session, cache.wrap(box.db(autocommit=autocommit)) as db:
        db.execute("SELECT !! 3006::bigint")
    assert kinds(session.token) == {"token"}


def test_a_tracers_proxy_is_wrapped(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    with cache.session():
        cache.wrap(wrapt.ObjectProxy(box.db())).execute(PUT, [trip, "new"])
        assert status_of(cache, trip) == "new"


def test_the_manuals_line_wraps_an_engine_that_is_in_use(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    line = re.search(r"For SQLAlchemy.*?```python\n(.*?)```", (ROOT / "docs/python-client.md").read_text(), re.DOTALL)
    engine = sqlalchemy.create_engine(box.dsn().replace("postgres://", "postgresql+psycopg://"), pool_pre_ping=True)
    with engine.connect() as taken:
        engine.connect().close()
        exec(line[1] if line else "raise", {"cache": cache, "engine": engine})
        with cache.session() as session:
            engine.connect().close()
            assert session.token == ""
        for db in (taken, engine.connect()):
            with cache.session(), db:
                db.exec_driver_sql(PUT, (trip, str(id(db))))
                db.commit()
                assert status_of(cache, trip) == str(id(db))
    engine.dispose()


def test_an_async_engine_is_wrapped(box: Sandbox, cache: freshet.Cache, trip: int) -> None:
    async def write() -> None:
        engine = cache.wrap(create_async_engine(box.dsn().replace("postgres://", "postgresql+psycopg://")))
        async with engine.begin() as db:
            await db.exec_driver_sql(PUT, (trip, "new"))
        await engine.dispose()

    with cache.session():
        asyncio.run(write())
        assert status_of(cache, trip) == "new"


def test_each_call_of_a_decorated_function_has_its_own_session(cache: freshet.Cache) -> None:
    @cache.session()  # type: ignore[operator]
    def job() -> str:
        assert cache.current_session
        token = cache.current_session.token
        cache.current_session.add("f1.0.1.1.1")
        return token

    assert [job(), job()] == ["", ""]


def test_a_commit_that_is_interrupted_twice_is_not_then_called_done(
    box: Sandbox, cache: freshet.Cache, monkeypatch: pytest.MonkeyPatch
) -> None:
    db = cache.wrap(box.db(autocommit=False))
    with cache.session():
        db.execute(PUT, [3008, "never"])
        with monkeypatch.context() as patch:
            patch.setattr("freshet._own_queries.OwnQueries._drive", lambda *_: time_is_up())
            with pytest.raises(TimeoutError):
                db.commit()
        with pytest.raises(psycopg.OperationalError):
            db.commit()
