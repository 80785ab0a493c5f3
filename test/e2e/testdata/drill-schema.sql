-- The tables of the random histories. Running this again starts them over.
DROP SCHEMA IF EXISTS app, billing, billing_old, billing_copy CASCADE;
CREATE SCHEMA app;
CREATE SCHEMA billing;

CREATE TYPE app.state AS ENUM ('paid', 'live', 'cancelled');
CREATE TYPE app.spot AS (x int, y int);
CREATE TYPE app.kind AS ENUM ('a', 'b', 'c', 'd');
CREATE TYPE app.state_range AS RANGE (subtype = app.state);
CREATE DOMAIN app.mood AS app.state;
CREATE DOMAIN app.grade AS int DEFAULT 3;
CREATE SEQUENCE app.uids;

CREATE TABLE app.template (
  uid     bigint NOT NULL DEFAULT nextval('app.uids'),
  rev     bigint,
  private bigint DEFAULT -1,
  state   app.state DEFAULT 'paid',
  states  app.state[] DEFAULT '{paid,live}',
  at      timestamp DEFAULT '2024-02-03 10:00',
  code    varchar(8) DEFAULT 'x  ',
  note    text STORAGE EXTERNAL
);
CREATE TABLE app.trips (id bigint CONSTRAINT trips_key PRIMARY KEY, LIKE app.template INCLUDING ALL);
CREATE TABLE app.stops (LIKE app.template INCLUDING ALL, id text CONSTRAINT stops_key PRIMARY KEY,
  spot app.spot DEFAULT jsonb_populate_record(NULL::app.spot, '{"x": 1, "y": 2}'));
CREATE TABLE app.totals (kind app.kind, minute timestamptz, LIKE app.template INCLUDING ALL,
  mood app.mood DEFAULT 'paid', span app.state_range DEFAULT '[paid,cancelled)', CONSTRAINT totals_key PRIMARY KEY (kind, minute));
CREATE TABLE billing.fares (filler int, a int, b int, LIKE app.template INCLUDING ALL, CONSTRAINT fares_key PRIMARY KEY (a, b));

-- Partition 0 has partitions of its own, partition 2 has only a default one with its columns in another order, and there is no partition 3.
CREATE TABLE app.legs (a int, b int, LIKE app.template INCLUDING ALL, CONSTRAINT legs_key PRIMARY KEY (a, b))
  PARTITION BY RANGE (b);
CREATE TABLE app.legs_0 PARTITION OF app.legs FOR VALUES FROM (0) TO (8) PARTITION BY HASH (a);
CREATE TABLE app.legs_0_even PARTITION OF app.legs_0 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE app.legs_0_odd PARTITION OF app.legs_0 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE app.legs_1 PARTITION OF app.legs FOR VALUES FROM (8) TO (16);
CREATE TABLE app.legs_2 PARTITION OF app.legs FOR VALUES FROM (16) TO (24) PARTITION BY LIST (a);
CREATE TABLE app.legs_2_rest (gone int, LIKE app.template INCLUDING ALL, b int NOT NULL, a int NOT NULL);
ALTER TABLE app.legs_2_rest DROP gone;
ALTER TABLE app.legs_2 ATTACH PARTITION app.legs_2_rest DEFAULT;

-- This one can take the place of legs.
CREATE TABLE app.hops (a int, b int, LIKE app.template INCLUDING ALL, CONSTRAINT hops_key PRIMARY KEY (a, b))
  PARTITION BY RANGE (b);
CREATE TABLE app.hops_0 PARTITION OF app.hops FOR VALUES FROM (0) TO (8);
CREATE TABLE app.hops_1 PARTITION OF app.hops FOR VALUES FROM (8) TO (16);
CREATE TABLE app.hops_2 PARTITION OF app.hops FOR VALUES FROM (16) TO (24);

-- These are not cached.
CREATE TABLE app.uploads (body text STORAGE EXTERNAL);
CREATE TABLE app.staging (n int);
-- This one's row shows how far the tier has got.
CREATE TABLE app.ticks (id bigint PRIMARY KEY, rev bigint);
INSERT INTO app.ticks VALUES (0, 0);

CREATE VIEW app.first_rows AS SELECT n FROM generate_series(0, 127) n WHERE n % 32 < 24 AND n % 3 > 0;
INSERT INTO app.trips (id, rev) SELECT n, 0 FROM app.first_rows;
INSERT INTO app.stops (id, rev) SELECT lpad(n::text, 36, '_'), 0 FROM app.first_rows;
INSERT INTO app.totals (kind, minute, rev) SELECT (enum_range(NULL::app.kind))[1 + n / 32], to_timestamp(n % 32 * 60), 0 FROM app.first_rows;
INSERT INTO billing.fares (a, b, rev) SELECT n / 32, n % 32, 0 FROM app.first_rows;
INSERT INTO app.hops (a, b, rev) SELECT n / 32, n % 32, 0 FROM app.first_rows;
INSERT INTO app.legs (a, b, rev) SELECT n / 32, n % 32, 0 FROM app.first_rows;
