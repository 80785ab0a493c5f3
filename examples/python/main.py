"""Writes a trip to PostgreSQL, and reads it back at once through Freshet.

freshet sandbox up --dir /tmp/freshet --shards 2 --nodes 2
pip install -r requirements.txt && python main.py /tmp/freshet/sandbox.json
"""

import json
import sys
from pathlib import Path

import psycopg

import freshet

TRIP_ID = 1792000031379712217
PUT = "INSERT INTO trips (id, status) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET status = excluded.status"

sandbox = json.loads(Path(sys.argv[1]).read_text())
key = freshet.key("trips", TRIP_ID)

with freshet.connect([node["addr"] for node in sandbox["nodes"]], timeout=5) as cache:
    members = sandbox["shards"][cache.shard_of(key)]["members"]
    primary = next(member for member in members if member["role"] == "primary")

    with cache.wrap(psycopg.connect(primary["dsn"])) as db, cache.session():
        for status in ["requested", "riding", "done"]:
            db.execute(PUT, [TRIP_ID, status])
            db.commit()
            trip = cache.get(key) or {}
            print(f"wrote {status}, read {trip['status']} of trip {trip['id']}")
