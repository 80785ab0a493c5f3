import asyncio
import json
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import freshet
from sandbox import (
    FRESHET,
    PATIENCE,
    PUT,
    Sandbox,
    astatus_of,
    eventually,
    eventually_beside,
    free_addr,
    retried,
    stalled_replicas,
    status_of,
)


@pytest.mark.parametrize("copies", ["2", "all"])
def test_sessions_see_their_writes_while_the_nearest_node_is_frozen_killed_and_restarted(copies: str) -> None:
    with Sandbox("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies) as box:
        cache = box.connect([box.info["nodes"][0]["addr"]], zone="z0")
        rounds, done = [0] * 6, threading.Event()

        def user(trip: int) -> None:
            db = cache.wrap(box.db())
            with cache.session():
                while not done.is_set():
                    db.execute(PUT, [trip, str(rounds[trip])])
                    status = asyncio.run(astatus_of(cache, trip)) if trip % 2 else status_of(cache, trip)
                    assert status == str(rounds[trip])
                    rounds[trip] += 1

        def go_on() -> None:
            until = max(rounds) + 10
            eventually_beside(users, "the users go on", lambda: min(rounds) > until)

        with ThreadPoolExecutor(len(rounds)) as threads:
            users = [threads.submit(user, trip) for trip in range(len(rounds))]
            try:
                go_on()
                with box.frozen_node(0):
                    go_on()
                go_on()
                box.fault("{do: node_kill, node: 0}")
                go_on()
                box.fault("{do: node_restart, node: 0}")
                # Only the node that has come back is left to answer.
                box.fault("{do: node_kill, node: 1}")
                box.fault("{do: node_kill, node: 2}")
                go_on()
            finally:
                done.set()


class AcknowledgedError(Exception):
    """A commit that no replica has was treated as any other."""


@pytest.mark.xfail(strict=True, raises=AcknowledgedError, reason="journal/bugs/TKT5.md")
def test_a_commit_whose_list_of_standbys_is_emptied_gets_no_ticket() -> None:
    with Sandbox("--shards", "1", "--nodes", "1") as box, ThreadPoolExecutor(1) as thread:
        cache, other = box.connect(), box.db()
        db = cache.wrap(box.db(autocommit=False))

        def gets_ticket() -> bool:
            with cache.session() as session:
                db.execute(PUT, [1, "new"])
                db.commit()
            return session.token.startswith("f2.")

        eventually("a commit gets a ticket", gets_ticket)
        waits = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT' AND pid = %s"
        with stalled_replicas(other):
            commit = thread.submit(gets_ticket)
            eventually("the commit waits", lambda: other.execute(waits, [db.info.backend_pid]).rowcount)
            other.execute("ALTER SYSTEM SET synchronous_standby_names = ''")
            other.execute("SELECT pg_reload_conf()")
            if commit.result(PATIENCE):
                raise AcknowledgedError


def test_a_write_that_a_failover_undoes_is_reported_once() -> None:
    with Sandbox("--shards", "1", "--nodes", "1", "--async", "--replicas", "1") as box:
        cache = box.connect()
        db = cache.wrap(box.db())
        db.execute(PUT, [1, "kept"])
        box.cut_off_replica("TABLE trips")

        with cache.session() as session:
            db.execute(PUT, [1, "undone"])
        box.fault("{do: primary_crash, shard: 0, promote_after_s: 0}")
        eventually("the new primary is served", lambda: retried(cache.get, "trips:1", strict=True))

        def read_beside_a_wrong_key() -> None:
            with suppress(freshet.InvalidError):  # This is all that is said while the other keys are refused.
                cache.get_many(["trips:x", "trips:1", "trips:2"])

        with cache.session(session.token):
            with pytest.raises(freshet.WriteLostError):
                eventually("the loss is reported", read_beside_a_wrong_key)
            assert status_of(cache, 1) == "kept"


def test_a_node_is_read_with_tls_and_a_password_and_not_without() -> None:
    with Sandbox("--shards", "1", "--nodes", "0", "--replicas", "0") as box:
        cert, key, config = (str(box.dir / name) for name in ["node.crt", "node.key", "node.yaml"])
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*request.split(), "-out", cert, "-keyout", key], check=True, capture_output=True)
        listen, password = free_addr(), "a reader's secret, with é"
        members = [{"name": each["name"], "url": each["tier_url"]} for each in box.info["shards"][0]["members"]]
        settings = {
            "listen": listen,
            "http": free_addr(),
            "peer": free_addr(),
            "auth": {"read": password, "admin": "an operator's long secret"},
            "tls": {"cert": cert, "key": key, "ca": cert},
            "acks": "primary",
            "interlock": "off",
            "tables": ["trips", "samples", {"name": "stops", "by": ["trip"], "order": ["number"], "max_rows": 8}],
            "shards": [{"members": members}],
        }
        with open(config, "w") as file:
            json.dump(settings, file)
        box.spawn(FRESHET, "node", "--config", config)
        trust = ssl.create_default_context(cafile=cert)

        def connected() -> freshet.Cache | None:
            with suppress(freshet.UnavailableError):
                return box.connect([listen], password=password, tls=trust)
            return None

        cache = eventually("the node listens", connected)
        long = "x" * (1 << 20)
        box.db().execute(PUT, [1, long])
        assert retried(cache.get, "trips:1", strict=True) == {"id": 1, "status": long}
        with pytest.raises(freshet.InvalidError, match="WRONGPASS"):
            box.connect([listen], password="wrong", tls=trust)
        with pytest.raises(freshet.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            box.connect([listen], password=password, tls=True)
        with pytest.raises(freshet.UnavailableError, match="TLS"):
            box.connect([listen], password=password)
