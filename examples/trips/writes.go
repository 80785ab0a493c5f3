package main

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
)

// conflict is a write that the present state of a trip or a driver does not allow.
type conflict string

func (c conflict) Error() string { return string(c) }

const (
	errBusy      conflict = "the driver has another trip"
	errTaken     conflict = "the trip is not waiting for a driver"
	errNotRiding conflict = "the trip is not under way"
)

func (db store) signUp(ctx context.Context, phone, name string) (*User, error) {
	user := &User{Name: name}
	return user, freshet.SessionFrom(ctx).Write(ctx, db.ofPhone(phone), func(tx *freshet.Tx) error {
		tx.Changed(phoneKey(phone))
		return tx.QueryRow(ctx, "INSERT INTO users (phone, name) VALUES ($1, $2) RETURNING id", phone, name).Scan(&user.ID)
	})
}

func (db store) request(ctx context.Context, rider UserID, addresses []string) (*Trip, error) {
	const addStops = `INSERT INTO stops (rider_id, trip_id, address, number) SELECT $1, $2, * FROM unnest($3::text[]) WITH ORDINALITY`
	trip := &Trip{RiderID: rider, Status: Requested}
	return trip, freshet.SessionFrom(ctx).Write(ctx, db.ofUser(rider), func(tx *freshet.Tx) error {
		if err := tx.QueryRow(ctx, "INSERT INTO trips (rider_id) VALUES ($1) RETURNING id", rider).Scan(&trip.ID); err != nil {
			return err
		}
		tx.Changed(TripRef{rider, trip.ID}.key()) // That covers every look-up on the trip's shard.
		_, err := tx.Exec(ctx, addStops, rider, trip.ID, addresses)
		return err
	})
}

// accept gives a trip to a driver, in two transactions that may be on different shards. The link comes first, so
// a trip that has a driver can always be found. After a failure between the two, the driver repeats the call.
func (db store) accept(ctx context.Context, ref TripRef, driver UserID) (*Trip, error) {
	const sql = `UPDATE trips SET status = 'riding', driver_id = $3
		WHERE rider_id = $1 AND id = $2 AND (status = 'requested' OR status = 'riding' AND driver_id = $3)`
	if err := db.link(ctx, driver, ref); err != nil {
		return nil, err
	}
	if err := changeRow(ctx, db.ofUser(ref.RiderID), ref.key(), errTaken, sql, ref.RiderID, ref.TripID, driver); err != nil {
		return nil, err
	}
	return poll(ctx, ref)
}

// link points a driver at a trip, unless their last one is theirs or may yet be. Of two calls at once, one finds the link changed.
func (db store) link(ctx context.Context, driver UserID, ref TripRef) error {
	const sql = `INSERT INTO driver_trips (driver_id, rider_id, trip_id) VALUES ($1, $2, $3)
		ON CONFLICT (driver_id) DO UPDATE SET rider_id = $2, trip_id = $3 WHERE driver_trips.trip_id = $4`
	if open, err := isOpenTo(ctx, ref, driver); err != nil {
		return err
	} else if !open {
		return errTaken
	}
	last, err := freshet.Decode[TripRef](freshet.SessionFrom(ctx).GetStrict(ctx, linkKey(driver)))
	if err != nil {
		return err
	}
	if last == nil {
		last = &ref
	}
	if *last != ref {
		if busy, err := isOpenTo(ctx, *last, driver); err != nil {
			return err
		} else if busy {
			return errBusy
		}
	}
	return changeRow(ctx, db.ofUser(driver), linkKey(driver), errBusy, sql, driver, ref.RiderID, ref.TripID, last.TripID)
}

// isOpenTo reports whether a trip is a driver's, or may become so. A write depends on that, so the read is strict.
func isOpenTo(ctx context.Context, ref TripRef, driver UserID) (bool, error) {
	trip, err := freshet.Decode[Trip](freshet.SessionFrom(ctx).GetStrict(ctx, ref.key()))
	return trip != nil && (trip.Status == Requested || trip.isDrivenBy(driver)), err
}

// finish leaves the driver's link as it is, since a link to a trip that is done means none.
func (db store) finish(ctx context.Context, ref TripRef, fareCents int64) (*Trip, error) {
	const sql = `UPDATE trips SET status = 'done', fare_cents = $3 WHERE rider_id = $1 AND id = $2 AND status = 'riding'`
	if err := changeRow(ctx, db.ofUser(ref.RiderID), ref.key(), errNotRiding, sql, ref.RiderID, ref.TripID, fareCents); err != nil {
		return nil, err
	}
	return poll(ctx, ref)
}

// changeRow runs a statement that should change the row of a key, in the caller's session.
func changeRow(ctx context.Context, shard *pgxpool.Pool, key string, otherwise conflict, sql string, args ...any) error {
	return freshet.SessionFrom(ctx).Write(ctx, shard, func(tx *freshet.Tx) error {
		tx.Changed(key)
		result, err := tx.Exec(ctx, sql, args...)
		if err == nil && result.RowsAffected() == 0 {
			return otherwise
		}
		return err
	})
}
