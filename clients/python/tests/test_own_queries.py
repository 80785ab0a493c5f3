"""The wrapper's own queries, when they or the requests to cancel them are late."""

import asyncio
import faulthandler
import socket
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import psycopg
import pytest

import freshet
from freshet._commits import Terms
from freshet._psycopg import wrap
from relay import CANCEL_REQUEST, Hold, Relay, relayed
from sandbox import PATIENCE, PUT, Sandbox, eventually, kinds, other_database


@pytest.fixture
def relay(box: Sandbox, request: pytest.FixtureRequest) -> Iterator[Relay]:
    # A call that waited for the relay while it held the GIL would stop this process for good.
    faulthandler.dump_traceback_later(3 * PATIENCE, exit=True, file=sys.__stderr__ or 2)
    with relayed(box.dsn(1), getattr(request, "param", socket.AF_INET)) as relay:
        yield relay
    faulthandler.cancel_dump_traceback_later()


class Writer:
    """A wrapped connection through the relay, whose timeout a test may change."""

    def __init__(self, cache: freshet.Cache, relay: Relay, done: Callable[[Any], Any], kind: Any) -> None:
        self.cache, self.relay, self.done, self.terms = cache, relay, done, Terms(PATIENCE)
        self.db = done(kind.connect(relay.dsn, autocommit=True))
        wrap(self.db, self.terms)

    def run(self, statement: str) -> set[str]:
        with self.cache.session() as session:
            self.done(self.db.execute(statement))
        return kinds(session.token)

    def write_in_silence(self) -> tuple[Hold, Hold]:
        """Gets a write's result while its token's query and the request to cancel that are both held."""
        assert self.run("SELECT put(3011, 'first')") == {"token"}
        query, request = self.relay.hold(b"freshet.token"), self.relay.hold(CANCEL_REQUEST)
        self.terms.timeout = 0.1
        assert self.run("SELECT put(3011, 'second')") == {"strict"}
        self.terms.timeout = PATIENCE
        return query, request


@pytest.fixture(params=["blocking", "asyncio"])
def writer(cache: freshet.Cache, relay: Relay, request: pytest.FixtureRequest) -> Iterator[Writer]:
    with closing(asyncio.new_event_loop()) as loop:
        if request.param == "blocking":
            writer = Writer(cache, relay, lambda result: result, psycopg.Connection)
        else:
            writer = Writer(cache, relay, loop.run_until_complete, psycopg.AsyncConnection)
        yield writer
        writer.done(writer.db.close())


def test_a_silent_server_holds_back_no_result_and_costs_no_later_write_its_token(writer: Writer) -> None:
    for hold in writer.write_in_silence():
        hold.released.set()
    assert writer.run("SELECT put(3011, 'third')") == {"token"}


def test_a_write_by_a_function_waits_the_whole_timeout_for_its_token(
    writer: Writer, monkeypatch: pytest.MonkeyPatch
) -> None:
    timeouts, ask = [], writer.db._freshet._own.ask

    def noted(query: bytes, timeout: float) -> Any:
        timeouts.append(timeout)
        return ask(query, timeout)

    monkeypatch.setattr(writer.db._freshet._own, "ask", noted)
    assert writer.run("SELECT put(3011, 'first')") == {"token"}
    assert set(timeouts) == {PATIENCE}


@pytest.mark.parametrize("relay", [socket.AF_INET, socket.AF_UNIX], indirect=True)
@pytest.mark.parametrize("arrives", [True, False])
def test_no_statement_is_sent_while_a_request_to_cancel_is_on_its_way(
    box: Sandbox, writer: Writer, arrives: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("freshet._own_queries._RECEIPT", PATIENCE if arrives else 0.1)
    query, request = writer.write_in_silence()
    other, pid = box.db(1), writer.db.info.backend_pid
    idle = "SELECT FROM pg_stat_activity WHERE pid = %s AND state = 'idle' AND query LIKE '%%freshet.token%%'"
    with ThreadPoolExecutor(1) as thread:
        statement = thread.submit(writer.run, "SELECT 'next'")
        assert request.reached.wait(PATIENCE)
        query.released.set()
        if arrives:
            eventually("the late query has ended", lambda: other.execute(idle, [pid]).rowcount)
            request.released.set()
            statement.result()
        else:
            with pytest.raises(psycopg.OperationalError):
                statement.result()
    before, statement_text, _ = writer.relay.sent.partition(b"'next'")
    assert (CANCEL_REQUEST in before, bool(statement_text)) == (arrives, arrives)


def test_a_notification_that_comes_during_a_token_reaches_its_handler(box: Sandbox, cache: freshet.Cache) -> None:
    heard: list[str] = []
    with other_database(box, "NOTIFY news, 'done'; SELECT 'f1.0.1.1.1'") as dsn, cache.session():
        db = cache.wrap(psycopg.connect(dsn, autocommit=True))
        with closing(db):
            db.add_notify_handler(lambda notify: heard.append(notify.payload))
            db.execute("LISTEN news; INSERT INTO freshet.rows VALUES (1)")
    assert heard == ["done"]


def test_a_commit_that_has_changed_rows_relies_on_a_recent_survey_of_the_tables(
    cache: freshet.Cache, relay: Relay, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("freshet._tickets._SURVEY_HOLDS", 3600)

    def commit(*statements: str) -> tuple[int, bool]:
        """Returns how many surveys it took, and whether it got a ticket."""
        relay.sent = b""
        with cache.session() as session:
            for statement in statements:
                db.execute(statement)
            db.commit()
        return relay.sent.count(b"pg_class"), session.token.startswith("f2.")

    with closing(cache.wrap(psycopg.connect(relay.dsn))) as db:
        change = PUT % (3013, "'new'")
        eventually("a commit gets a ticket", lambda: commit(change)[1])
        assert commit(change, "SELECT 1") == (0, True)
        assert commit("UPDATE trips SET status = '' WHERE id = -1", "SELECT pg_current_xact_id()")[0] == 1
        assert commit("CREATE TEMP TABLE scratch (id int)", "INSERT INTO scratch VALUES (1)") == (0, False)
