package main

import (
	"context"
	"errors"

	"github.com/freshet/freshet"
)

type (
	// UserID names a rider or a driver.
	UserID int64
	// TripID names a trip. It does not say which shard has it, so it travels with its rider, as a TripRef.
	TripID int64
	// Status is how far a trip has come.
	Status string
)

// A trip goes through these in order, and never back.
const (
	Requested Status = "requested"
	Riding    Status = "riding"
	Done      Status = "done"
)

// User is a row of users.
type User struct {
	ID   UserID `json:"id"`
	Name string `json:"name"`
}

// Trip is a row of trips.
type Trip struct {
	ID        TripID `json:"id"`
	RiderID   UserID `json:"rider_id"`
	DriverID  UserID `json:"driver_id,omitzero"`
	Status    Status `json:"status"`
	FareCents int    `json:"fare_cents,omitzero"`
}

func (t *Trip) isDrivenBy(driver UserID) bool { return t.Status == Riding && t.DriverID == driver }

// TripRef is enough to find a trip.
type TripRef struct {
	RiderID UserID
	TripID  TripID
}

func (ref TripRef) key() string { return freshet.Key("trips", ref.RiderID, ref.TripID) }

// PastTrip is a line of a rider's history.
type PastTrip struct {
	ID        TripID `json:"id"`
	FareCents int    `json:"fare_cents"`
}

// Stop is a row of stops.
type Stop struct {
	Address string `json:"address"`
}

// Receipt describes a trip that is done.
type Receipt struct {
	FareCents int    `json:"fare_cents"`
	Stops     []Stop `json:"stops"`
}

var errNotFound = errors.New("not found")

// one reads a row in the caller's session.
func one[Row any](ctx context.Context, key string) (*Row, error) {
	row, err := freshet.Decode[Row](freshet.SessionFrom(ctx).Get(ctx, key))
	if err == nil && row == nil {
		return nil, errNotFound
	}
	return row, err
}

// list reads a list in the caller's session.
func list[Row any](ctx context.Context, key string) ([]Row, error) {
	return freshet.DecodeList[Row](freshet.SessionFrom(ctx).Get(ctx, key))
}

func phoneKey(phone string) string { return freshet.Key("user_by_phone", phone) }

func linkKey(driver UserID) string { return freshet.Key("driver_trips", driver) }

func logIn(ctx context.Context, phone string) (*User, error) { return one[User](ctx, phoneKey(phone)) }

func poll(ctx context.Context, ref TripRef) (*Trip, error) { return one[Trip](ctx, ref.key()) }

func currentTrip(ctx context.Context, rider UserID) (*Trip, error) {
	return one[Trip](ctx, freshet.Key("current_trip", rider))
}

func history(ctx context.Context, rider UserID) ([]PastTrip, error) {
	return list[PastTrip](ctx, freshet.Key("past_trips", rider))
}

// receipt makes two reads, which are not from one snapshot. But a look-up is no older than what its session has read on that shard.
func receipt(ctx context.Context, ref TripRef) (*Receipt, error) {
	trip, err := poll(ctx, ref)
	if err != nil {
		return nil, err
	}
	if trip.Status != Done {
		return nil, errNotFound
	}
	stops, err := list[Stop](ctx, freshet.Key("stops", ref.RiderID, ref.TripID))
	return &Receipt{trip.FareCents, stops}, err
}

// activeTrip follows a driver's link. That only says where to look: the trip says whether it is theirs.
func activeTrip(ctx context.Context, driver UserID) (*Trip, error) {
	link, err := one[TripRef](ctx, linkKey(driver))
	if err != nil {
		return nil, err
	}
	trip, err := poll(ctx, *link)
	if err == nil && !trip.isDrivenBy(driver) {
		return nil, errNotFound
	}
	return trip, err
}
