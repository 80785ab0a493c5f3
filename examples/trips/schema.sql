-- Run on each of two shards, with psql -v shard=N. Shard 0 gives out odd ids, and shard 1 even ones.
SELECT :shard + 1 AS first_id \gset

-- Placed by a hash of the phone, so one shard can keep it unique.
CREATE TABLE users (
    id    bigint GENERATED ALWAYS AS IDENTITY (START :first_id INCREMENT 2) PRIMARY KEY,
    phone text NOT NULL UNIQUE,
    name  text NOT NULL
);

-- Placed by the rider, as are their stops.
CREATE TABLE trips (
    id           bigint GENERATED ALWAYS AS IDENTITY (START :first_id INCREMENT 2) PRIMARY KEY,
    rider_id     bigint NOT NULL,
    driver_id    bigint,
    status       text NOT NULL DEFAULT 'requested' CHECK (status IN ('requested', 'riding', 'done')),
    requested_at timestamptz NOT NULL DEFAULT now(),
    fare_cents   bigint CHECK (fare_cents >= 0)
);
CREATE UNIQUE INDEX one_current_trip ON trips (rider_id) WHERE status IN ('requested', 'riding');
CREATE INDEX past_trips ON trips (rider_id, requested_at) WHERE status = 'done';

CREATE TABLE stops (
    rider_id bigint,
    trip_id  bigint REFERENCES trips,
    number   integer,
    address  text NOT NULL,
    PRIMARY KEY (rider_id, trip_id, number),
    CONSTRAINT at_most_eight_stops CHECK (number BETWEEN 1 AND 8)
);

-- Placed by the driver. It links to the last trip that they tried to accept, which may be on any shard.
CREATE TABLE driver_trips (
    driver_id bigint PRIMARY KEY,
    rider_id  bigint NOT NULL,
    trip_id   bigint NOT NULL
);

-- PostgreSQL must log a row's old phone or rider, so that Freshet knows which look-up the row has left.
CREATE UNIQUE INDEX users_identity ON users (phone, id);
ALTER TABLE users REPLICA IDENTITY USING INDEX users_identity;
CREATE UNIQUE INDEX trips_identity ON trips (rider_id, id);
ALTER TABLE trips REPLICA IDENTITY USING INDEX trips_identity;
