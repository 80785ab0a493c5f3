# The part of the node's file that describes the schema. README.md adds the addresses.
routing: {by: modulo, buckets: 200}

tables:
  - name: user_by_phone           # user_by_phone:+15550100
    relation: users
    key: [phone]
    route_by: phone
    routing: {by: hash, function: crc32}
  - name: trips                   # trips:RIDER:TRIP
    key: [rider_id, id]
    route_by: rider_id
  - name: current_trip            # current_trip:RIDER
    relation: trips
    key: [rider_id]
    where: {status: [requested, riding]}
  - name: past_trips              # past_trips:RIDER
    relation: trips
    by: [rider_id]
    where: {status: done}
    order: [requested_at desc]
    limit: 20
    columns: [id, fare_cents]
  - name: stops                   # stops:RIDER:TRIP
    by: [rider_id, trip_id]
    route_by: rider_id
    order: [number]
    max_rows: 8
  - name: driver_trips            # driver_trips:DRIVER
