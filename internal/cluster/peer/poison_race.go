//go:build race

package peer

// poisons wipes each batch once it has been delivered, so that tests notice a receiver that keeps borrowed bytes.
const poisons = true
