"""Writes a trip to PostgreSQL, and reads it back at once through Freshet.

    freshet sandbox up --dir /tmp/freshet --shards 2 --nodes 2
    pip install -r requirements.txt && python main.py /tmp/freshet/sandbox.json
"""

import json
import re
import sys
from contextlib import suppress
from pathlib import Path

import psycopg
from psycopg import sql
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError, ResponseError


class Session:
    """A session is only its token, so it can travel in a cookie or a header."""

    def __init__(self, cache: RedisCluster, token: str = ""):
        self.cache = cache
        self.token = token

    def commit(self, db: psycopg.Connection, key: str) -> None:
        """Commits db's transaction, and takes a token for the key in the same round trip."""
        # If the wait for a replica is cancelled, PostgreSQL reports success with only a warning.
        warnings = []

        def listen(notice):
            if notice.source_file == "syncrep.c":
                warnings.append(notice.message_primary)

        db.add_notice_handler(listen)
        try:
            results = db.execute(sql.SQL("COMMIT; SELECT freshet.token({})").format(key))
        finally:
            db.remove_notice_handler(listen)
        if results.statusmessage != "COMMIT":
            raise RuntimeError("the transaction had failed, and was rolled back")
        if warnings:
            raise RuntimeError(f"the commit may not be acknowledged: {warnings[0]}")
        results.nextset()
        self.token += "," + results.fetchone()[0]
        if len(self.token) > 2048:
            # The commit stands even if this fails, and the next one tries again.
            with suppress(RedisError, RedisClusterException):
                self.token = self.cache.fcall_ro("join", 0, self.token)

    def get(self, key: str) -> dict | None:
        try:
            row, self.token = self.cache.fcall_ro("get", 1, key, self.token)
        except ResponseError as error:
            # A recent write may be gone. The caller hears of it once, and the session goes on.
            if lost := re.match(r"LOST token=(\S*)", str(error)):
                self.token = lost[1]
            raise
        return None if row is None else json.loads(row)


sandbox = json.loads(Path(sys.argv[1]).read_text())
trip_id = 1792000031379712217
members = sandbox["shards"][trip_id % len(sandbox["shards"])]["members"]
primary = next(member for member in members if member["role"] == "primary")

with (
    psycopg.connect(primary["dsn"]) as db,
    RedisCluster.from_url("redis://" + sandbox["nodes"][0]["addr"], decode_responses=True) as cache,
):
    session = Session(cache)
    for status in ["requested", "riding", "done"]:
        db.execute(
            "INSERT INTO trips (id, status) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET status = excluded.status",
            [trip_id, status],
        )
        session.commit(db, f"trips:{trip_id}")

        trip = session.get(f"trips:{trip_id}")
        print(f"wrote {status}, read {trip['status']} of trip {trip['id']}")
