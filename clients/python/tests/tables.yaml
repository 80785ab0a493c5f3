tables:
  - trips
  - samples
  - {name: stops, by: [trip], order: [number], max_rows: 8}
